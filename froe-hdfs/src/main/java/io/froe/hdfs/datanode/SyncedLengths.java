package io.froe.hdfs.datanode;

import io.froe.hdfs.extension.VolatileNotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.apache.hadoop.hdfs.ExtendedBlockId;

/**
 * The length that each open replica had at its last sync, kept off the DataNode's disks. It is
 * stored before the sync is acknowledged. Invariant: a length is current or absent. Thread-safe.
 */
final class SyncedLengths {
  private final VolatileNotes notes;

  SyncedLengths(Path parentDirectory, String dataNodeUuid) throws IOException {
    notes = new VolatileNotes(parentDirectory, dataNodeUuid);
  }

  /** Stores {@code length}, or else removes the earlier one. Throws only if it can do neither. */
  void storeLength(ExtendedBlockId blockId, long length) throws IOException {
    notes.storeLength(getFileName(blockId), length);
  }

  OptionalLong findLength(ExtendedBlockId blockId) throws IOException {
    return notes.findLength(getFileName(blockId));
  }

  void deleteLength(ExtendedBlockId blockId) throws IOException {
    notes.deleteNote(getFileName(blockId));
  }

  static String getFileName(ExtendedBlockId blockId) {
    return blockId.getBlockPoolId() + "_" + blockId.getBlockId();
  }
}
