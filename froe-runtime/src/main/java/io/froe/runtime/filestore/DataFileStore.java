package io.froe.runtime.filestore;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Stores files that are written once, and read only after their close. */
public interface DataFileStore extends FileNamespace {
  /** Creates a file of any length that is synced by its close. The parent must exist. */
  WritableFile createDataFile(String path) throws IOException;

  /**
   * Like {@link #openSelfCheckedFile} for many files, with few calls to the NameNode. It may omit
   * any file, whose own open then succeeds or reports why.
   */
  default Map<String, ReadableFile> openDataFiles(List<String> paths) throws IOException {
    return Map.of();
  }

  /** Makes reads try the replicas in {@code rack} last, for a few seconds. Never blocks. */
  default void avoidRackForReads(String rack) {}

  /** Like {@link #createDataFile}, but needs little free space, because deletions wait for it. */
  default WritableFile createCatalogFile(String path) throws IOException {
    return createDataFile(path);
  }
}
