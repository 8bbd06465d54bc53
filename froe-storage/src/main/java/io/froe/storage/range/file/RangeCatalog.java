package io.froe.storage.range.file;

import io.froe.protocol.CommitRequest;
import io.froe.protocol.FileId;
import java.io.IOException;
import java.util.List;

/** The catalog, as the ranges of one server see it. Thread-safe. */
public interface RangeCatalog {
  /** Starts an attempt to write a data file. Never blocks. */
  FileAttempt allocateFile();

  /**
   * Sets the request's incarnation and commits it. Blocks, and asks again until the outcome is
   * known.
   *
   * @return whether the catalog accepted the change
   * @throws IOException only if the server is fenced or halting
   */
  boolean commit(CommitRequest request) throws IOException;

  /** Reports that this server has no reader of these compaction inputs. Never blocks. */
  void releaseFiles(List<FileId> files);
}
