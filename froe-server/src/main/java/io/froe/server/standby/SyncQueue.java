package io.froe.server.standby;

import io.froe.log.write.AcknowledgedSync;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.storage.edit.EditReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The acknowledged syncs that await partitioning. It drops them rather than grow. Thread-safe. */
final class SyncQueue {
  private final MemoryBudget budget;
  private final long roundBytes;
  private final long maxRecordBytes;
  private final Deque<AcknowledgedSync> syncs = new ArrayDeque<>();
  private long byteCount;
  private boolean hasGap;
  private Set<Long> skippedEpochs = new HashSet<>();

  /**
   * Consecutive syncs.
   *
   * @param followsGap whether records of any epoch were dropped since the previous round
   * @param skippedEpochs the epochs of which a record was too large to be kept
   */
  record Round(List<AcknowledgedSync> syncs, boolean followsGap, Set<Long> skippedEpochs) {
    boolean lacksRecords(long epoch) {
      return followsGap || skippedEpochs.contains(epoch);
    }
  }

  /** {@code maxRecordBytes} is at least the size of a batch, so a larger batch is one record. */
  SyncQueue(MemoryBudget budget, long roundBytes, long maxRecordBytes) {
    this.maxRecordBytes = maxRecordBytes;
    this.budget = budget;
    this.roundBytes = roundBytes;
  }

  synchronized void addSync(AcknowledgedSync acknowledged) {
    AcknowledgedSync sync = removeLargeRecords(acknowledged);
    if (budget.tryReserveBytes(sync.getByteCount())) {
      syncs.add(sync);
      byteCount += sync.getByteCount();
    } else {
      budget.releaseBytes(byteCount);
      syncs.clear();
      syncs.add(new AcknowledgedSync(List.of(), sync.endOffset(), sync.endPosition()));
      byteCount = 0;
      hasGap = true;
    }
  }

  synchronized boolean hasFullRound() {
    return byteCount >= roundBytes;
  }

  synchronized Round takeRound() {
    List<AcknowledgedSync> taken = new ArrayList<>();
    for (long remainingBytes = byteCount - roundBytes;
        !syncs.isEmpty() && byteCount > remainingBytes; ) {
      byteCount -= syncs.getFirst().getByteCount();
      budget.releaseBytes(syncs.getFirst().getByteCount());
      taken.add(syncs.removeFirst());
    }
    Round round = new Round(taken, hasGap, skippedEpochs);
    skippedEpochs = new HashSet<>();
    hasGap = false;
    return round;
  }

  private AcknowledgedSync removeLargeRecords(AcknowledgedSync sync) {
    List<byte[]> batches = new ArrayList<>();
    for (byte[] batch : sync.batches()) {
      if (batch.length <= maxRecordBytes) {
        batches.add(batch);
      } else {
        skippedEpochs.add(EditReader.getEpoch(batch, Integer.BYTES));
      }
    }
    return new AcknowledgedSync(batches, sync.endOffset(), sync.endPosition());
  }
}
