package io.froe.coordinator.health;

import com.google.common.collect.ImmutableSet;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the DataNodes at intervals, and deletes the probe files that dead servers have left. */
final class StoreScanner {
  private static final Logger logger = LoggerFactory.getLogger(StoreScanner.class);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(10);

  private final FileStore fileStore;
  private final Executor executor;
  private final CatalogLog log;
  private final Consumer<Map<String, String>> dataNodeListener;

  /** {@code dataNodeListener} gets the hosts by DataNode, on the event loop. */
  StoreScanner(
      FileStore fileStore,
      Executor executor,
      CatalogLog log,
      Consumer<Map<String, String>> dataNodeListener) {
    this.fileStore = fileStore;
    this.executor = executor;
    this.log = log;
    this.dataNodeListener = dataNodeListener;
  }

  /** Runs on the event loop, and repeats until the term ends. */
  void startScan() {
    Set<String> liveDirectories =
        log.getCatalog().getServers().stream()
            .filter(CatalogServer::isLive)
            .map(server -> StorePaths.getProbeDirectory(server.getIncarnation()))
            .collect(ImmutableSet.toImmutableSet());
    executor.execute(
        () -> {
          try {
            Map<String, String> hostsByDataNode = fileStore.listStorageNodes();
            log.getLoop().execute(() -> dataNodeListener.accept(hostsByDataNode));
            for (FileEntry entry : fileStore.listDirectory(StorePaths.PROBE_ROOT)) {
              String directory = StorePaths.PROBE_ROOT + "/" + entry.name();
              if (!liveDirectories.contains(directory)) {
                fileStore.delete(directory);
              }
            }
          } catch (IOException e) {
            logger.debug("No server has probed yet, or the file store failed: {}", e.toString());
          }
          log.getLoop().schedule(SCAN_INTERVAL, this::startScan);
        });
  }
}
