package io.froe.storage.standby;

import com.google.protobuf.ByteString;
import io.froe.log.LogPositions;
import io.froe.protocol.StandbyReport;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.ScratchStore;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.logsplit.SlabAllocator;
import io.froe.storage.sstable.SsTableSettings;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final int APPEND_BUFFER_LENGTH = 128 << 10;

  /**
   * After 30 s Linux writes dirty pages back in bursts, behind which log syncs wait. A run that is
   * flushed before this delay never reaches the disk.
   */
  private static final Duration WRITE_BACK_DELAY = Duration.ofSeconds(25);

  private final Environment environment;
  private final Settings tableSettings;
  private final ScratchStore scratchStore;
  private final MemoryBudget budget;
  private final MemoryBudget largeRecordBudget;
  private final long sortBytes;
  private final Executor appendThread;
  private final Executor sortThread;
  private final AtomicLong lastFileId = new AtomicLong();

  /** Confined to the append thread. */
  private final byte[] appendBuffer = new byte[APPEND_BUFFER_LENGTH];

  /** Confined to the sort thread. The slabs that it keeps between sorts count in the budget. */
  private final SlabAllocator slabs;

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
    slabs = new SlabAllocator(budget.getMaxBytes() / 4);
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
    ByteString bundle = update.getBundle();
    if (!bundle.isEmpty()) {
      writeBundle(log, bundle);
    }
    log.nextUpdateIndex++;
    log.lastUpdateNanos = environment.getMonotonicNanos();
    boolean hasRangeChange = log.applyUpdate(update, bundle, sortBytes);
    if (!bundle.isEmpty() && log.findOpenFile() == null) {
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

  private void writeBundle(StandbyLog log, ByteString bundle) throws IOException {
    try {
      SharedFile file = log.findOpenFile();
      if (file == null) {
        file = createFile();
        log.addSpool(file);
      }
      environment.reachProbe("standby.bundle-received");
      for (int start = 0; start < bundle.size(); start += appendBuffer.length) {
        ByteString part =
            bundle.substring(start, Math.min(bundle.size(), start + appendBuffer.length));
        part.copyTo(appendBuffer, 0);
        file.file.append(appendBuffer, 0, part.size());
      }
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
    List<SharedFile> files = new ArrayList<>();
    long usedBytes = Math.max(slabs.getAllocatedBytes(), task.contentLength());
    budget.addUsedBytes(usedBytes - slabs.getAllocatedBytes());
    try (MemoryReservation reservation = new MemoryReservation(largeRecordBudget)) {
      environment.reachProbe("standby.sort-started");
      RunWriter writer =
          new RunWriter(
              tableSettings,
              () -> {
                SharedFile file = createFile();
                files.add(file);
                return file;
              });
      log.finishSort(writer.writeRuns(task, slabs, reservation));
      files.forEach(
          file ->
              environment.schedule(
                  WRITE_BACK_DELAY, () -> sortThread.execute(() -> writeBackFile(log, file))));
      environment.reachProbe("standby.sort-finished");
    } catch (IOException e) {
      appendThread.execute(() -> discardFailedLog(log, e));
    } finally {
      slabs.reuseSlabs(sortBytes);
      budget.releaseBytes(usedBytes - slabs.getAllocatedBytes());
      task.file().releaseFile();
      files.forEach(SharedFile::releaseFile);
    }
  }

  private void writeBackFile(StandbyLog log, SharedFile file) {
    try {
      // Deletions run on this thread too.
      if (!file.isReleased()) {
        environment.reachProbe("standby.write-back");
        file.file.writeBack();
      }
    } catch (IOException e) {
      appendThread.execute(() -> discardFailedLog(log, e));
    }
  }

  private SharedFile createFile() throws IOException {
    return new SharedFile(lastFileId.incrementAndGet(), scratchStore.createFile(), sortThread);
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
