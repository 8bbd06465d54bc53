package io.froe.coordinator.catalog;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeWork;
import io.froe.protocol.WorkFailure;
import java.util.stream.Collectors;

/** Queries on the work failures of a range. */
public final class WorkFailures {
  private WorkFailures() {}

  /** Returns whether every owner of a recovering range must do {@code work}. */
  public static boolean isMandatory(RangeWork work) {
    return switch (work.getKind()) {
      case OPEN, REPLAY, FLUSH -> true;
      default -> false;
    };
  }

  public static boolean isIsolated(WorkFailure failure) {
    return failure.getIsolation() != WorkFailure.Isolation.NONE;
  }

  /** Returns whether {@code range} must stay unassigned. */
  public static boolean isRangeIsolated(RangeDescriptor range) {
    return range.getWorkFailuresCount() > 0
        && range.getWorkFailuresList().stream()
            .anyMatch(failure -> isIsolated(failure) && isMandatory(failure.getWork()));
  }

  /** Returns whether only an operator can end {@link #isRangeIsolated}. */
  static boolean isClosedUntilReleased(RangeDescriptor range) {
    return range.getWorkFailuresCount() > 0
        && range.getWorkFailuresList().stream()
            .anyMatch(
                failure ->
                    failure.getIsolation() == WorkFailure.Isolation.UNTIL_RELEASED
                        && isMandatory(failure.getWork()));
  }

  public static boolean needsRelease(RangeDescriptor range) {
    return range.getWorkFailuresList().stream()
        .anyMatch(failure -> failure.getIsolation() == WorkFailure.Isolation.UNTIL_RELEASED);
  }

  /** Returns the isolated work of {@code range} as text, which is empty if there is none. */
  public static String describeIsolation(RangeDescriptor range) {
    return range.getWorkFailuresList().stream()
        .filter(WorkFailures::isIsolated)
        .map(WorkFailures::describeFailure)
        .collect(Collectors.joining("; "));
  }

  public static String describeFailure(WorkFailure failure) {
    return String.format(
        "work=%s is isolated %s: deathCount=%d successive owners died while it ran%s",
        (failure.getWork().getKind() + " " + failure.getWork().getDetail()).strip(),
        failure.getIsolation() == WorkFailure.Isolation.TEMPORARY
            ? "temporarily"
            : "until `froe admin release`",
        failure.getDeathCount(),
        failure.getLastError().isEmpty() ? "" : ", with error=" + failure.getLastError());
  }
}
