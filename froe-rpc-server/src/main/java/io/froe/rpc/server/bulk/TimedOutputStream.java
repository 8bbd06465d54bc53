package io.froe.rpc.server.bulk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Gives the writes of a socket the timeout that Java has only for its reads. Not thread-safe. */
final class TimedOutputStream extends OutputStream {
  private final OutputStream output;
  private final Duration timeout;
  private final Runnable socketCloser;

  private interface Write {
    void writeBytes() throws IOException;
  }

  /** {@code socketCloser} must make a blocked write fail, and must not block itself. */
  TimedOutputStream(OutputStream output, Duration timeout, Runnable socketCloser) {
    this.output = output;
    this.timeout = timeout;
    this.socketCloser = socketCloser;
  }

  @Override
  public void write(int value) throws IOException {
    runWrite(() -> output.write(value));
  }

  @Override
  public void write(byte[] buffer, int offset, int length) throws IOException {
    runWrite(() -> output.write(buffer, offset, length));
  }

  @Override
  public void flush() throws IOException {
    runWrite(output::flush);
  }

  /** With TLS, this writes a last record. */
  @Override
  public void close() throws IOException {
    runWrite(output::close);
  }

  private void runWrite(Write write) throws IOException {
    CompletableFuture<Runnable> action = new CompletableFuture<>();
    action
        .completeOnTimeout(socketCloser, timeout.toNanos(), NANOSECONDS)
        .thenAccept(Runnable::run);
    try {
      write.writeBytes();
    } finally {
      action.complete(() -> {});
    }
  }
}
