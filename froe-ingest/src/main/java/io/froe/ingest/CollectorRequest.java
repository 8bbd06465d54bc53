package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import io.froe.client.status.FroeException;
import io.froe.metrics.MetricReader;
import io.froe.rpc.server.http.Exchange;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.admission.ParsedSize;
import io.froe.server.scheduling.TrackedRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request, and the memory that it holds until its response is sent. */
final class CollectorRequest {
  /** For a read, and for each batch of a write. Prometheus waits for 30 s. */
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  private static final String TABLE_HEADER = "X-Froe-Table";
  private static final int MAX_FORM_BYTES = 1 << 20;

  /** From this size of its decompressed body, the request is a suspect if this server dies. */
  private static final int COSTLY_BYTES = 1 << 20;

  /**
   * The most by which queued reads lower the limit of a read, whose excess is a permanent error.
   */
  private static final double MAX_QUEUED_FRACTION = 0.125;

  final Backend backend;
  final Protocol protocol;
  final Exchange exchange;
  final Executor threads;
  final RequestMemory memory;
  final RequestBody body;
  private volatile @Nullable TrackedRequest attempt;
  private @Nullable MetricReader reader;
  private LongSupplier queuedBytes = () -> 0;

  CollectorRequest(Backend backend, Protocol protocol, Exchange exchange, Executor threads) {
    this.threads = threads;
    this.backend = backend;
    this.protocol = protocol;
    this.exchange = exchange;
    // The responses of reads must not take the memory of writes.
    memory =
        new RequestMemory(
            backend
                .memory()
                .getBudget(protocol.isRead() ? MemoryUse.QUERIES : MemoryUse.COLLECTOR_REQUESTS));
    body = new RequestBody(exchange, memory, backend.memory().getPlan(), this::trackIfCostly);
    exchange.addCompletionListener(memory::releaseAll);
  }

  /** A success clears the request's failures. */
  void endAttempt(boolean isSuccess) {
    TrackedRequest tracked = attempt;
    if (tracked != null) {
      tracked.endAttempt(isSuccess);
    }
  }

  /** Refuses an isolated request with 503, so that the collector keeps its samples. */
  private void trackIfCostly(RequestBody.Content content) {
    if (content.length() < COSTLY_BYTES || attempt != null) {
      return;
    }
    TrackedRequest tracked =
        backend
            .requestTracker()
            .apply(
                "protocol=%s hash=%s"
                    .formatted(
                        protocol,
                        Hashing.farmHashFingerprint64()
                            .hashBytes(content.array(), 0, content.length())));
    attempt = tracked;
    if (!tracked.admitRequest()) {
      throw new HttpFailure(
          HTTP_UNAVAILABLE,
          "the request with "
              + tracked.getDetail()
              + " is isolated, because successive servers died while it ran; see `froe admin release`");
    }
    backend.environment().reachProbe("ingest.request-tracked");
  }

  long computeDeadline() {
    return backend.environment().getMonotonicNanos() + TIMEOUT.toNanos();
  }

  void checkSenderWaits() {
    if (exchange.getCaller().hasEnded().getAsBoolean()) {
      throw new HttpFailure(HTTP_UNAVAILABLE, "the sender has closed the connection");
    }
  }

  boolean isJson() {
    return Ascii.toLowerCase(exchange.getHeader("Content-Type")).startsWith(Protocol.JSON_TYPE);
  }

  /** Returns the full name of the request's table. */
  String resolveTable() throws FroeException {
    String name =
        Stream.of(
                exchange.getParameter("table"),
                exchange.getParameter("db"),
                exchange.getParameter("bucket"),
                exchange.getHeader(TABLE_HEADER))
            .filter(value -> !value.isEmpty())
            .findFirst()
            .orElseThrow(
                () ->
                    new HttpFailure(
                        HTTP_BAD_REQUEST,
                        "name a table in the parameter table, db or bucket, or in the header "
                            + TABLE_HEADER));
    return backend.resolveTable(name);
  }

  MetricReader openReader() throws IOException {
    reader = backend.store().openReader(resolveTable(), this::computeHeldBytes, computeDeadline());
    return reader;
  }

  /** Sets the memory of the reads that wait for this one, and so cannot free it before. */
  void setQueuedBytes(LongSupplier queuedBytes) {
    this.queuedBytes = queuedBytes;
  }

  private long computeHeldBytes() {
    long maxQueuedBytes = (long) (MAX_QUEUED_FRACTION * memory.getMaxBytes());
    return memory.getReservedBytes() + Math.min(queuedBytes.getAsLong(), maxQueuedBytes);
  }

  /** Reserves memory beside the results of {@code openReader}, which share its budget. */
  void reserveResponseBytes(MetricReader openReader, long byteCount) throws FroeException {
    openReader.checkMemoryLimit(byteCount);
    memory.reserveBytes(byteCount);
  }

  /** Returns whether the last attempt of a read has failed because other work held the memory. */
  boolean hasLackedMemory() {
    return memory.hasLackedMemory() || (reader != null && reader.hasLackedMemory());
  }

  /** Frees the memory of a failed attempt, except for {@code bodyBytes}. */
  void resetAttempt(long bodyBytes) {
    memory.resetTo(bodyBytes);
    reader = null;
  }

  /** Returns the parameters of the form in the body, and then those of the query string. */
  ListMultimap<String, String> parseForm() {
    RequestBody.Content form = body.decodeContent("identity");
    if (form.length() > MAX_FORM_BYTES) {
      throw new HttpFailure(HTTP_ENTITY_TOO_LARGE, "the form exceeds maxBytes=" + MAX_FORM_BYTES);
    }
    memory.reserveBytes(4L * form.length());
    ListMultimap<String, String> parameters = ArrayListMultimap.create();
    Exchange.parseParameters(new String(form.array(), 0, form.length(), UTF_8))
        .forEach(parameters::putAll);
    exchange.getParameters().forEach(parameters::putAll);
    return parameters;
  }

  /** Parses {@code content} into {@code message}, once the memory of its objects is reserved. */
  void parseMessage(RequestBody.Content content, Message.Builder message) {
    try {
      InputStream stream = new ByteArrayInputStream(content.array(), 0, content.length());
      memory.reserveBytes(
          content.length()
              + ParsedSize.estimateBytes(
                  stream, message.getDescriptorForType(), memory.getMaxBytes()));
      message.mergeFrom(content.array(), 0, content.length());
    } catch (IOException e) {
      throw new HttpFailure(
          HTTP_BAD_REQUEST,
          "the body is not a message of protocol=" + protocol + ": " + e.getMessage());
    }
  }
}
