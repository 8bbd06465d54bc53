package io.froe.storage.range.state;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.froe.runtime.Environment;
import io.froe.storage.range.context.RowWriteTimes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps a write whose call has ended from following a write that began after that end.
 *
 * <p>Safety: a write is admitted only if its caller still waited when each applied write of its row
 * first arrived. Otherwise it is deferred, and its sender confirms the caller and sends it again.
 *
 * <p>Progress: a write that is deferred for safety reserves its row against writes that first
 * arrive later, so its next confirmation is recent enough. One that only waits for a reservation
 * has none, so the reservations of abandoned writes cannot cause further ones without end. A drop
 * of rows counts as a write of every row. All times are monotonic. Guarded by the range lock.
 */
final class WriteOrder {
  /** The key of a drop of rows. No row has it. */
  static final long ALL_ROWS = 0;

  private static final long MIN_RESERVATION_NANOS = Duration.ofMillis(100).toNanos();

  /** The minimum from the second deferral on, when the write's resend time is known. */
  private static final long MIN_RENEWAL_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_RESERVATION_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int MAX_RESERVATION_COUNT = 1024;

  private record Reservation(long startNanos, long expiryNanos) {}

  private final Environment environment;
  private final RowWriteTimes rowTimes;
  private final long hashSeed;

  /** For each row, by the arrival time of the deferred write, in the order of their starts. */
  private final Map<Long, Map<Long, Reservation>> reservationsByRow = new LinkedHashMap<>();

  private int reservationCount;
  private long lastSweepNanos;

  /** Any row may have a write that arrived at this time, as at the previous owner. */
  private long allRowsNanos;

  private long lastArrivalNanos;

  /** Whether rows have times of their own, which only remote callers need. */
  private boolean tracksRows;

  WriteOrder(RangeCore core) {
    environment = core.getContext().getEnvironment();
    rowTimes = core.getContext().getRowWriteTimes();
    hashSeed = Hashing.murmur3_128().hashLong(core.getEpoch()).asLong();
    allRowsNanos = environment.getMonotonicNanos();
    lastArrivalNanos = allRowsNanos;
    lastSweepNanos = allRowsNanos;
  }

  /** Returns the key of a row for the other methods. */
  static long hashRow(byte[] buffer, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(buffer, offset, length).asLong()
        | Long.MIN_VALUE;
  }

  /** Returns false if the write is deferred. */
  boolean admitWrite(long row, CommitCondition write) {
    tracksRows |= write.hasRemoteCaller();
    boolean needsConfirmation = write.hasRemoteCaller() && !wasAwaitedAtLastWrite(row, write);
    if (!needsConfirmation && !isReservedAgainst(row, write)) {
      return true;
    }
    environment.reachProbe("range.write-deferred");
    removeReservation(row, getArrivalNanos(write));
    if (needsConfirmation) {
      addReservation(row, write);
    }
    return false;
  }

  /** Records an admitted write, whose row has had no other since. */
  void addWrite(long row, CommitCondition write) {
    long arrivalNanos = getArrivalNanos(write);
    lastArrivalNanos += Math.max(0, arrivalNanos - lastArrivalNanos);
    if (tracksRows && row != ALL_ROWS) {
      rowTimes.raiseTime(row ^ hashSeed, arrivalNanos);
    } else {
      allRowsNanos += Math.max(0, arrivalNanos - allRowsNanos);
    }
    if (reservationCount > 0) {
      removeReservation(row, arrivalNanos);
      sweepReservations();
    }
  }

  /** Frees the reservations of writes that have not returned. */
  void sweepReservations() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - lastSweepNanos < MIN_RESERVATION_NANOS) {
      return;
    }
    lastSweepNanos = nowNanos;
    reservationCount = 0;
    for (Map<Long, Reservation> reservations : reservationsByRow.values()) {
      reservations.values().removeIf(reservation -> nowNanos - reservation.expiryNanos >= 0);
      reservationCount += reservations.size();
    }
    reservationsByRow.values().removeIf(Map::isEmpty);
  }

  private boolean wasAwaitedAtLastWrite(long row, CommitCondition write) {
    return write.wasAwaitedAt(lastArrivalNanos)
        || (row != ALL_ROWS
            && write.wasAwaitedAt(allRowsNanos)
            && write.wasAwaitedAt(rowTimes.getMaxNanos(row ^ hashSeed)));
  }

  private boolean isReservedAgainst(long row, CommitCondition write) {
    if (reservationCount == 0) {
      return false;
    }
    long arrivalNanos = getArrivalNanos(write);
    if (row == ALL_ROWS) {
      return reservationsByRow.keySet().stream()
          .anyMatch(reservedRow -> isReservedBefore(reservedRow, arrivalNanos));
    }
    // A sender that does not return the arrival time would never pass on a busy row.
    return isReservedBefore(ALL_ROWS, arrivalNanos)
        || (write.findArrivalNanos().isPresent() && isReservedBefore(row, arrivalNanos));
  }

  private boolean isReservedBefore(long row, long nanos) {
    for (Reservation reservation : reservationsByRow.getOrDefault(row, Map.of()).values()) {
      if (environment.getMonotonicNanos() - reservation.expiryNanos < 0) {
        return reservation.startNanos - nanos < 0;
      }
    }
    return false;
  }

  /**
   * The duration is twice the time that the write took to return from its last deferral, so it
   * covers the round trip to a distant caller. The total wait must not count: an abandoned write
   * would then reserve its row for longer than its timeout.
   */
  private void addReservation(long row, CommitCondition write) {
    sweepReservations();
    if (reservationCount < MAX_RESERVATION_COUNT) {
      long nowNanos = environment.getMonotonicNanos();
      long arrivalNanos = getArrivalNanos(write);
      OptionalLong deferralNanos = write.findDeferralNanos();
      long durationNanos =
          Longs.constrainToRange(
              2 * (nowNanos - deferralNanos.orElse(arrivalNanos)),
              deferralNanos.isPresent() ? MIN_RENEWAL_NANOS : MIN_RESERVATION_NANOS,
              MAX_RESERVATION_NANOS);
      reservationsByRow
          .computeIfAbsent(row, unused -> new LinkedHashMap<>(2))
          .put(arrivalNanos, new Reservation(nowNanos, nowNanos + durationNanos));
      reservationCount++;
    }
  }

  private void removeReservation(long row, long arrivalNanos) {
    Map<Long, Reservation> reservations = reservationsByRow.get(row);
    if (reservations != null && reservations.remove(arrivalNanos) != null) {
      reservationCount--;
      if (reservations.isEmpty()) {
        reservationsByRow.remove(row);
      }
    }
  }

  private long getArrivalNanos(CommitCondition write) {
    OptionalLong nanos = write.findArrivalNanos();
    return nanos.isPresent() ? nanos.getAsLong() : environment.getMonotonicNanos();
  }
}
