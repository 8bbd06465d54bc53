package io.froe.coordinator.durability;

import io.froe.coordinator.store.CatalogLog;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReplicaCount;
import java.io.IOException;
import java.util.List;

/** One count of the replicas of one kind of file. It is created on the event loop. */
interface FileScan {
  /** Blocks, off the event loop. */
  void countReplicas(FileStore fileStore) throws IOException;

  /** Returns the files with too few replicas that are still needed. Runs on the event loop. */
  List<ReplicaCount> findDeficits(CatalogLog log);
}
