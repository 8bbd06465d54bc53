package io.froe.storage.range.context;

import com.google.common.collect.ImmutableSet;
import io.froe.log.LogSettings;
import io.froe.log.write.LogWriter;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.range.admission.ArrivalTimes;
import io.froe.storage.range.file.OpenFiles;
import io.froe.storage.range.file.RangeCatalog;
import io.froe.storage.sstable.BlockCache;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/** The services, parsed settings and memory counters that a server's ranges share. Thread-safe. */
public final class RangeContext {
  private final Environment environment;
  private final ClusterClock clock;
  private final Settings settings;
  private final DataFileStore fileStore;
  private final LogWriter log;
  private final RangeCatalog catalog;
  private final OpenFiles openFiles;
  private final WorkTracker workTracker;
  private final BlockCache blockCache;
  private final Executor metadataExecutor;
  private final long tokenWindowMicros;
  private final TokenMemory tokenMemory;
  private final TokenExpirer tokenExpirer;
  private final ArrivalTimes arrivalTimes;
  private final long maxEarlyWriteBytes;

  private final MemoryPool memory;
  private final MemoryBudget memtableBudget;
  private final MemoryBudget earlyWriteBudget;

  private volatile Set<String> suspendedTableNames = Set.of();
  private volatile Map<Long, Long> backupStartMicrosByTableId = Map.of();

  public RangeContext(
      Environment environment,
      Settings settings,
      DataFileStore fileStore,
      LogWriter log,
      BlockCache blockCache,
      RangeCatalog catalog) {
    this.environment = environment;
    clock = new ClusterClock(environment);
    this.settings = settings;
    this.fileStore = fileStore;
    this.log = log;
    this.catalog = catalog;
    workTracker = new WorkTracker(environment);
    this.blockCache = blockCache;
    openFiles =
        new OpenFiles(
            blockCache, fileStore, catalog, environment.createBackgroundExecutor("file-opener", 1));
    metadataExecutor =
        environment.createExecutor("range-metadata", settings.get(RangeSettings.METADATA_THREADS));
    tokenWindowMicros = settings.get(RangeSettings.TOKEN_WINDOW).toNanos() / 1000;
    memory =
        new MemoryPool(environment, MemoryPlan.createFrom(settings), blockCache::setCapacityBytes);
    memtableBudget = memory.getBudget(MemoryUse.MEMTABLES);
    earlyWriteBudget = memory.getBudget(MemoryUse.EARLY_WRITES);
    tokenMemory = new TokenMemory(memory.getBudget(MemoryUse.TOKENS));
    tokenExpirer =
        new TokenExpirer(environment, tokenMemory, settings.get(RangeSettings.TOKEN_WINDOW));
    arrivalTimes =
        new ArrivalTimes(environment.getMonotonicNanos(), memory.getPlan().getHeapBytes());
    maxEarlyWriteBytes =
        settings.get(RangeSettings.EARLY_WRITES)
            ? Math.min(settings.get(LogSettings.FILE_SIZE), earlyWriteBudget.getMaxBytes())
            : 0;
    environment
        .getMeterRegistry()
        .gauge("froe.range.memory.bytes", memtableBudget, MemoryBudget::getUsedBytes);
    environment
        .getMeterRegistry()
        .gauge("froe.token.memory.bytes", tokenMemory, TokenMemory::getUsedBytes);
    environment
        .getMeterRegistry()
        .gauge("froe.range.early.write.bytes", earlyWriteBudget, MemoryBudget::getUsedBytes);
  }

  /** Returns the memory of all memtables and recovered runs. */
  public long getMemoryBytes() {
    return memtableBudget.getUsedBytes();
  }

  public MemoryPool getMemoryPool() {
    return memory;
  }

  /** Returns the tables whose schema the coordinator may already have changed. */
  public Set<String> getSuspendedTableNames() {
    return suspendedTableNames;
  }

  public void setSuspendedTableNames(Collection<String> tableNames) {
    suspendedTableNames = ImmutableSet.copyOf(tableNames);
  }

  /** Replaces the start times of the pending backups. */
  public void setBackupStartMicros(Map<Long, Long> microsByTableId) {
    backupStartMicrosByTableId = Map.copyOf(microsByTableId);
  }

  /** Returns the time by which a compaction of the table may discard expired cells. */
  public long getDiscardMicros(long tableId) {
    return Math.min(clock.getPassedMicros(), getBackupStartMicros(tableId));
  }

  /** Returns the start of the table's oldest pending backup, or {@code Long.MAX_VALUE}. */
  public long getBackupStartMicros(long tableId) {
    return backupStartMicrosByTableId.getOrDefault(tableId, Long.MAX_VALUE);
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

  public WorkTracker getWorkTracker() {
    return workTracker;
  }

  public RangeCatalog getCatalog() {
    return catalog;
  }

  public LogWriter getLog() {
    return log;
  }

  public BlockCache getBlockCache() {
    return blockCache;
  }

  public DataFileStore getFileStore() {
    return fileStore;
  }

  public OpenFiles getOpenFiles() {
    return openFiles;
  }

  public Executor getMetadataExecutor() {
    return metadataExecutor;
  }

  public long getTokenWindowMicros() {
    return tokenWindowMicros;
  }

  public TokenMemory getTokenMemory() {
    return tokenMemory;
  }

  public TokenExpirer getTokenExpirer() {
    return tokenExpirer;
  }

  public ArrivalTimes getArrivalTimes() {
    return arrivalTimes;
  }

  public long getMaxEarlyWriteBytes() {
    return maxEarlyWriteBytes;
  }

  public MemoryBudget getMemtableBudget() {
    return memtableBudget;
  }

  public MemoryBudget getEarlyWriteBudget() {
    return earlyWriteBudget;
  }
}
