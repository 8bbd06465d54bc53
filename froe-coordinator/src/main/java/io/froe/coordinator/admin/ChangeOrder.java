package io.froe.coordinator.admin;

import io.froe.transport.Refusals;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Starts the changes of one table, backup or server in the order in which their calls arrived. A
 * delayed change therefore never follows its own repetition. Thread-safe.
 */
final class ChangeOrder {
  private static final int BUCKET_COUNT = 1 << 12;

  /** Names that share a bucket only cause needless repetitions. */
  private final AtomicLongArray lastArrivalNumbers = new AtomicLongArray(BUCKET_COUNT);

  /** Throws a status exception if a change of {@code name} that arrived later has started. */
  void startChange(String name, long arrivalNumber) {
    // The last part of a name can stand for the whole.
    int index = Math.floorMod(name.substring(name.lastIndexOf('/') + 1).hashCode(), BUCKET_COUNT);
    if (lastArrivalNumbers.accumulateAndGet(index, arrivalNumber, Math::max) != arrivalNumber) {
      throw Refusals.createOutOfOrder();
    }
  }
}
