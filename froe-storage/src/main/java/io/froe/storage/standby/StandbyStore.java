package io.froe.storage.standby;

import io.froe.protocol.StandbyReport;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.ScratchStore;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.sstable.SsTableSettings;
import io.froe.storage.wal.LogPositions;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The edits that this server keeps as a standby, by owner. One thread appends them to spools, and
 * another, at a low priority, sorts the spools. Any failure discards the stream, whose owner then
 * starts another.
 *
 * <p>Thread-safe; no method blocks.
 */
public final class StandbyStore {
  private static final Logger logger = LoggerFactory.getLogger(StandbyStore.class);

  /**
   * A stream without an update for this long has been abandoned, or its owner has been recovered.
   */
  public static final Duration STREAM_EXPIRY = Duration.ofMinutes(3);

  private static final int EXPIRY_CHECK_COUNT = 6;

  private final Environment environment;
  private final Settings tableSettings;
  private final ScratchStore scratchStore;
  private final MemoryBudget budget;
  private final MemoryBudget largeRecordBudget;
  private final long sortBytes;
  private final Executor appendThread;
  private final Executor sortThread;

  /** Changed only on the append thread. */
  private final Map<Long, StandbyLog> logsByOwner = new ConcurrentSkipListMap<>();

  public StandbyStore(
      Environment environment,
      Settings settings,
      MemoryPool memoryPool,
      ScratchStore scratchStore) {
    budget = memoryPool.getBudget(MemoryUse.STANDBY);
    largeRecordBudget = memoryPool.getBudget(MemoryUse.LARGE_ROWS);
    this.environment = environment;
    this.scratchStore = scratchStore;
    // A read decodes a block of each run, and most runs are never read.
    tableSettings = settings.withValues(Map.of(SsTableSettings.CODEC.key(), "lz4"));
    sortBytes =
        Math.min(settings.get(StandbySettings.SORT_SIZE), StandbySettings.getMaxUnitBytes(budget));
    appendThread = environment.createExecutor("standby-append", 1);
    sortThread = environment.createBackgroundExecutor("standby-sort", 1);
    environment.scheduleRepeatedly(
        STREAM_EXPIRY.dividedBy(EXPIRY_CHECK_COUNT),
        () -> appendThread.execute(this::discardExpiredLogs));
    addGauge("froe.standby.unsorted.bytes", StandbyLog::getUnsortedBytes);
    addGauge("froe.standby.run.bytes", StandbyLog::getRunBytes);
  }

  /** Completes with whether a range was added or removed; fails if the stream cannot continue. */
  public CompletableFuture<Boolean> appendEdits(List<StandbyUpdate> updates) {
    return Environment.submitTask(
        appendThread,
        () -> {
          boolean hasRangeChange = false;
          for (StandbyUpdate update : updates) {
            hasRangeChange |= applyUpdate(update);
          }
          return hasRangeChange;
        });
  }

  /** Returns the covered ranges among {@code flushedCounters}, by epoch. The caller releases it. */
  public StandbySnapshot takeSnapshot(long owner, Map<Long, Long> flushedCounters) {
    StandbyLog log = logsByOwner.get(owner);
    return log == null
        ? new StandbySnapshot(LogPositions.START, Map.of(), List.of())
        : log.takeSnapshot(flushedCounters);
  }

  public List<StandbyReport> createReports() {
    return logsByOwner.values().stream().map(StandbyLog::createReport).toList();
  }

  private boolean applyUpdate(StandbyUpdate update) throws IOException {
    StandbyLog log = openLog(update);
    if (update.getUpdateIndex() < log.nextUpdateIndex) {
      return false;
    }
    byte[] bundle = update.getBundle().toByteArray();
    if (bundle.length > 0) {
      writeBundle(log, bundle);
    }
    log.nextUpdateIndex++;
    log.lastUpdateNanos = environment.getMonotonicNanos();
    boolean hasRangeChange = log.applyUpdate(update, bundle, sortBytes);
    if (bundle.length > 0 && log.findOpenFile() == null) {
      sortThread.execute(() -> sortSpool(log));
    }
    return hasRangeChange;
  }

  private StandbyLog openLog(StandbyUpdate update) throws IOException {
    StandbyLog log = logsByOwner.get(update.getOwner());
    if (update.getUpdateIndex() == 0 && (log == null || log.streamId < update.getStreamId())) {
      if (log != null) {
        discardLog(log);
      }
      log = new StandbyLog(update.getOwner(), update.getStreamId());
      logsByOwner.put(log.owner, log);
    }
    if (log == null
        || log.streamId != update.getStreamId()
        || update.getUpdateIndex() > log.nextUpdateIndex) {
      throw new IOException(
          "the standby lacks the updates of streamId="
              + update.getStreamId()
              + " before updateIndex="
              + update.getUpdateIndex());
    }
    return log;
  }

  private void writeBundle(StandbyLog log, byte[] bundle) throws IOException {
    try {
      SharedFile file = log.findOpenFile();
      if (file == null) {
        file = createFile();
        log.addSpool(file);
      }
      environment.reachProbe("standby.bundle-received");
      file.file.append(bundle, 0, bundle.length);
    } catch (IOException e) {
      discardFailedLog(log, e);
      throw e;
    }
  }

  private void sortSpool(StandbyLog log) {
    StandbyLog.SortTask task = log.startSort();
    if (task == null) {
      return;
    }
    SharedFile file = null;
    budget.addUsedBytes(task.contentLength());
    try (MemoryReservation reservation = new MemoryReservation(largeRecordBudget)) {
      environment.reachProbe("standby.sort-started");
      file = createFile();
      log.finishSort(RunWriter.writeRuns(tableSettings, task, file, reservation));
      environment.reachProbe("standby.sort-finished");
    } catch (IOException e) {
      appendThread.execute(() -> discardFailedLog(log, e));
    } finally {
      budget.releaseBytes(task.contentLength());
      task.file().releaseFile();
      if (file != null) {
        file.releaseFile();
      }
    }
  }

  private SharedFile createFile() throws IOException {
    return new SharedFile(scratchStore.createFile(), sortThread);
  }

  private void discardExpiredLogs() {
    for (StandbyLog log : logsByOwner.values()) {
      if (environment.getMonotonicNanos() - log.lastUpdateNanos > STREAM_EXPIRY.toNanos()) {
        discardLog(log);
      }
    }
  }

  private void discardFailedLog(StandbyLog log, IOException failure) {
    environment.reachProbe("standby.disk-failed");
    logger.warn(
        "Discarding the standby state for incarnation={}: {}", log.owner, failure.toString());
    discardLog(log);
  }

  private void discardLog(StandbyLog log) {
    logsByOwner.remove(log.owner, log);
    log.discardContent();
  }

  private void addGauge(String name, ToLongFunction<StandbyLog> getter) {
    Gauge.builder(name, () -> logsByOwner.values().stream().mapToLong(getter).sum())
        .register(environment.getMeterRegistry());
  }
}
