package io.froe.storage.row;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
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
 * <p>Not thread-safe. All events are added before the first query. Each event and each write costs
 * logarithmic time.
 */
final class ColumnHistory {
  private static final int STEPS_PER_TREE_UPDATE = 2;

  /** An event, its sequence, and its slots in a list and a queue. */
  private static final int EVENT_BYTES = 112;

  /** Also its nodes in the tree, and the sequence of the one write that can follow it. */
  private static final int RANKED_EVENT_BYTES = 208;

  private final ReadBudget budget;
  private final List<Event> events = new ArrayList<>();
  private boolean dependsOnRank;
  private long heldBytes;

  /** Used if a rank matters: how many more versions each event lets survive, in sequence order. */
  private @Nullable MinimumTree remainingCounts;

  /** Used if a rank matters: the events by the timestamp below which their limit changes. */
  private final PriorityQueue<Event> limitChanges =
      new PriorityQueue<>(
          1, (left, right) -> Long.compare(right.limitStartMicros, left.limitStartMicros));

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
    int index;

    /** The number of versions that survive the event, for timestamps from the start on. */
    int versionLimit;

    long limitStartMicros = Long.MAX_VALUE;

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

    void updateLimit(long timestamp) {
      if (deletes(timestamp)) {
        versionLimit = 0;
        limitStartMicros = startMicros;
        return;
      }
      versionLimit = policy.getVersionLimit(timestamp, timeMicros);
      limitStartMicros =
          Math.max(
              isBelow(timestamp, endMicros) ? Long.MIN_VALUE : endMicros,
              versionLimit == 0
                  ? Long.MIN_VALUE
                  : policy.getCutoffMicros(versionLimit - 1, timeMicros));
    }
  }

  ColumnHistory(ReadBudget budget) {
    this.budget = budget;
  }

  /** Compares with an exclusive bound, of which {@code Long.MAX_VALUE} is above every timestamp. */
  static boolean isBelow(long timestamp, long bound) {
    return timestamp < bound || bound == Long.MAX_VALUE;
  }

  /**
   * Adds a time range tombstone, with the policy that was in force at its sequence until {@code
   * policyEndMicros}.
   */
  void addDelete(Entry tombstone, GcPolicy policy, long policyEndMicros) throws IOException {
    if (tombstone.getValue().size() != 2 * Long.BYTES) {
      throw new IOException("entry=(" + tombstone + ") lacks the start or the time of its delete");
    }
    dependsOnRank |= policy.dependsOnRank();
    int eventBytes = dependsOnRank ? RANKED_EVENT_BYTES : EVENT_BYTES;
    heldBytes += eventBytes;
    budget.holdCursorBytes(eventBytes);
    long timeMicros = Math.min(tombstone.getAppliedAtMicros(), policyEndMicros);
    if (dependsOnRank) {
      budget.recordDeleteTime(timeMicros);
    }
    events.add(
        new Event(
            tombstone.getSequence(),
            policy,
            timeMicros,
            tombstone.getDeletedStartMicros(),
            tombstone.getTimestamp()));
  }

  /** Adds a rule change, which permanently removes what the previous rule had collected. */
  void addPolicyChange(Sequence sequence, Family.PolicyChange change) {
    GcPolicy policy = change.previousPolicy();
    dependsOnRank |= policy.dependsOnRank();
    long cutoffMicros = policy.getCutoffMicros(0, change.timeMicros());
    events.add(new Event(sequence, policy, change.timeMicros(), Long.MIN_VALUE, cutoffMicros));
  }

  /** Call it once, when the history is no longer referenced. */
  void releaseMemory() {
    budget.releaseCursorBytes(heldBytes);
  }

  /** Returns whether {@link #countSurvivingWrites} must see every timestamp. */
  boolean dependsOnRank() {
    return dependsOnRank;
  }

  /** Returns the sequence of the last event before {@code write}. Only if a rank matters. */
  Sequence findEventBefore(Sequence write) {
    getRemainingCounts();
    int index = findFirstEventAfter(write);
    return index == 0 ? Sequence.MIN : events.get(index - 1).sequence;
  }

  /**
   * Returns how many of {@code writes} follow the last removal. Only if a rank matters.
   *
   * @param timestamp lower than in every earlier call
   * @param writes the writes of {@code timestamp}, newest first
   */
  int countSurvivingWrites(long timestamp, List<Sequence> writes) throws IOException {
    MinimumTree counts = getRemainingCounts();
    updateLimits(counts, timestamp);
    int survivorCount = writes.size();
    int end = events.size();
    for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
      budget.consumeSteps(STEPS_PER_TREE_UPDATE);
      int start = findFirstEventAfter(writes.get(writeIndex));
      int removalIndex = counts.findFirstNonPositive(start, end);
      // The removing event counts the version too. If its rule removed it, it removes all older
      // ones.
      counts.addToInterval(start, Math.min(removalIndex + 1, end), -1);
      if (removalIndex < end) {
        survivorCount = Math.min(survivorCount, writeIndex);
      }
      end = start;
    }
    return survivorCount;
  }

  private MinimumTree getRemainingCounts() {
    if (remainingCounts == null) {
      events.sort(Comparator.comparing(event -> event.sequence));
      for (int index = 0; index < events.size(); index++) {
        events.get(index).index = index;
      }
      limitChanges.addAll(events);
      remainingCounts = new MinimumTree(events.size());
    }
    return remainingCounts;
  }

  private void updateLimits(MinimumTree counts, long timestamp) throws IOException {
    List<Event> changedEvents = new ArrayList<>();
    while (!limitChanges.isEmpty() && isBelow(timestamp, limitChanges.element().limitStartMicros)) {
      budget.consumeSteps(STEPS_PER_TREE_UPDATE);
      Event event = limitChanges.remove();
      long previousLimit = event.versionLimit;
      event.updateLimit(timestamp);
      counts.addToInterval(event.index, event.index + 1, event.versionLimit - previousLimit);
      changedEvents.add(event);
    }
    limitChanges.addAll(changedEvents);
  }

  private int findFirstEventAfter(Sequence write) {
    int low = 0;
    int high = events.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (write.compareTo(events.get(middle).sequence) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns a sequence such that exactly the writes after it survive. Only if no rank matters.
   *
   * @param timestamp lower than in every earlier call
   */
  Sequence findLastCoveringEvent(long timestamp) {
    if (reachedEvents == null) {
      events.sort((left, right) -> Long.compare(right.endMicros, left.endMicros));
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
