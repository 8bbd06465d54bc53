package io.froe.server.api.direct;

import io.froe.client.routing.RoutingTable;
import io.froe.protocol.AttemptValidity;
import io.froe.runtime.Environment;
import io.froe.storage.range.state.CommitCondition;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Checks the {@link AttemptValidity} of one request. Not thread-safe. */
final class AttemptCondition implements CommitCondition {
  private final Environment environment;
  private final RoutingTable routingTable;
  private final AttemptValidity validity;
  private final BooleanSupplier isCancelled;

  /** A client of an earlier release sends no validity. */
  private final boolean isUnlimited;

  private int entryIndex;

  AttemptCondition(
      Environment environment,
      RoutingTable routingTable,
      AttemptValidity validity,
      BooleanSupplier isCancelled) {
    this.environment = environment;
    this.routingTable = routingTable;
    this.validity = validity;
    this.isCancelled = isCancelled;
    isUnlimited = validity.getOwner() == 0;
  }

  /** Selects the entry of a batch to which {@link #allowsCommit} refers. */
  void selectEntry(int index) {
    entryIndex = index;
  }

  /** Returns the condition of the selected entry, for use on another thread. */
  AttemptCondition copyCondition() {
    AttemptCondition copy = new AttemptCondition(environment, routingTable, validity, isCancelled);
    copy.selectEntry(entryIndex);
    return copy;
  }

  /** Returns whether the execution of a request to one range may begin. */
  boolean allowsStart() {
    return isUnlimited || isValidFor(validity.getArrivalTimeoutMillis());
  }

  @Override
  public boolean allowsCommit() {
    return !isCancelled.getAsBoolean()
        && (isUnlimited
            || (entryIndex < validity.getTimeoutsMillisCount()
                && isValidFor(validity.getTimeoutsMillis(entryIndex))));
  }

  @Override
  public boolean wasAwaitedAt(long nanos) {
    return isUnlimited || validity.getStartNanos() - nanos >= 0;
  }

  private boolean isValidFor(int timeoutMillis) {
    return (validity.getForwarder() == 0
            || routingTable.findServer(validity.getForwarder()) != null)
        && environment.getMonotonicNanos() - validity.getStartNanos()
            < TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
