package io.froe.testing.history;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a workload.
 *
 * @param slotCount the number of rows that are written at any time; at most a million
 * @param rangeCount the initial ranges, each of which gets one availability probe
 * @param maxBatchRows the largest MutateRows request
 * @param maxPaddingBytes the largest random suffix of a value
 * @param requestTimeout of the load; the probes retry without a limit
 * @param usesIdempotencyField some writes carry the API's token, and are resent to other servers
 * @param hasWideRows keys have hundreds of bytes, and most writes are many small cells, so edits
 *     expand several times when they are decoded
 */
public record WorkloadOptions(
    String tableName,
    long seed,
    int slotCount,
    int rangeCount,
    double requestsPerSecond,
    int maxBatchRows,
    int maxPaddingBytes,
    Duration requestTimeout,
    Duration probeInterval,
    boolean usesIdempotencyField,
    boolean hasWideRows) {

  /** Returns the key at which the rows of a slot start. */
  public static String formatSlotKey(int slotIndex) {
    return String.format("%06d", slotIndex);
  }

  public List<String> getSplitKeys() {
    return IntStream.range(1, rangeCount)
        .mapToObj(rangeIndex -> formatSlotKey(getFirstSlot(rangeIndex)))
        .toList();
  }

  int getFirstSlot(int rangeIndex) {
    return (int) ((long) slotCount * rangeIndex / rangeCount);
  }
}
