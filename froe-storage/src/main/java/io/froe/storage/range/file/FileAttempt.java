package io.froe.storage.range.file;

import io.froe.protocol.FileId;
import io.froe.runtime.filestore.StorePaths;

/**
 * A file number that is in flight. Once it is closed, the catalog may abort the attempt and delete
 * the file, unless a commit that names the file was accepted.
 */
public interface FileAttempt extends AutoCloseable {
  FileId getFileId();

  default String getPath() {
    return StorePaths.getDataFile(getFileId().getIncarnation(), getFileId().getNumber());
  }

  @Override
  void close();
}
