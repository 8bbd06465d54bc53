package io.froe.hdfs.datanode;

import java.io.IOException;
import java.util.OptionalLong;
import org.apache.hadoop.hdfs.ExtendedBlockId;

/**
 * Decides whether a finished fsync of one replica may be acknowledged.
 *
 * <p>Invariant: no acknowledged sync exceeds the length that {@link #findNotedLength} returns after
 * {@link #rejectSyncs}. Thread-safe; the lock is never held during I/O.
 */
final class SyncGate {
  private final ExtendedBlockId blockId;
  private final SyncedLengths syncedLengths;
  private volatile boolean rejectsSyncs;
  private volatile OptionalLong notedLength = OptionalLong.empty();

  SyncGate(ExtendedBlockId blockId, SyncedLengths syncedLengths) {
    this.blockId = blockId;
    this.syncedLengths = syncedLengths;
  }

  /** Notes that {@code length} bytes are durable, or throws if they must not be acknowledged. */
  void commitSync(long length) throws IOException {
    checkAcceptsSyncs();
    syncedLengths.storeLength(blockId, length);
    synchronized (this) {
      checkAcceptsSyncs();
      notedLength = OptionalLong.of(length);
    }
  }

  synchronized void rejectSyncs() {
    rejectsSyncs = true;
  }

  /** Returns the length of the last sync that this process has committed. */
  OptionalLong findNotedLength() {
    return notedLength;
  }

  private void checkAcceptsSyncs() throws IOException {
    if (rejectsSyncs) {
      throw new FencedReplicaException(blockId);
    }
  }
}
