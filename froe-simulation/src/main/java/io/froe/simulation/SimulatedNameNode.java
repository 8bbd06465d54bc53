package io.froe.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Collections;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The time that the NameNode of a {@link SimulatedHdfs} takes for each call of the HDFS client.
 * Calls wait for a handler in order of arrival. An edit then waits for the next sync of the edit
 * log, without its handler. Confined to the simulation.
 */
public final class SimulatedNameNode {
  /**
   * The NameNode serves at most {@code handlerCount / handlerTime} calls.
   *
   * @param responseDelay is added to each call, and occupies no handler
   */
  public record Costs(
      int handlerCount, Duration handlerTime, Duration editSyncTime, Duration responseDelay) {
    /** 8,000 calls a second, and the edit syncs of JournalNodes on other machines. */
    public static final Costs TYPICAL =
        new Costs(16, Duration.ofMillis(2), Duration.ofMillis(8), Duration.ZERO);

    public Costs {
      checkArgument(handlerCount > 0, "handlerCount=%s must be positive", handlerCount);
    }

    public Costs withResponseDelay(Duration delay) {
      return new Costs(handlerCount, handlerTime, editSyncTime, delay);
    }
  }

  private final Simulation simulation;
  private final PriorityQueue<Long> handlerIdleNanos = new PriorityQueue<>();
  private @Nullable Costs costs;
  private long lastSyncStartNanos;
  private long lastSyncEndNanos;
  private long callCount;

  SimulatedNameNode(Simulation simulation) {
    this.simulation = simulation;
  }

  /**
   * With costs, a file operation makes as many successive calls as the HDFS client does. Without,
   * which is the default, it takes one round trip of the network.
   */
  public void setCosts(@Nullable Costs newCosts) {
    simulation.writeTrace(() -> "NameNode costs=" + newCosts);
    costs = newCosts;
    if (newCosts != null && newCosts.handlerCount != handlerIdleNanos.size()) {
      handlerIdleNanos.clear();
      handlerIdleNanos.addAll(Collections.nCopies(newCosts.handlerCount, 0L));
    }
  }

  /** Returns the number of calls that have arrived while there were costs. */
  public long getCallCount() {
    return callCount;
  }

  boolean hasCosts() {
    return costs != null;
  }

  /** Queues a call that arrives now, and returns the nanoseconds until its response leaves. */
  long enqueueCall(boolean isEdit) {
    if (costs == null) {
      return 0;
    }
    callCount++;
    long nowNanos = simulation.getNowNanos();
    long endNanos = Math.max(nowNanos, handlerIdleNanos.remove()) + costs.handlerTime.toNanos();
    handlerIdleNanos.add(endNanos);
    if (isEdit) {
      if (endNanos > lastSyncStartNanos) {
        lastSyncStartNanos = Math.max(endNanos, lastSyncEndNanos);
        lastSyncEndNanos = lastSyncStartNanos + costs.editSyncTime.toNanos();
      }
      endNanos = lastSyncEndNanos;
    }
    return endNanos - nowNanos + costs.responseDelay.toNanos();
  }
}
