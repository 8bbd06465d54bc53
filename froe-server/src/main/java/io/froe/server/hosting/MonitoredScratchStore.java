package io.froe.server.hosting;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ScratchStore;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Measures for how long the scratch disk has been stalled. A call to it cannot be interrupted, so
 * only another server can serve a recovered range that waits for one. Thread-safe.
 */
public final class MonitoredScratchStore implements ScratchStore {
  /** A replay makes hundreds of calls, so a series of slower ones counts as one stall. */
  private static final long SLOW_CALL_NANOS = MILLISECONDS.toNanos(100);

  /** Each has its own series, because the page cache can make some fast on a slow disk. */
  private enum Kind {
    CREATE,
    APPEND,
    READ,
    WRITE_BACK
  }

  private final Environment environment;
  private final ScratchStore store;

  // Guarded by this.
  private final Set<Call> activeCalls = new LinkedHashSet<>();
  private final Map<Kind, Call> firstSlowCallsByKind = new EnumMap<>(Kind.class);

  public MonitoredScratchStore(Environment environment, ScratchStore store) {
    this.environment = environment;
    this.store = store;
  }

  @Override
  public ScratchFile createFile() throws IOException {
    try (Call unused = startCall(Kind.CREATE)) {
      return new MonitoredFile(store.createFile());
    }
  }

  /** Returns zero while no call is in progress. */
  synchronized Duration getStallDuration() {
    long stallNanos = 0;
    for (Call call : activeCalls) {
      stallNanos =
          Longs.max(
              stallNanos,
              call.getAgeNanos(),
              firstSlowCallsByKind.getOrDefault(call.kind, call).getAgeNanos());
    }
    return Duration.ofNanos(stallNanos);
  }

  private synchronized Call startCall(Kind kind) {
    Call call = new Call(kind);
    activeCalls.add(call);
    return call;
  }

  private synchronized void finishCall(Call call) {
    activeCalls.remove(call);
    // The write-back of a whole file is slow on a healthy disk too.
    if (call.getAgeNanos() < SLOW_CALL_NANOS || call.kind == Kind.WRITE_BACK) {
      firstSlowCallsByKind.remove(call.kind);
    } else {
      firstSlowCallsByKind.putIfAbsent(call.kind, call);
    }
  }

  private final class Call implements AutoCloseable {
    private final long startNanos = environment.getMonotonicNanos();

    private final Kind kind;

    Call(Kind kind) {
      this.kind = kind;
    }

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
      try (Call unused = startCall(Kind.APPEND)) {
        file.append(bytes, offset, length);
      }
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      try (Call unused = startCall(Kind.READ)) {
        file.readFully(position, buffer, offset, length);
      }
    }

    @Override
    public void writeBack() throws IOException {
      try (Call unused = startCall(Kind.WRITE_BACK)) {
        file.writeBack();
      }
    }

    @Override
    public void delete() {
      file.delete();
    }
  }
}
