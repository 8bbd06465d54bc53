package io.froe.coordinator.isolation;

import com.google.common.primitives.Ints;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.protocol.RangeWork;
import io.froe.protocol.WorkAttempt;
import io.froe.protocol.WorkFailure;
import io.froe.protocol.WorkFailure.Isolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides what the death of an owner means for the work of one range. Pure functions.
 *
 * <p>Work that has thrown the fatal error of two owners is isolated at once. Any other death may be
 * unrelated, so it takes more of them, and the most where a wrong isolation closes the range.
 */
final class IsolationPolicy {
  private static final int MAX_ERROR_COUNT = 2;

  /** The successive deaths from which work is isolated for a time, and until it is released. */
  private record Thresholds(int temporaryCount, int finalCount) {}

  private static final Thresholds AWAITED_WORK = new Thresholds(3, 5);
  private static final Thresholds OPTIONAL_WORK = new Thresholds(2, 3);

  /** Mandatory work that has taken longer is waiting for the file store, and is no suspect. */
  private static final long MAX_MANDATORY_WORK_MILLIS = 60_000;

  private static final long MIN_RANGE_DELAY_MILLIS = 2_000;
  private static final long MAX_RANGE_DELAY_MILLIS = 25_000;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMinutes(5);
  private static final int MAX_RETRY_DOUBLING_COUNT = 8;
  static final Duration REQUEST_DELAY = Duration.ofSeconds(30);
  private static final Duration MAINTENANCE_DELAY = Duration.ofMinutes(10);

  private IsolationPolicy() {}

  /** Returns the failures of a range whose owner has died during {@code attempts}. */
  static List<WorkFailure> recordDeath(List<WorkFailure> failures, List<WorkAttempt> attempts) {
    Map<RangeWork, String> errorsByWork = new LinkedHashMap<>();
    for (WorkAttempt attempt : attempts) {
      if (!attempt.getError().isEmpty()) {
        errorsByWork.put(attempt.getWork(), attempt.getError());
      } else if (!WorkFailures.isMandatory(attempt.getWork())
          || attempt.getElapsedMillis() <= MAX_MANDATORY_WORK_MILLIS) {
        errorsByWork.putIfAbsent(attempt.getWork(), "");
      }
    }
    List<WorkFailure> updatedFailures = new ArrayList<>();
    for (WorkFailure failure : failures) {
      String error = errorsByWork.remove(failure.getWork());
      if (error != null) {
        updatedFailures.add(addDeath(failure.toBuilder(), error));
      } else if (WorkFailures.isIsolated(failure) || failure.getErrorCount() > 0) {
        updatedFailures.add(failure);
      }
    }
    errorsByWork.forEach(
        (work, error) ->
            updatedFailures.add(addDeath(WorkFailure.newBuilder().setWork(work), error)));
    return updatedFailures;
  }

  /**
   * Returns the duration of a temporary isolation. That of a range is random, so that ranges that
   * have shared the earlier deaths do not share the next.
   */
  static Duration chooseDuration(RangeWork work, long randomValue) {
    if (isAwaited(work)) {
      return Duration.ofMillis(
          MIN_RANGE_DELAY_MILLIS
              + Math.floorMod(randomValue, MAX_RANGE_DELAY_MILLIS - MIN_RANGE_DELAY_MILLIS));
    }
    return work.getKind() == RangeWork.Kind.REQUEST ? REQUEST_DELAY : MAINTENANCE_DELAY;
  }

  /**
   * Returns the delay after which work that awaits its release is tried once more. There is none if
   * the work is known to be the cause of the deaths.
   */
  static Optional<Duration> findRetryDelay(WorkFailure failure) {
    if (failure.getIsolation() != Isolation.UNTIL_RELEASED
        || failure.getErrorCount() >= MAX_ERROR_COUNT) {
      return Optional.empty();
    }
    int retryCount = failure.getDeathCount() - getThresholds(failure.getWork()).finalCount;
    return Optional.of(
        (isAwaited(failure.getWork()) ? FIRST_RETRY_DELAY : MAINTENANCE_DELAY.multipliedBy(2))
            .multipliedBy(1L << Ints.constrainToRange(retryCount, 0, MAX_RETRY_DOUBLING_COUNT)));
  }

  /** Returns whether the range's requests, or the readers of its changes, wait for {@code work}. */
  private static boolean isAwaited(RangeWork work) {
    return WorkFailures.isMandatory(work) || work.getKind() == RangeWork.Kind.DROP_EXPANSION;
  }

  private static Thresholds getThresholds(RangeWork work) {
    return isAwaited(work) ? AWAITED_WORK : OPTIONAL_WORK;
  }

  private static WorkFailure addDeath(WorkFailure.Builder failure, String error) {
    failure.setDeathCount(failure.getDeathCount() + 1);
    if (!error.isEmpty()) {
      failure.setErrorCount(failure.getErrorCount() + 1).setLastError(error);
    }
    Thresholds thresholds = getThresholds(failure.getWork());
    if (failure.getErrorCount() >= MAX_ERROR_COUNT
        || failure.getDeathCount() >= thresholds.finalCount) {
      failure.setIsolation(Isolation.UNTIL_RELEASED);
    } else if (failure.getDeathCount() >= thresholds.temporaryCount) {
      failure.setIsolation(Isolation.TEMPORARY);
    }
    return failure.build();
  }
}
