package io.froe.runtime.filestore;

import java.io.IOException;
import java.util.Set;

/** A new file. One task writes it at a time, and every method except the queries may block. */
public interface WritableFile {
  void write(byte[] bytes, int offset, int length) throws IOException;

  /** Returns only after all written bytes are fsynced on three replicas. */
  void sync() throws IOException;

  /** Syncs as {@link #sync} does, then closes the file. */
  void close() throws IOException;

  /** Releases the resources of a failed or abandoned file, whose content is then undefined. */
  void abort();

  /** Returns the storage nodes of the last known pipeline. */
  Set<String> getPipelineNodes();

  /**
   * Returns whether a node of the pipeline has stopped answering or syncing since the file's
   * creation. A caller polls this during a slow sync, because each call only starts the probes that
   * a later one evaluates. Thread-safe.
   */
  default boolean hasUnresponsiveNode() {
    return false;
  }
}
