package io.froe.storage.row;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.Sequence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which versions of one column survived its time range deletes and GC rule changes.
 *
 * <p>Garbage collection is defined as immediate. Between two such events a version's rank and age
 * only grow, so evaluating the rule just before each event, and at the read, gives the same result
 * as evaluating it all the time. Each event counts the versions that were alive at its moment; the
 * caller presents timestamps in descending order, so that count is the next version's rank.
 *
 * <p>Not thread-safe. All events are added before the first {@link #findLastRemoval}.
 */
final class ColumnHistory {
  private final List<Event> events = new ArrayList<>();
  private boolean dependsOnRank;
  private boolean isSorted;

  /** Used if no rank matters: the events that start to remove at or above the last timestamp. */
  private @Nullable PriorityQueue<Event> reachedEvents;

  private int nextEventIndex;

  /** Applies {@code policy}, and then deletes {@code [startMicros, endMicros)}. */
  private static final class Event {
    final Sequence sequence;
    final GcPolicy policy;
    final long timeMicros;
    final long startMicros;
    final long endMicros;
    int aliveCount;

    Event(Sequence sequence, GcPolicy policy, long timeMicros, long startMicros, long endMicros) {
      this.sequence = sequence;
      this.policy = policy;
      this.timeMicros = timeMicros;
      this.startMicros = startMicros;
      this.endMicros = endMicros;
    }

    boolean deletes(long timestamp) {
      return timestamp >= startMicros && isBelow(timestamp, endMicros);
    }
  }

  /** Compares with an exclusive bound, of which {@code Long.MAX_VALUE} is above every timestamp. */
  static boolean isBelow(long timestamp, long bound) {
    return timestamp < bound || bound == Long.MAX_VALUE;
  }

  /** Adds a time range tombstone, with the policy that was in force at its sequence. */
  void addDelete(Entry tombstone, GcPolicy policy) {
    dependsOnRank |= policy.dependsOnRank();
    events.add(
        new Event(
            tombstone.getSequence(),
            policy,
            tombstone.getAppliedAtMicros(),
            tombstone.getDeletedStartMicros(),
            tombstone.getTimestamp()));
  }

  /** Adds a rule change, which removes for good what the previous rule had collected. */
  void addPolicyChange(Sequence sequence, Family.PolicyChange change) {
    GcPolicy policy = change.previousPolicy();
    dependsOnRank |= policy.dependsOnRank();
    long cutoffMicros = policy.getCutoffMicros(0, change.timeMicros());
    events.add(new Event(sequence, policy, change.timeMicros(), Long.MIN_VALUE, cutoffMicros));
  }

  /** Returns whether {@link #findLastRemoval} must see every timestamp, with all its writes. */
  boolean dependsOnRank() {
    return dependsOnRank;
  }

  /**
   * Returns a sequence such that exactly the writes after it survive.
   *
   * @param timestamp lower than in every earlier call
   * @param writes the writes of {@code timestamp}, newest first; read only if the rank matters
   */
  Sequence findLastRemoval(long timestamp, List<Entry> writes) {
    if (!isSorted) {
      isSorted = true;
      events.sort(
          dependsOnRank
              ? Comparator.<Event, Sequence>comparing(event -> event.sequence)
              : Comparator.<Event>comparingLong(event -> event.endMicros).reversed());
    }
    return dependsOnRank ? replayEvents(timestamp, writes) : findLastCoveringEvent(timestamp);
  }

  private Sequence replayEvents(long timestamp, List<Entry> writes) {
    Sequence lastRemoval = Sequence.MIN;
    int start = findFirstEventAfter(writes.get(writes.size() - 1));
    for (int writeIndex = writes.size() - 1; writeIndex >= 0; writeIndex--) {
      int end = writeIndex == 0 ? events.size() : findFirstEventAfter(writes.get(writeIndex - 1));
      for (int i = start; i < end; i++) {
        Event event = events.get(i);
        boolean isCollected =
            isBelow(timestamp, event.policy.getCutoffMicros(event.aliveCount, event.timeMicros));
        if (!isCollected) {
          event.aliveCount++;
        }
        if (isCollected || event.deletes(timestamp)) {
          lastRemoval = event.sequence;
          break;
        }
      }
      start = end;
    }
    return lastRemoval;
  }

  private int findFirstEventAfter(Entry write) {
    int low = 0;
    int high = events.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (write.isAfter(events.get(middle).sequence)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Sweeps down the timestamps, so that a column used as a queue costs O(n log n). */
  private Sequence findLastCoveringEvent(long timestamp) {
    if (reachedEvents == null) {
      reachedEvents = new PriorityQueue<>((left, right) -> right.sequence.compareTo(left.sequence));
    }
    while (nextEventIndex < events.size()
        && isBelow(timestamp, events.get(nextEventIndex).endMicros)) {
      reachedEvents.add(events.get(nextEventIndex++));
    }
    while (!reachedEvents.isEmpty() && !reachedEvents.element().deletes(timestamp)) {
      reachedEvents.remove();
    }
    return reachedEvents.isEmpty() ? Sequence.MIN : reachedEvents.element().sequence;
  }
}
