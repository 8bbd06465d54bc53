package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.froe.rpc.server.http.Exchange;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.runtime.memory.MemoryPlan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.xerial.snappy.Snappy;

/** Receives and decompresses a body, within a limit. One thread uses it at a time. */
final class RequestBody {
  /** The limit that OTLP recommends. InfluxDB accepts 25 MB, and vmagent sends up to 8 MiB. */
  private static final int MAX_BYTES = 64 << 20;

  /** The headers, and the state of the request and its parser. */
  private static final int FIXED_BYTES = 64 << 10;

  private static final int MAX_INITIAL_BYTES = 1 << 20;
  private static final int TYPICAL_GZIP_RATIO = 8;

  /** The first {@code length} bytes of {@code array}. */
  record Content(byte[] array, int length) {}

  private final Exchange exchange;
  private final RequestMemory memory;
  private final int maxBytes;
  private final Consumer<Content> contentListener;
  private byte[] content = new byte[0];
  private int length;

  /** 0 for a chunked body. */
  private long declaredLength;

  RequestBody(
      Exchange exchange, RequestMemory memory, MemoryPlan plan, Consumer<Content> contentListener) {
    this.contentListener = contentListener;
    this.exchange = exchange;
    this.memory = memory;
    maxBytes = (int) Math.min(MAX_BYTES, plan.getMaxRequestBytes());
  }

  /** Must be called by the route's handler. */
  CompletableFuture<Void> receiveBody() {
    declaredLength = requireNonNullElse(Longs.tryParse(exchange.getHeader("Content-Length")), 0L);
    try {
      checkLength(declaredLength, "body");
      memory.reserveBytes(FIXED_BYTES);
    } catch (HttpFailure e) {
      return CompletableFuture.failedFuture(e);
    }
    return exchange.readBody(this::appendPart);
  }

  /** Decompresses the body by its Content-Encoding, or else by {@code defaultEncoding}. */
  Content decodeContent(String defaultEncoding) {
    Content decoded = decompressContent(defaultEncoding);
    contentListener.accept(decoded);
    return decoded;
  }

  private Content decompressContent(String defaultEncoding) {
    String header = Ascii.toLowerCase(exchange.getHeader("Content-Encoding"));
    String encoding = header.isEmpty() ? defaultEncoding : header;
    try {
      return switch (length == 0 ? "identity" : encoding) {
        case "identity" -> new Content(content, length);
        case "gzip" -> decodeGzip();
        case "snappy" -> decodeSnappy();
        default ->
            throw new HttpFailure(
                HTTP_UNSUPPORTED_TYPE,
                "Content-Encoding=" + encoding + " is not supported; use gzip or snappy");
      };
    } catch (IOException e) {
      throw new HttpFailure(
          HTTP_BAD_REQUEST,
          "the body is not valid "
              + encoding
              + ": "
              + requireNonNullElse(e.getMessage(), "it is truncated"));
    }
  }

  private void appendPart(ByteBuffer part) {
    int newLength = length + part.remaining();
    if (newLength > content.length) {
      checkLength(newLength, "body");
      // A declared length alone must not let a stalled sender occupy the budget.
      long capacity =
          declaredLength == 0
              ? Math.min(2L * newLength, maxBytes)
              : Math.min(Math.max(2L * newLength, MAX_INITIAL_BYTES), declaredLength);
      content = memory.growArray(content, (int) Math.max(capacity, newLength));
    }
    part.get(content, length, part.remaining());
    length = newLength;
  }

  private Content decodeSnappy() throws IOException {
    long outputLength = Integer.toUnsignedLong(Snappy.uncompressedLength(content, 0, length));
    checkLength(outputLength, "decompressed body");
    byte[] output = memory.growArray(new byte[0], (int) outputLength);
    Snappy.uncompress(content, 0, length, output, 0);
    return new Content(output, output.length);
  }

  private Content decodeGzip() throws IOException {
    byte[] output = new byte[0];
    int outputLength = 0;
    try (InputStream input =
        new GzipCompressorInputStream(
            new ByteArrayInputStream(content, 0, length), /* decompressConcatenated= */ true)) {
      while (outputLength == output.length) {
        long capacity = Math.max((long) TYPICAL_GZIP_RATIO * length, 2L * outputLength);
        output = memory.growArray(output, (int) Math.min(capacity, maxBytes + 1L));
        outputLength += input.readNBytes(output, outputLength, output.length - outputLength);
        checkLength(outputLength, "decompressed body");
      }
    }
    return new Content(output, outputLength);
  }

  private void checkLength(long byteCount, String description) {
    if (byteCount > maxBytes) {
      throw new HttpFailure(
          HTTP_ENTITY_TOO_LARGE,
          "the " + description + " exceeds maxBytes=" + maxBytes + "; send smaller requests");
    }
  }
}
