package io.froe.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * This process's wall clock, checked against the time that most servers confirm. It keeps one wrong
 * clock from stamping, hiding or discarding cells. Thread-safe.
 */
public final class ClusterClock {
  /** Covers the delay of the cluster's time, and ordinary differences between clocks. */
  private static final long TOLERANCE_MICROS = 10_000_000;

  /**
   * Covers a takeover, and bounds how early wrong clocks can make expiry final. A larger lag of the
   * retention time means an outage, or that all clocks are wrong.
   */
  public static final Duration MAX_RETENTION_LAG = Duration.ofMinutes(1);

  private static final long MAX_CATCH_UP_MICROS = MAX_RETENTION_LAG.toNanos() / 1000;

  private final Environment environment;

  /** The last confirmed time minus the monotonic time. */
  private volatile @Nullable Long offsetMicros;

  /** The same without an unaccepted jump of most clocks. */
  private volatile @Nullable Long expiryOffsetMicros;

  private volatile boolean isUnconfirmed;
  private volatile RetentionClock retentionClock;

  public ClusterClock(Environment environment) {
    this.environment = environment;
    retentionClock =
        new RetentionClock(environment, environment.getWallMicros(), MAX_CATCH_UP_MICROS);
  }

  /** Accepts the times of a coordinator's message, which are 0 if too few servers confirm one. */
  public void setClusterTime(long clusterMicros, long retentionMicros) {
    if (clusterMicros != 0) {
      if (offsetMicros == null) {
        retentionClock = new RetentionClock(environment, retentionMicros, MAX_CATCH_UP_MICROS);
      } else {
        retentionClock.limitTime(clusterMicros + TOLERANCE_MICROS);
        retentionClock.acceptTime(retentionMicros);
      }
      offsetMicros = clusterMicros - environment.getMonotonicNanos() / 1000;
      isUnconfirmed = false;
    } else if (offsetMicros == null) {
      isUnconfirmed = true;
    }
  }

  /** Accepts the cluster's time less an unaccepted jump. Call it before {@link #setClusterTime}. */
  public void setExpiryTime(long expiryMicros) {
    expiryOffsetMicros = expiryMicros - environment.getMonotonicNanos() / 1000;
  }

  /**
   * While {@code hasJump}, the retention time does not catch up, however low its lag is. Call it
   * after {@link #setClusterTime}.
   */
  public void setJumpRecorded(boolean hasJump) {
    retentionClock.setMaxCatchUp(hasJump ? Long.MIN_VALUE : MAX_CATCH_UP_MICROS);
  }

  /** Returns whether {@link #getExpiryMicros} follows a coordinator's time. */
  public boolean hasExpiryTime() {
    return expiryOffsetMicros != null;
  }

  /** Returns the time by which max-age rules hide cells: {@link #getMicros}, less such a jump. */
  public long getExpiryMicros() {
    long nowMicros = getMicros();
    Long offset = expiryOffsetMicros;
    if (offset == null) {
      return nowMicros;
    }
    long expiryMicros = environment.getMonotonicNanos() / 1000 + offset;
    return nowMicros - expiryMicros > 2 * TOLERANCE_MICROS
        ? Math.max(expiryMicros, getRetentionMicros())
        : nowMicros;
  }

  /** Makes the time unconfirmed until {@link #setClusterTime} receives another. */
  public void revokeConfirmation() {
    isUnconfirmed = true;
  }

  /** Returns whether coordinators have sent messages, but no time that is still valid. */
  public boolean isUnconfirmed() {
    return isUnconfirmed;
  }

  /** Returns the wall time, or the cluster's time if they are far apart. */
  public long getMicros() {
    return correctTime(environment.getWallMicros());
  }

  /** Returns the time that is most likely to match the wall clock of another server. */
  public long getTokenCreationMicros() {
    return isUnconfirmed ? environment.getWallMicros() : getMicros();
  }

  /** Returns whether the wall time is far from the cluster's time, or there is none to check it. */
  public boolean isWallClockSuspect() {
    long wallMicros = environment.getWallMicros();
    return isUnconfirmed || correctTime(wallMicros) != wallMicros;
  }

  /** Returns what {@link #getMicros} returns in a process whose clock shows {@code wallMicros}. */
  public long correctTime(long wallMicros) {
    Long offset = offsetMicros;
    if (offset == null) {
      return wallMicros;
    }
    long clusterMicros = environment.getMonotonicNanos() / 1000 + offset;
    return Math.abs(wallMicros - clusterMicros) > TOLERANCE_MICROS ? clusterMicros : wallMicros;
  }

  /** Returns a time that has surely passed, by which cells may expire permanently. */
  public long getPassedMicros() {
    return isUnconfirmed ? 0 : Math.min(environment.getWallMicros(), getRetentionMicros());
  }

  /** Returns whether this process's {@code nowMicros} is too far ahead to make expiry final. */
  public boolean exceedsRetentionLag(long nowMicros) {
    return nowMicros - getRetentionMicros() > MAX_CATCH_UP_MICROS + TOLERANCE_MICROS;
  }

  /** Returns the retention time: {@link #getMicros}, less its forward jumps. */
  public long getRetentionMicros() {
    return retentionClock.followTime(getMicros());
  }
}
