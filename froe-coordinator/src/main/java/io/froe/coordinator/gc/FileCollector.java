package io.froe.coordinator.gc;

import com.google.common.collect.Comparators;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.EventLoop;
import io.froe.log.LogFileNames;
import io.froe.protocol.FileId;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.grpc.StatusRuntimeException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes garbage files (I9).
 *
 * <p>A deletion needs a catalog state that proves the file unreachable, and is in the mirror too.
 * Such a proof holds forever, so a late deletion, or one by a superseded coordinator, is safe. No
 * deletion follows from a failed or missing listing (F35). Deletions are not recorded: what a
 * failure, a takeover or a full queue leaves behind, the periodic scan finds.
 *
 * <p>The listener methods run on the event loop, and all file operations on {@code executor}.
 */
public final class FileCollector implements CatalogListener {
  private static final Logger logger = LoggerFactory.getLogger(FileCollector.class);
  private static final int MAX_QUEUED_TASK_COUNT = 100_000;

  /** Leaves the NameNode to the recoveries that follow a takeover. */
  private static final Duration FIRST_SCAN_DELAY = Duration.ofSeconds(15);

  private interface FileTask {
    void runTask() throws IOException;
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final CatalogLog log;
  private final Catalog catalog;
  private final EventLoop loop;
  private final Executor executor;
  private final Duration deleteDelay;
  private final Duration scanInterval;
  private final boolean isCatalogRestored;
  private final AtomicInteger queuedTaskCount = new AtomicInteger();

  public FileCollector(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      CatalogLog log,
      Executor executor) {
    this.environment = environment;
    this.fileStore = fileStore;
    this.log = log;
    this.executor = executor;
    catalog = log.getCatalog();
    isCatalogRestored = catalog.getNextIncarnation() > CatalogSnapshot.SKIPPED_ID_COUNT;
    loop = log.getLoop();
    deleteDelay = settings.get(GcSettings.DELETE_DELAY);
    scanInterval = settings.get(GcSettings.SCAN_INTERVAL);
  }

  public void startScans() {
    scheduleScan(Comparators.min(FIRST_SCAN_DELAY, scanInterval));
  }

  @Override
  public void onFileUnreferenced(FileId file) {
    String path = StorePaths.getDataFile(file.getIncarnation(), file.getNumber());
    queueDeletion(path);
  }

  @Override
  public void onLogTrimmed(CatalogServer server) {
    long firstFileNumber = server.getFirstLogFileNumber();
    queueTask(Duration.ZERO, () -> trimLog(server.getIncarnation(), firstFileNumber));
  }

  @Override
  public void onLogRetired(CatalogServer server) {
    long incarnation = server.getIncarnation();
    queueTask(
        Duration.ZERO,
        () -> {
          removeLogDirectory(StorePaths.getSealedLogDirectory(incarnation));
          environment.reachProbe("gc.sealed-log-deleted");
          logger.info("Deleted the log of {}", server);
        });
    queueTask(deleteDelay, () -> scanDataDirectory(incarnation));
  }

  private void scheduleScan(Duration delay) {
    loop.schedule(
        delay,
        () ->
            executor.execute(
                () -> {
                  runTask(() -> scanRoot(StorePaths.LOG_ROOT, id -> () -> scanLog(id)));
                  runTask(() -> scanRoot(StorePaths.DATA_ROOT, id -> () -> scanDataDirectory(id)));
                  environment.reachProbe("gc.scan-finished");
                  scheduleScan(scanInterval);
                }));
  }

  private void scanRoot(String root, Function<Long, FileTask> scanner) throws IOException {
    for (FileEntry entry : fileStore.listDirectory(root)) {
      StorePaths.parseIncarnation(entry.name())
          .ifPresent(incarnation -> runTask(scanner.apply(incarnation)));
    }
  }

  private void scanLog(long incarnation) throws IOException {
    if (readCatalog(() -> catalog.isLogGarbage(incarnation))) {
      queueTask(
          Duration.ZERO,
          () -> {
            environment.reachProbe("gc.orphan-log-deleted");
            removeLogDirectory(StorePaths.getLogDirectory(incarnation));
            removeLogDirectory(StorePaths.getSealedLogDirectory(incarnation));
          });
      return;
    }
    long firstFileNumber =
        readCatalog(
            () -> {
              CatalogServer server = catalog.findServer(incarnation);
              return server != null && server.isLive() ? server.getFirstLogFileNumber() : 0;
            });
    if (firstFileNumber > 0) {
      queueTask(Duration.ZERO, () -> trimLog(incarnation, firstFileNumber));
    }
  }

  /** Deletes {@code directory}, unless a restore could not copy all of its lost edits. */
  private void removeLogDirectory(String directory) throws IOException {
    if (isCatalogRestored && fileStore.exists(directory + "/" + StorePaths.KEEP_MARKER_NAME)) {
      fileStore.createDirectories(StorePaths.EVIDENCE_ROOT + StorePaths.LOG_ROOT);
      fileStore.rename(directory, StorePaths.EVIDENCE_ROOT + directory);
    } else {
      fileStore.delete(directory);
    }
  }

  private void trimLog(long incarnation, long firstFileNumber) throws IOException {
    String directory = StorePaths.getLogDirectory(incarnation);
    for (FileEntry entry : fileStore.listDirectory(directory)) {
      if (LogFileNames.isTrimmed(entry.name(), firstFileNumber)) {
        fileStore.delete(directory + "/" + entry.name());
        environment.reachProbe("gc.log-file-deleted");
      }
    }
  }

  private void scanDataDirectory(long incarnation) throws IOException {
    String directory = StorePaths.getDataDirectory(incarnation);
    if (readCatalog(() -> catalog.isDataDirectoryGarbage(incarnation))) {
      queueDeletion(directory);
      return;
    }
    List<Long> numbers = new ArrayList<>();
    for (FileEntry entry : fileStore.listDirectory(directory)) {
      StorePaths.parseDataFileNumber(entry.name()).ifPresent(numbers::add);
    }
    List<Long> garbageNumbers =
        readCatalog(
            () ->
                numbers.stream().filter(each -> catalog.isFileGarbage(incarnation, each)).toList());
    for (long number : garbageNumbers) {
      environment.reachProbe("gc.orphan-file-found");
      queueDeletion(StorePaths.getDataFile(incarnation, number));
    }
  }

  /** Evaluates {@code query} on the event loop, and blocks until its answer is durable. */
  private <T> T readCatalog(Supplier<T> query) throws IOException {
    try {
      return environment.await(log.submitRequest(query));
    } catch (StatusRuntimeException e) {
      throw new IOException("cannot read the catalog: " + e.getMessage(), e);
    }
  }

  private void queueDeletion(String path) {
    queueTask(
        deleteDelay,
        () -> {
          fileStore.delete(path);
          environment.reachProbe("gc.data-deleted");
        });
  }

  /** Runs {@code task} at {@code delay} after the current state is mirrored. Thread-safe. */
  private void queueTask(Duration delay, FileTask task) {
    if (queuedTaskCount.incrementAndGet() > MAX_QUEUED_TASK_COUNT) {
      queuedTaskCount.decrementAndGet();
      return;
    }
    Runnable start =
        () ->
            executor.execute(
                () -> {
                  queuedTaskCount.decrementAndGet();
                  runTask(task);
                });
    loop.execute(() -> log.runWhenMirrored(() -> environment.schedule(delay, start)));
  }

  private void runTask(FileTask task) {
    try {
      if (!loop.isStopped()) {
        task.runTask();
      }
    } catch (FileNotFoundException e) {
      logger.debug("A directory was sealed or deleted before its cleanup: {}", e.toString());
    } catch (IOException e) {
      logger.warn("A cleanup failed, and is left to the next scan: {}", e.toString());
    }
  }
}
