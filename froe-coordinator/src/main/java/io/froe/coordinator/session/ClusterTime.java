package io.froe.coordinator.session;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;

import com.google.common.primitives.Longs;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.AcceptTimeRequest;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.ClockJump;
import io.froe.protocol.TimeReport;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.storage.row.GcPolicy;
import io.grpc.Status;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The two times that the coordinator publishes: the one on which most servers agree, and the
 * retention time, which follows it at a limited rate. The retention time is in the catalog, so that
 * no crash, move or restart lets it skip to a wrong clock.
 *
 * <p>Confined to the event loop.
 */
public final class ClusterTime {
  private static final long MAX_CLOCK_STEP_MICROS = 2_000_000;
  private static final long MAX_STEP_SUM_MICROS = ClusterClock.MAX_RETENTION_LAG.toNanos() / 1000;
  private static final long RECORD_INTERVAL_MICROS = 10_000_000;

  /** The highest drift that NTP corrects is 500 ppm. Steps at that rate never add up to a jump. */
  private static final long MICROS_PER_DRIFT_MICRO = 2000;

  private static final Duration MAX_REGRESSION = Duration.ofMinutes(1);
  private static final Duration MAX_UNREPORTED_LAG = Duration.ofHours(1);

  /**
   * What the verdict reports. Each duration is zero if it does not apply.
   *
   * @param unconfirmedDuration how long this term has lacked a cluster time
   * @param regression how far the clocks are behind the retention time
   * @param retentionLag how far they are ahead of it, if that can refuse requests or keeps much
   *     expired data
   */
  public record Condition(
      Duration unconfirmedDuration, Duration regression, Duration retentionLag) {}

  private final Environment environment;
  private final long startNanos;
  private final CatalogLog log;
  private final SessionManager sessions;
  private final ClockQuorum quorum;
  private final ClusterClock clock;

  /** The cluster's time minus the monotonic time, as the servers know it. */
  private OptionalLong offsetMicros = OptionalLong.empty();

  private boolean hadRegression;
  private long publishedJumpMicros;

  /** The sum of all steps, during a regression whose start this term has observed. */
  private OptionalLong regressionSumMicros = OptionalLong.empty();

  /** This term's last record, with the fields that the catalog omits before finalization. */
  private @Nullable ClockJump termJump;

  ClusterTime(
      Environment environment, CatalogLog log, SessionManager sessions, ClockQuorum quorum) {
    this.environment = environment;
    startNanos = environment.getMonotonicNanos();
    this.log = log;
    this.sessions = sessions;
    this.quorum = quorum;
    clock = new ClusterClock(environment);
  }

  /** Returns the cluster's time, or 0 until most servers run and agree on one. */
  public long getClusterMicros() {
    return offsetMicros.isEmpty()
        ? 0
        : environment.getMonotonicNanos() / 1000 + offsetMicros.getAsLong();
  }

  /** Returns the cluster's time, or throws a status exception if there is none. */
  public long requireClusterMicros() {
    checkConfirmed();
    return clock.getMicros();
  }

  /**
   * Like {@link #requireClusterMicros}, but also throws while the clocks are behind a time that has
   * passed. An expiry time that is computed from such clocks passes at their correction.
   */
  public long requireNonDecreasingMicros() {
    long nowMicros = requireClusterMicros();
    checkRequest(
        !hasRegression(),
        Status.FAILED_PRECONDITION,
        "the clocks are regressionSeconds=%s behind the retention time. Correct them; if they are right, run `froe admin accept-time --confirm`",
        getRegression().toSeconds());
    return nowMicros;
  }

  /** Returns whether the cluster's time is far behind the recorded retention time. */
  public boolean hasRegression() {
    return offsetMicros.isPresent() && getRegression().compareTo(MAX_REGRESSION) > 0;
  }

  public Condition getCondition() {
    if (offsetMicros.isEmpty()) {
      return new Condition(
          Duration.ofNanos(environment.getMonotonicNanos() - startNanos),
          Duration.ZERO,
          Duration.ZERO);
    }
    return new Condition(
        Duration.ZERO,
        hasRegression() ? getRegression() : Duration.ZERO,
        shouldReportLag() ? getRetentionLag() : Duration.ZERO);
  }

  private boolean shouldReportLag() {
    boolean isSignificant =
        getRetentionLag().compareTo(MAX_UNREPORTED_LAG) > 0 || getJump().getLengthMicros() > 0;
    return hasMaxAge()
        || (isSignificant && !log.getCatalog().getSavedTables().getTables().isEmpty());
  }

  private boolean hasMaxAge() {
    return log.getCatalog().getTables().stream()
        .flatMap(table -> table.getDescriptor().getFamiliesList().stream())
        .anyMatch(family -> GcPolicy.compile(family.getGcRule()).hasMaxAge());
  }

  /** A jump counts in full, although the retention time may have followed its first steps. */
  private Duration getRetentionLag() {
    long jumpMicros = getJump().getLengthMicros();
    return Duration.ofMillis(Math.max(jumpMicros, clock.getMicros() - getRetentionMicros()) / 1000);
  }

  private Duration getRegression() {
    return Duration.ofMillis(
        (log.getCatalog().getRetentionTimeMicros() - getClusterMicros()) / 1000);
  }

  /** Returns the time by which data may be discarded permanently, or 0 without a cluster time. */
  public long getRetentionMicros() {
    return offsetMicros.isEmpty() ? 0 : clock.getRetentionMicros();
  }

  /**
   * Returns the time at which a max-age rule ends if it is replaced now. No connected server has
   * applied the rule at a later time. What it has expired by then stays gone, so this throws a
   * status exception while the time is in doubt.
   */
  public long decideRuleEndMicros() {
    long nowMicros = requireNonDecreasingMicros();
    Duration lag = getRetentionLag();
    checkRequest(
        lag.compareTo(ClusterClock.MAX_RETENTION_LAG) <= 0,
        Status.FAILED_PRECONDITION,
        "a max-age rule cannot change while the clocks are lagSeconds=%s ahead of the retention time, as after an outage or a jump of all clocks. If they are right, run `froe admin accept-time --confirm`",
        lag.toSeconds());
    long monotonicMicros = environment.getMonotonicNanos() / 1000;
    return sessions.getSessions().stream()
        .filter(ServerSession::hasReportedClock)
        .mapToLong(session -> clock.correctTime(monotonicMicros + session.getClockOffsetMicros()))
        .reduce(nowMicros, Math::max);
  }

  /** Reports both times and, on the operator's word, sets the retention time to the clocks. */
  public TimeReport acceptTime(AcceptTimeRequest request) {
    checkConfirmed();
    long clusterMicros = getClusterMicros();
    TimeReport report =
        TimeReport.newBuilder()
            .setClusterTimeMicros(clusterMicros)
            .setRetentionTimeMicros(getRetentionMicros())
            .build();
    if (request.getIsConfirmed()) {
      clock.setClusterTime(clusterMicros, clusterMicros);
      log.appendRecord(CatalogRecord.newBuilder().setRetentionTimeMicros(clusterMicros));
      recordStepSum(0);
    }
    return report;
  }

  /** Follows the servers' clocks, and returns whether the time must be published again. */
  boolean updateTimes() {
    OptionalLong offset = quorum.findOffsetMicros(offsetMicros);
    offset = offset.isPresent() ? offset : offsetMicros;
    if (offset.isEmpty()) {
      return false;
    }
    long unconfirmedMicros =
        offsetMicros.isPresent() ? 0 : (environment.getMonotonicNanos() - startNanos) / 1000;
    boolean isFirstTime = offsetMicros.isEmpty();
    long stepMicros = offset.getAsLong() - offsetMicros.orElse(offset.getAsLong());
    boolean isStep = Math.abs(stepMicros) > MAX_CLOCK_STEP_MICROS;
    if (offsetMicros.isEmpty() || isStep) {
      offsetMicros = offset;
    }
    if (hasRegression()
        && log.getCatalog().getTables().isEmpty()
        && log.getCatalog().getSavedTables().getTables().isEmpty()) {
      // The first server of a new cluster has set the time alone, and no data depends on it.
      log.appendRecord(CatalogRecord.newBuilder().setRetentionTimeMicros(getClusterMicros()));
    }
    long recordedMicros = log.getCatalog().getRetentionTimeMicros();
    // This term's wait for a quorum has passed, whatever the clocks show.
    long passedMicros =
        recordedMicros
            + Longs.constrainToRange(getClusterMicros() - recordedMicros, 0, unconfirmedMicros);
    clock.setClusterTime(
        getClusterMicros(), recordedMicros == 0 ? getClusterMicros() : passedMicros);
    long retentionMicros = getRetentionMicros();
    if (retentionMicros - recordedMicros >= RECORD_INTERVAL_MICROS) {
      log.appendRecord(CatalogRecord.newBuilder().setRetentionTimeMicros(retentionMicros));
    }
    if (isFirstTime) {
      addStep(findUnobservedStepMicros());
    } else {
      followStep(isStep ? stepMicros : 0);
    }
    long jumpMicros = getJump().getLengthMicros();
    clock.setJumpRecorded(jumpMicros > 0);
    boolean hasJumpChanged = jumpMicros != publishedJumpMicros;
    publishedJumpMicros = jumpMicros;
    boolean hasValidityChanged = hadRegression != hasRegression();
    hadRegression = hasRegression();
    return isStep || hasValidityChanged || hasJumpChanged;
  }

  /** Returns the step since the previous term, as far as there is evidence of it. */
  private long findUnobservedStepMicros() {
    ClockJump jump = getJump();
    // An outage only adds to the lag, so a lower one shows a correction.
    boolean isCorrected =
        getClusterMicros() - getRetentionMicros()
            < jump.getRetentionLagMicros() - RECORD_INTERVAL_MICROS;
    // The servers' expiry time is never behind their retention time.
    long expiryLagMicros = Math.min(jump.getLengthMicros(), jump.getRetentionLagMicros());
    return sessions.getSessions().stream()
        .filter(session -> session.heartbeat.getExpiryMicros() != 0)
        .mapToLong(session -> session.heartbeat.getExpiryMicros() - session.lastMessageNanos / 1000)
        .map(expiryOffsetMicros -> offsetMicros.getAsLong() - expiryOffsetMicros - expiryLagMicros)
        .min()
        .orElse(isCorrected ? -jump.getLengthMicros() : 0);
  }

  /** The steps that end a regression count only as far as they exceed those that began it. */
  private void followStep(long stepMicros) {
    if (!hadRegression) {
      long sumMicros = getJump().getLengthMicros() + getJump().getStepSumMicros() + stepMicros;
      regressionSumMicros = hasRegression() ? OptionalLong.of(sumMicros) : OptionalLong.empty();
      addStep(stepMicros);
    } else if (regressionSumMicros.isPresent()) {
      regressionSumMicros = OptionalLong.of(regressionSumMicros.getAsLong() + stepMicros);
      if (!hasRegression()) {
        addStep(Math.max(0, regressionSumMicros.getAsLong()));
      }
    }
  }

  /** Adds a step of the cluster's time, in either direction, to the recorded sum. */
  private void addStep(long stepMicros) {
    if (Math.abs(stepMicros) <= MAX_CLOCK_STEP_MICROS) {
      return;
    }
    ClockJump jump = getJump();
    long retentionMicros = getRetentionMicros();
    long driftMicros =
        Math.max(0, retentionMicros - jump.getRetentionTimeMicros()) / MICROS_PER_DRIFT_MICRO;
    long sumMicros =
        jump.getLengthMicros()
            + jump.getStepSumMicros()
            - Longs.constrainToRange(jump.getStepSumMicros(), -driftMicros, driftMicros)
            + stepMicros;
    long lagMicros = getClusterMicros() - retentionMicros;
    if (Math.min(stepMicros, lagMicros) > MAX_STEP_SUM_MICROS) {
      sumMicros = Math.max(sumMicros, Math.min(stepMicros, lagMicros));
    } else if (sumMicros < -MAX_STEP_SUM_MICROS) {
      sumMicros = 0; // The correction of a regression is not added either.
    }
    recordStepSum(
        lagMicros <= MAX_CLOCK_STEP_MICROS ? Math.min(sumMicros, MAX_STEP_SUM_MICROS) : sumMicros);
  }

  /** A sum above {@link #MAX_STEP_SUM_MICROS} is a jump, which does not decay. */
  private void recordStepSum(long sumMicros) {
    ClockJump recorded = getJump();
    if (sumMicros == 0 && recorded.getLengthMicros() == 0 && recorded.getStepSumMicros() == 0) {
      return;
    }
    long retentionMicros = getRetentionMicros();
    boolean isJump = sumMicros > MAX_STEP_SUM_MICROS;
    ClockJump.Builder jump =
        ClockJump.newBuilder()
            .setLengthMicros(isJump ? sumMicros : 0)
            .setStepSumMicros(isJump ? 0 : sumMicros)
            .setRetentionLagMicros(getClusterMicros() - retentionMicros)
            .setRetentionTimeMicros(retentionMicros);
    termJump = jump.build();
    if (!environment.getClusterVersion().isFinalized()) {
      jump.clearStepSumMicros().clearRetentionTimeMicros();
    }
    log.appendRecord(CatalogRecord.newBuilder().setClockJump(jump));
  }

  private ClockJump getJump() {
    return termJump == null ? log.getCatalog().getClockJump() : termJump;
  }

  private void checkConfirmed() {
    checkRequest(
        offsetMicros.isPresent(),
        Status.UNAVAILABLE,
        "the request needs the cluster's time, and there is none until most servers run and agree on the time");
  }
}
