package io.froe.server.write;

import io.froe.client.routing.RoutingTable;
import io.froe.protocol.AttemptValidity;
import io.froe.protocol.Deferral;
import io.froe.protocol.Rejection;
import io.froe.runtime.Environment;
import io.froe.storage.range.state.CommitCondition;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the {@link AttemptValidity} of one request. Not thread-safe. */
public final class AttemptCondition implements CommitCondition {
  private final Environment environment;
  private final RoutingTable routingTable;
  private final AttemptValidity validity;
  private final BooleanSupplier isCancelled;

  /** A client of an earlier release sends no validity. */
  private final boolean isUnlimited;

  private long arrivalNanos;
  private int entryIndex;
  private boolean isFirstAttempt;

  public AttemptCondition(
      Environment environment,
      RoutingTable routingTable,
      AttemptValidity validity,
      BooleanSupplier isCancelled) {
    this.environment = environment;
    this.routingTable = routingTable;
    this.validity = validity;
    this.isCancelled = isCancelled;
    isUnlimited = validity.getOwner() == 0;
    arrivalNanos = environment.getMonotonicNanos();
  }

  /** Selects the entry of a batch to which {@link #allowsCommit} refers. */
  void selectEntry(int index) {
    entryIndex = index;
  }

  /** Sets whether no earlier attempt had the token of the selected entry. */
  public void setFirstAttempt(boolean isFirst) {
    isFirstAttempt = isFirst;
  }

  /** Returns a separate condition for the selected entry, which also ends with {@code mustStop}. */
  public AttemptCondition copyCondition(BooleanSupplier mustStop) {
    AttemptCondition copy =
        new AttemptCondition(
            environment,
            routingTable,
            validity,
            () -> isCancelled.getAsBoolean() || mustStop.getAsBoolean());
    copy.arrivalNanos = arrivalNanos;
    copy.isFirstAttempt = isFirstAttempt;
    copy.selectEntry(entryIndex);
    return copy;
  }

  /** Returns whether the execution of a request to one range may begin. */
  public boolean allowsStart() {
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
  public OptionalLong findExpiryNanos() {
    return isUnlimited || entryIndex >= validity.getTimeoutsMillisCount()
        ? OptionalLong.empty()
        : OptionalLong.of(
            validity.getStartNanos()
                + TimeUnit.MILLISECONDS.toNanos(validity.getTimeoutsMillis(entryIndex)));
  }

  @Override
  public boolean wasAwaitedAt(long nanos) {
    if (!hasRemoteCaller()) {
      return true;
    }
    long ageNanos = TimeUnit.MICROSECONDS.toNanos(validity.getConfirmationAgesMicros(entryIndex));
    Deferral deferral = findDeferral();
    return validity.getStartNanos() - nanos >= ageNanos
        || (deferral != null && deferral.getRejectionNanos() - nanos >= 0);
  }

  @Override
  public boolean wasUnsentAt(long nanos) {
    return isFirstAttempt && !isUnlimited && validity.getStartNanos() - nanos > 0;
  }

  @Override
  public boolean hasRemoteCaller() {
    return entryIndex < validity.getConfirmationAgesMicrosCount()
        && validity.getConfirmationAgesMicros(entryIndex) != 0;
  }

  @Override
  public OptionalLong findArrivalNanos() {
    if (!validity.getReturnsDeferrals()) {
      return OptionalLong.empty();
    }
    Deferral deferral = findDeferral();
    // A time in the future would defer all writes of the row until then.
    return OptionalLong.of(
        deferral == null || deferral.getArrivalNanos() - arrivalNanos > 0
            ? arrivalNanos
            : deferral.getArrivalNanos());
  }

  @Override
  public OptionalLong findDeferralNanos() {
    Deferral deferral = findDeferral();
    return deferral == null ? OptionalLong.empty() : OptionalLong.of(deferral.getRejectionNanos());
  }

  /** Returns {@code rejection}, with its times if it is a deferral. */
  public Rejection addDeferralTimes(Rejection rejection) {
    if (!rejection.hasDeferral()) {
      return rejection;
    }
    return rejection.toBuilder()
        .setDeferral(
            Deferral.newBuilder()
                .setArrivalNanos(arrivalNanos)
                .setRejectionNanos(environment.getMonotonicNanos()))
        .build();
  }

  private @Nullable Deferral findDeferral() {
    return validity.getDeferralsCount() == 0 ? null : validity.getDeferralsMap().get(entryIndex);
  }

  private boolean isValidFor(int timeoutMillis) {
    return (validity.getForwarder() == 0
            || routingTable.findServer(validity.getForwarder()) != null)
        && environment.getMonotonicNanos() - validity.getStartNanos()
            < TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
