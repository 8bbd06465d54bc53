package io.froe.runtime.filestore;

import java.io.IOException;

/** Stores files that are written once, and read only after their close. */
public interface DataFileStore extends FileNamespace {
  /** Creates a file of any length that is synced by its close. The parent must exist. */
  WritableFile createDataFile(String path) throws IOException;

  /** Makes reads try the replicas in {@code rack} last, for a few seconds. Never blocks. */
  default void avoidRackForReads(String rack) {}

  /** Like {@link #createDataFile}, but needs little free space, because deletions wait for it. */
  default WritableFile createCatalogFile(String path) throws IOException {
    return createDataFile(path);
  }
}
