package io.froe.server.hosting;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ScratchStore;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long the scratch disk has been stalled. A call to it cannot be interrupted, so
 * only another server can serve a recovered range that waits for one. Thread-safe.
 */
public final class MonitoredScratchStore implements ScratchStore {
  /** A replay makes hundreds of calls, so a series of slower ones counts as one stall. */
  private static final long SLOW_CALL_NANOS = MILLISECONDS.toNanos(100);

  private final Environment environment;
  private final ScratchStore store;

  // Guarded by this.
  private final Set<Call> activeCalls = new LinkedHashSet<>();
  private @Nullable Call firstSlowCall;

  public MonitoredScratchStore(Environment environment, ScratchStore store) {
    this.environment = environment;
    this.store = store;
  }

  @Override
  public ScratchFile createFile() throws IOException {
    try (Call unused = startCall()) {
      return new MonitoredFile(store.createFile());
    }
  }

  /** Returns zero while no call is in progress. */
  synchronized Duration getStallDuration() {
    if (activeCalls.isEmpty()) {
      return Duration.ZERO;
    }
    return Duration.ofNanos(
        Math.max(
            activeCalls.iterator().next().getAgeNanos(),
            firstSlowCall == null ? 0 : firstSlowCall.getAgeNanos()));
  }

  private synchronized Call startCall() {
    Call call = new Call();
    activeCalls.add(call);
    return call;
  }

  private synchronized void finishCall(Call call) {
    activeCalls.remove(call);
    if (call.getAgeNanos() < SLOW_CALL_NANOS) {
      firstSlowCall = null;
    } else if (firstSlowCall == null) {
      firstSlowCall = call;
    }
  }

  private final class Call implements AutoCloseable {
    private final long startNanos = environment.getMonotonicNanos();

    long getAgeNanos() {
      return environment.getMonotonicNanos() - startNanos;
    }

    @Override
    public void close() {
      finishCall(this);
    }
  }

  private final class MonitoredFile implements ScratchFile {
    private final ScratchFile file;

    MonitoredFile(ScratchFile file) {
      this.file = file;
    }

    @Override
    public void append(byte[] bytes, int offset, int length) throws IOException {
      try (Call unused = startCall()) {
        file.append(bytes, offset, length);
      }
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      try (Call unused = startCall()) {
        file.readFully(position, buffer, offset, length);
      }
    }

    @Override
    public void writeBack() throws IOException {
      try (Call unused = startCall()) {
        file.writeBack();
      }
    }

    @Override
    public void delete() {
      try (Call unused = startCall()) {
        file.delete();
      }
    }
  }
}
