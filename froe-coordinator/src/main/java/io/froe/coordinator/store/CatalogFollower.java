package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link StandbyCatalog} of a process, and passes it to a takeover.
 *
 * <p>One thread follows while another takes over. No lock is held during a read, so a follow that
 * waits for a lost host delays no takeover.
 */
final class CatalogFollower {
  private final Environment environment;
  private final FileStore fileStore;

  // Guarded by `this`.
  private @Nullable StandbyCatalog standby;
  private long standbyRestoreId;

  CatalogFollower(Environment environment, FileStore fileStore) {
    this.environment = environment;
    this.fileStore = fileStore;
  }

  /**
   * Returns the index that the catalog has reached, or 0 if it has none. Blocks.
   *
   * @throws IncompleteFollowException if the end of the log is unreadable
   */
  long followCatalog(BooleanSupplier isTakingOver) throws IOException {
    long restoreId = fileStore.getRestoreId();
    List<FileEntry> rootEntries = fileStore.listDirectory(CatalogDirectory.ROOT);
    ClusterVersion version = environment.getClusterVersion();
    if (VersionMarkers.parseVersion(rootEntries) > version.getNumber()) {
      version.acceptNumber(VersionMarkers.findVersion(fileStore));
    }
    CatalogDirectory directory = CatalogDirectory.parseCurrent(rootEntries);
    long snapshotIndex =
        CatalogDirectory.findSnapshotIndex(fileStore.listDirectory(directory.path()));
    long index = followLog(restoreId, directory, snapshotIndex, isTakingOver);
    if (findStandby(restoreId, snapshotIndex) != null || isTakingOver.getAsBoolean()) {
      return index;
    }
    StandbyCatalog loaded = new StandbyCatalog(loadSnapshot(directory, snapshotIndex));
    synchronized (this) {
      if (!isTakingOver.getAsBoolean()) {
        standby = loaded;
        standbyRestoreId = restoreId;
      }
    }
    return snapshotIndex;
  }

  /**
   * Returns a catalog with at least the records up to {@code snapshotIndex}, which no follow
   * changes any more. Blocks if it has to load the snapshot.
   */
  Catalog takeCatalog(long restoreId, CatalogDirectory directory, long snapshotIndex)
      throws IOException {
    synchronized (this) {
      StandbyCatalog current = findStandby(restoreId, snapshotIndex);
      standby = null;
      if (current != null) {
        return current.detachCatalog();
      }
    }
    return loadSnapshot(directory, snapshotIndex);
  }

  /** Returns the catalog's servers, as of the last follow. */
  List<String> listServerEndpoints() {
    StandbyCatalog current;
    synchronized (this) {
      current = standby;
    }
    return current == null ? List.of() : current.listServerEndpoints();
  }

  private long followLog(
      long restoreId, CatalogDirectory directory, long snapshotIndex, BooleanSupplier isCancelled)
      throws IOException {
    StandbyCatalog current = findStandby(restoreId, /* minIndex= */ 0);
    if (current == null) {
      return 0;
    }
    Optional<IOException> failure =
        current.followLog(fileStore, directory, snapshotIndex, isCancelled);
    long index = current.getIndex();
    // A catalog that is behind the snapshot is replaced by it.
    if (failure.isPresent() && index >= snapshotIndex) {
      throw new IncompleteFollowException(index, failure.get());
    }
    return index;
  }

  /**
   * Discards a catalog below {@code minIndex}, which frees it before the next one is built, and one
   * whose records the file store may have lost.
   */
  private synchronized @Nullable StandbyCatalog findStandby(long restoreId, long minIndex) {
    if (standby != null && (standbyRestoreId != restoreId || standby.getIndex() < minIndex)) {
      standby = null;
    }
    return standby;
  }

  private Catalog loadSnapshot(CatalogDirectory directory, long index) throws IOException {
    if (index == 0) {
      return new Catalog(CatalogSnapshot.EMPTY);
    }
    CatalogSnapshot snapshot =
        SnapshotFile.readSnapshot(fileStore::openFile, directory.getSnapshotFile(index));
    environment.reachProbe("catalog.snapshot-loaded");
    return new Catalog(snapshot);
  }
}
