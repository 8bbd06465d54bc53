package io.froe.runtime.filestore;

/**
 * Logs and data files in one namespace, as the catalog needs: one rename moves its log and its
 * snapshots.
 */
public interface FileStore extends LogStore, DataFileStore {
  int REPLICA_COUNT = 3;
}
