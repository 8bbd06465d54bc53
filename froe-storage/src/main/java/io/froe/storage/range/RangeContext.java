package io.froe.storage.range;

import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.wal.LogSettings;
import io.froe.storage.wal.LogWriter;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The services, parsed settings and memory counters that a server's ranges share. Thread-safe. */
public final class RangeContext {
  /** Covers the delay of the cluster's time, and ordinary differences between clocks. */
  private static final long MAX_CLOCK_LEAD_MICROS = 10_000_000;

  final Environment environment;
  final Settings settings;
  final FileStore fileStore;
  final LogWriter log;
  final RangeCatalog catalog;
  final OpenFiles openFiles;
  final Executor metadataExecutor;
  final CompactionPolicy compactionPolicy;
  final long tokenWindowMicros;
  final long maxTokenBytes;
  final long maxEarlyWriteBytes;

  final AtomicLong memoryBytes = new AtomicLong();
  final AtomicLong tokenBytes = new AtomicLong();
  final AtomicLong watermarkedTokenBytes = new AtomicLong();
  final AtomicLong earlyWriteBytes = new AtomicLong();

  /** The cluster's time minus the monotonic time; null until a coordinator has sent it. */
  private volatile @Nullable Long clusterOffsetMicros;

  public RangeContext(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      LogWriter log,
      BlockCache blockCache,
      RangeCatalog catalog) {
    this.environment = environment;
    this.settings = settings;
    this.fileStore = fileStore;
    this.log = log;
    this.catalog = catalog;
    openFiles = new OpenFiles(blockCache, fileStore, catalog);
    metadataExecutor =
        environment.createExecutor("range-metadata", settings.get(RangeSettings.METADATA_THREADS));
    compactionPolicy = new CompactionPolicy(settings);
    tokenWindowMicros = settings.get(RangeSettings.TOKEN_WINDOW).toNanos() / 1000;
    long heapBytes = settings.get(RuntimeSettings.SERVER_MEMORY);
    maxTokenBytes = (long) (heapBytes * settings.get(RangeSettings.TOKEN_MEMORY_FRACTION));
    maxEarlyWriteBytes =
        settings.get(RangeSettings.EARLY_WRITES)
            ? Math.min(
                settings.get(LogSettings.FILE_SIZE),
                (long) (heapBytes * settings.get(RangeSettings.EARLY_WRITE_MEMORY_FRACTION)))
            : 0;
    environment.getMeterRegistry().gauge("froe.range.memory.bytes", memoryBytes);
    environment.getMeterRegistry().gauge("froe.token.memory.bytes", tokenBytes);
    environment.getMeterRegistry().gauge("froe.range.early.write.bytes", earlyWriteBytes);
  }

  /** Returns the memory of all memtables and recovered runs. */
  public long getMemoryBytes() {
    return memoryBytes.get();
  }

  /** Accepts the coordinator's present estimate of the time. */
  public void setClusterTime(long clusterMicros) {
    clusterOffsetMicros = clusterMicros - environment.getMonotonicNanos() / 1000;
  }

  /** Returns the wall time, limited by the cluster's. Every final effect of max-age uses it. */
  long getConfirmedWallMicros() {
    Long offsetMicros = clusterOffsetMicros;
    long wallMicros = environment.getWallMicros();
    return offsetMicros == null
        ? wallMicros
        : Math.min(
            wallMicros,
            environment.getMonotonicNanos() / 1000 + offsetMicros + MAX_CLOCK_LEAD_MICROS);
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Settings getSettings() {
    return settings;
  }

  public RangeCatalog getCatalog() {
    return catalog;
  }

  public LogWriter getLog() {
    return log;
  }
}
