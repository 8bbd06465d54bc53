package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Stopwatch;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;

/**
 * A data file that fails soon after one of its DataNodes goes silent or becomes degraded. HDFS
 * would hold the writer for 7 to 45 s, during which a server that cannot flush runs out of memory
 * and stops taking writes.
 *
 * <p>Calls run on another thread, while the caller pings the pipeline if they are slow. One task
 * uses the file at a time.
 */
final class MonitoredDataFile implements WritableFile {
  private static final int BUFFER_LENGTH = 256 << 10;
  private static final Duration DEGRADED_CALL_TIMEOUT = Duration.ofSeconds(3);

  private interface FileCall {
    void runCall() throws IOException;
  }

  private final String path;
  private final HdfsWritableFile file;
  private final DataNodeProber prober;
  private final Executor executor;
  private final Duration responseTimeout;

  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
  private CompletableFuture<Boolean> lastCall = CompletableFuture.completedFuture(true);
  private boolean isAborted;

  MonitoredDataFile(
      String path,
      HdfsWritableFile file,
      DataNodeProber prober,
      Executor executor,
      Duration responseTimeout) {
    this.path = path;
    this.file = file;
    this.prober = prober;
    this.executor = executor;
    this.responseTimeout = responseTimeout;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    checkNotAborted();
    for (int copiedLength = 0; copiedLength < length; ) {
      if (!buffer.hasRemaining()) {
        runAfterBuffer(() -> {});
      }
      int count = Math.min(length - copiedLength, buffer.remaining());
      buffer.put(bytes, offset + copiedLength, count);
      copiedLength += count;
    }
  }

  @Override
  public void sync() throws IOException {
    runAfterBuffer(file::sync);
  }

  @Override
  public void close() throws IOException {
    runAfterBuffer(file::close);
  }

  @Override
  public void abort() {
    if (!isAborted) {
      isAborted = true;
      lastCall.whenComplete((unused, failure) -> file.abort());
    }
  }

  @Override
  public Set<String> getPipelineNodes() {
    return file.getPipelineNodes();
  }

  /** Writes the buffered bytes, then runs {@code call}. */
  private void runAfterBuffer(FileCall call) throws IOException {
    checkNotAborted();
    lastCall =
        Environment.submitTask(
            executor,
            () -> {
              file.write(buffer.array(), 0, buffer.position());
              call.runCall();
              return true;
            });
    Stopwatch callTime = Stopwatch.createStarted();
    try {
      while (!awaitResult(lastCall, responseTimeout)) {
        checkNodes(callTime.elapsed());
      }
    } catch (IOException e) {
      abort();
      throw e;
    }
    buffer.clear();
  }

  /** A ping has the whole socket timeout, because a failure discards all that was written. */
  private void checkNodes(Duration callDuration) throws IOException {
    for (DatanodeInfo node : file.getLastPipeline()) {
      CompletableFuture<Boolean> ping = prober.pingNode(node);
      Failures.joinFuture(CompletableFuture.anyOf(ping, lastCall));
      if (lastCall.isDone()) {
        return;
      }
      if (!ping.join()) {
        throw new IOException("file=" + path + " is abandoned: node=" + node + " does not answer");
      }
      if (callDuration.compareTo(DEGRADED_CALL_TIMEOUT) > 0 && file.hasBecomeDegraded(node)) {
        throw new IOException("file=" + path + " is abandoned: node=" + node + " is degraded");
      }
    }
  }

  private void checkNotAborted() throws IOException {
    if (isAborted) {
      throw new IOException("file=" + path + " has failed or was aborted");
    }
  }

  /** Returns false after {@code timeout}. */
  private static boolean awaitResult(CompletableFuture<Boolean> future, Duration timeout)
      throws IOException {
    return Failures.joinFuture(
        future.copy().completeOnTimeout(false, timeout.toNanos(), NANOSECONDS));
  }
}
