package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;

import com.google.rpc.Code;
import io.froe.client.status.FroeException;
import io.froe.ingest.format.SampleSink;
import io.froe.metrics.SampleBatch;
import io.froe.metrics.WriteResult;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.rpc.server.http.Response;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Writes the samples of one request. A large request becomes several batches, which are written one
 * after another, so that its last sample of a series and time wins. Methods block.
 */
final class BatchWriter implements SampleSink {
  private static final int MAX_BATCH_BYTES = 16 << 20;
  private static final int RESERVATION_STEP_BYTES = 64 << 10;
  private static final int CALLS_PER_CHECK = 256;
  private static final int MAX_REPORTED_REJECTIONS = 10;

  private final CollectorRequest request;
  private final Environment environment;
  private final String tableName;
  private final String originName;
  private final long maxBatchBytes;
  private final List<String> rejections = new ArrayList<>();
  private SampleBatch batch;
  private long reservedBytes;
  private int callCount;
  private boolean isBatchFull;
  private long writtenCount;
  private long rejectedCount;

  /** Errors name an origin as {@code originName} and its number. */
  BatchWriter(CollectorRequest request, String originName) throws IOException {
    this.request = request;
    this.originName = originName;
    environment = request.backend.environment();
    tableName = request.resolveTable();
    maxBatchBytes = Math.min(MAX_BATCH_BYTES, request.memory.getMaxBytes() / 32);
    batch = createBatch();
  }

  @Override
  public void startLabels(int origin) {
    countCall();
    if (isBatchFull) {
      try {
        environment.await(request.exchange.confirmSender());
        environment.await(writeBatch());
        batch = createBatch();
      } catch (IOException e) {
        throw new CompletionException(e);
      }
    }
    batch.startLabels(origin);
  }

  @Override
  public void addLabel(
      byte[] name, int nameOffset, int nameLength, byte[] value, int valueOffset, int valueLength) {
    batch.addLabel(name, nameOffset, nameLength, value, valueOffset, valueLength);
  }

  @Override
  public void setMetricName(byte[] name, int offset, int length) {
    batch.setMetricName(name, offset, length);
  }

  @Override
  public void addDouble(long timestampMicros, long rawBits) {
    countCall();
    batch.addDouble(timestampMicros, rawBits);
  }

  @Override
  public void addInteger(long timestampMicros, long value) {
    countCall();
    batch.addInteger(timestampMicros, value);
  }

  @Override
  public void addUnsigned(long timestampMicros, long value) {
    countCall();
    batch.addUnsigned(timestampMicros, value);
  }

  @Override
  public void addText(long timestampMicros, byte[] text, int offset, int length) {
    reserveBatch(/* addedBytes= */ 4L * length);
    batch.addText(timestampMicros, text, offset, length);
  }

  @Override
  public void rejectSample(int origin, String cause) {
    countCall();
    batch.rejectSample(origin, cause);
  }

  /** Writes the last batch. The future fails with status 400 if any sample was rejected. */
  CompletableFuture<Response> finishRequest(Response success) {
    reserveBatch(/* addedBytes= */ 0);
    return request
        .exchange
        .confirmSender()
        .thenComposeAsync(unused -> writeBatch(), request.threads)
        .thenApply(
            unused -> {
              if (rejectedCount > 0) {
                throw new HttpFailure(
                    HTTP_BAD_REQUEST,
                    "partial write: writtenCount=%d rejectedCount=%d; %s"
                        .formatted(writtenCount, rejectedCount, String.join("; ", rejections)));
              }
              return success;
            });
  }

  private SampleBatch createBatch() throws IOException {
    isBatchFull = false;
    return environment.await(
        request.backend.store().createBatch(tableName, request.computeDeadline()));
  }

  private void countCall() {
    if (++callCount % CALLS_PER_CHECK == 0) {
      reserveBatch(/* addedBytes= */ 0);
      request.checkSenderWaits();
    }
  }

  private void reserveBatch(long addedBytes) {
    long requiredBytes = batch.getRetainedBytes() + addedBytes;
    isBatchFull = requiredBytes >= maxBatchBytes;
    if (requiredBytes > reservedBytes) {
      request.memory.reserveBytes(requiredBytes + RESERVATION_STEP_BYTES - reservedBytes);
      reservedBytes = requiredBytes + RESERVATION_STEP_BYTES;
    }
  }

  private CompletableFuture<Void> writeBatch() {
    return request
        .backend
        .store()
        .writeBatch(
            batch,
            request.memory.getReservedBytes(),
            request.computeDeadline(),
            request.exchange.getCaller())
        .exceptionally(BatchWriter::convertFailure)
        .thenAccept(this::addResult);
  }

  /** Only this failure of a batch recurs in each repeat. */
  private static WriteResult convertFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    if (cause instanceof FroeException e && e.getCode() == Code.RESOURCE_EXHAUSTED) {
      throw new HttpFailure(HTTP_ENTITY_TOO_LARGE, e.getStatus().getMessage());
    }
    throw new CompletionException(cause);
  }

  private void addResult(WriteResult result) {
    writtenCount += result.writtenCount();
    rejectedCount += result.rejectedCount();
    result.rejections().stream()
        .limit(MAX_REPORTED_REJECTIONS - rejections.size())
        .forEach(
            rejection ->
                rejections.add(originName + " " + rejection.origin() + ": " + rejection.cause()));
    countSamples("written", result.writtenCount());
    countSamples("rejected", result.rejectedCount());
  }

  private void countSamples(String outcome, long count) {
    environment
        .getMeterRegistry()
        .counter("froe.ingest.samples", "protocol", request.protocol.toString(), "outcome", outcome)
        .increment((double) count);
  }
}
