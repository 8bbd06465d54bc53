package io.froe.runtime.filestore;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * An entry of {@link LogStore#listLogFiles}. For a segment, no method calls the NameNode. It keeps
 * the addresses of the listing, and a copy may have replaced the segment since, so a caller repeats
 * a failed read through the store. Thread-safe.
 */
public interface ListedFile {
  FileEntry getEntry();

  /** Returns false for a directory. */
  boolean isClosed();

  /** Returns the argument of {@link LogStore#openLocatedPrefix}; empty for an HDFS file. */
  Optional<byte[]> encodeLocator();

  /** See {@link FileNamespace#openFile}. */
  ReadableFile openFile() throws IOException;

  /** See {@link LogStore#listLogReplicas}; empty if no sync had returned before the listing. */
  List<LogReplica> listReplicas() throws IOException;

  /** See {@link LogStore#getReplicaHosts}. */
  List<String> getReplicaHosts() throws IOException;
}
