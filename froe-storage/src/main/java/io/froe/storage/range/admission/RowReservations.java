package io.froe.storage.range.admission;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The deferred writes of one range for which later conflicting writes wait. All times are
 * monotonic. Not thread-safe.
 */
final class RowReservations {
  private static final long MIN_DURATION_NANOS = Duration.ofMillis(100).toNanos();

  /** The minimum from the second deferral on, when the write's resend time is known. */
  private static final long MIN_RENEWAL_NANOS = Duration.ofMillis(10).toNanos();

  /** One outage of a nearby caller must not make its next reservation long. */
  private static final long MAX_RENEWAL_NANOS = Duration.ofSeconds(4).toNanos();

  /** A deferred write can await an unanswered confirmation and a new one. The third is a margin. */
  private static final int CONFIRMATIONS_PER_RESERVATION = 3;

  private static final int MAX_RESERVATION_COUNT = 1024;

  /** A write with more timestamps reserves its whole row, which bounds memory and comparisons. */
  private static final int MAX_RESERVED_TIMESTAMPS = 16;

  /** Identifies a write across its attempts. */
  private record WriteKey(long arrivalNanos, WriteSet writeSet) {
    static WriteKey create(WriteSet writeSet, long arrivalNanos) {
      return new WriteKey(
          arrivalNanos,
          writeSet.putTimestamps().length() > MAX_RESERVED_TIMESTAMPS
              ? writeSet.toExclusive()
              : writeSet);
    }
  }

  private record Reservation(long startNanos, long expiryNanos) {
    boolean isValidAt(long nanos) {
      return nanos - expiryNanos < 0;
    }
  }

  /** The reservations of a row are in the order of their starts. */
  private final Map<Long, Map<WriteKey, Reservation>> reservationsByRow = new HashMap<>();

  private int reservationCount;
  private long lastSweepNanos;

  RowReservations(long nowNanos) {
    lastSweepNanos = nowNanos;
  }

  /** Returns whether a conflicting write was deferred before this one first arrived. */
  boolean isReservedAgainst(WriteSet writeSet, WriteAttempt attempt, long nowNanos) {
    if (reservationCount == 0) {
      return false;
    }
    removeExpired(nowNanos);
    if (writeSet.coversAllRows()) {
      return reservationsByRow.keySet().stream()
          .anyMatch(rowHash -> hasConflict(rowHash, writeSet, attempt, nowNanos));
    }
    return hasConflict(WriteSet.ALL_ROWS_HASH, writeSet, attempt, nowNanos)
        || hasConflict(writeSet.rowHash(), writeSet, attempt, nowNanos);
  }

  /** Reserves {@code writeSet} anew, unless the range has too many reservations. */
  void addReservation(WriteSet writeSet, WriteAttempt attempt, long nowNanos) {
    removeReservation(writeSet, attempt.arrivalNanos());
    removeExpired(nowNanos);
    if (reservationCount < MAX_RESERVATION_COUNT) {
      reservationsByRow
          .computeIfAbsent(writeSet.rowHash(), unused -> new LinkedHashMap<>(2))
          .put(
              WriteKey.create(writeSet, attempt.arrivalNanos()),
              new Reservation(nowNanos, nowNanos + computeDuration(attempt, nowNanos)));
      reservationCount++;
    }
  }

  /** Returns whether the write's own reservation has lasted since its caller's confirmation. */
  boolean isReservedFor(WriteSet writeSet, WriteAttempt attempt, long nowNanos) {
    Reservation reservation =
        reservationsByRow
            .getOrDefault(writeSet.rowHash(), Map.of())
            .get(WriteKey.create(writeSet, attempt.arrivalNanos()));
    return reservation != null
        && reservation.isValidAt(nowNanos)
        && attempt.wasAwaitedAt(reservation.startNanos);
  }

  void removeReservation(WriteSet writeSet, long arrivalNanos) {
    Map<WriteKey, Reservation> reservations =
        reservationCount == 0 ? null : reservationsByRow.get(writeSet.rowHash());
    if (reservations != null
        && reservations.remove(WriteKey.create(writeSet, arrivalNanos)) != null) {
      reservationCount--;
      if (reservations.isEmpty()) {
        reservationsByRow.remove(writeSet.rowHash());
      }
    }
  }

  /** Frees the reservations of writes that have not returned. */
  void removeExpired(long nowNanos) {
    if (nowNanos - lastSweepNanos < MIN_DURATION_NANOS) {
      return;
    }
    lastSweepNanos = nowNanos;
    reservationCount = 0;
    for (Map<WriteKey, Reservation> reservations : reservationsByRow.values()) {
      reservations.values().removeIf(reservation -> !reservation.isValidAt(nowNanos));
      reservationCount += reservations.size();
    }
    reservationsByRow.values().removeIf(Map::isEmpty);
  }

  private boolean hasConflict(
      long rowHash, WriteSet writeSet, WriteAttempt attempt, long nowNanos) {
    for (var entry : reservationsByRow.getOrDefault(rowHash, Map.of()).entrySet()) {
      if (entry.getValue().startNanos - attempt.arrivalNanos() >= 0) {
        return false;
      }
      if (entry.getValue().isValidAt(nowNanos) && entry.getKey().writeSet.conflictsWith(writeSet)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Covers the caller's confirmation, and twice the time that the write took to return from its
   * last deferral. The total wait must not count: an abandoned write would then reserve its row for
   * longer than its timeout.
   */
  private static long computeDuration(WriteAttempt attempt, long nowNanos) {
    long returnNanos = nowNanos - attempt.deferralNanos().orElse(attempt.arrivalNanos());
    return CONFIRMATIONS_PER_RESERVATION * attempt.confirmationDurationNanos()
        + Longs.constrainToRange(
            2 * returnNanos,
            attempt.deferralNanos().isPresent() ? MIN_RENEWAL_NANOS : MIN_DURATION_NANOS,
            MAX_RENEWAL_NANOS);
  }
}
