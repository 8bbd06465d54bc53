package io.froe.storage.range;

import com.google.common.collect.ImmutableSet;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.wal.LogSettings;
import io.froe.storage.wal.LogWriter;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** The services, parsed settings and memory counters that a server's ranges share. Thread-safe. */
public final class RangeContext {
  final Environment environment;
  final ClusterClock clock;
  final Settings settings;
  final FileStore fileStore;
  final LogWriter log;
  final RangeCatalog catalog;
  final OpenFiles openFiles;
  final Executor metadataExecutor;
  final CompactionPolicy compactionPolicy;
  final long tokenWindowMicros;
  final TokenMemory tokenMemory;
  final TokenExpirer tokenExpirer;
  final long maxEarlyWriteBytes;

  final AtomicLong memoryBytes = new AtomicLong();
  final AtomicLong earlyWriteBytes = new AtomicLong();

  private volatile Set<String> suspendedTableNames = Set.of();

  public RangeContext(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      LogWriter log,
      BlockCache blockCache,
      RangeCatalog catalog) {
    this.environment = environment;
    clock = new ClusterClock(environment);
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
    tokenMemory =
        new TokenMemory((long) (heapBytes * settings.get(RangeSettings.TOKEN_MEMORY_FRACTION)));
    tokenExpirer =
        new TokenExpirer(environment, tokenMemory, settings.get(RangeSettings.TOKEN_WINDOW));
    maxEarlyWriteBytes =
        settings.get(RangeSettings.EARLY_WRITES)
            ? Math.min(
                settings.get(LogSettings.FILE_SIZE),
                (long) (heapBytes * settings.get(RangeSettings.EARLY_WRITE_MEMORY_FRACTION)))
            : 0;
    environment.getMeterRegistry().gauge("froe.range.memory.bytes", memoryBytes);
    environment
        .getMeterRegistry()
        .gauge("froe.token.memory.bytes", tokenMemory, TokenMemory::getUsedBytes);
    environment.getMeterRegistry().gauge("froe.range.early.write.bytes", earlyWriteBytes);
  }

  /** Returns the memory of all memtables and recovered runs. */
  public long getMemoryBytes() {
    return memoryBytes.get();
  }

  /** Returns the tables whose schema the coordinator may already have changed. */
  public Set<String> getSuspendedTableNames() {
    return suspendedTableNames;
  }

  public void setSuspendedTableNames(Collection<String> tableNames) {
    suspendedTableNames = ImmutableSet.copyOf(tableNames);
  }

  public ClusterClock getClock() {
    return clock;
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
