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

/**
 * The two times that the coordinator publishes: the one on which most servers agree, and the
 * retention time, which follows it at a limited rate. The retention time is in the catalog, so that
 * no crash, move or restart lets it skip to a wrong clock.
 *
 * <p>Confined to the event loop.
 */
public final class ClusterTime {
  private static final long MAX_CLOCK_STEP_MICROS = 2_000_000;
  private static final long RECORD_INTERVAL_MICROS = 10_000_000;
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

  /**
   * The forward steps that the retention time still lacks, while their sum is too low to record.
   */
  private long unrecordedStepMicros;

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
        getRetentionLag().compareTo(MAX_UNREPORTED_LAG) > 0
            || log.getCatalog().getClockJump().getLengthMicros() > 0;
    return hasMaxAge()
        || (isSignificant && !log.getCatalog().getSavedTables().getTables().isEmpty());
  }

  private boolean hasMaxAge() {
    return log.getCatalog().getTables().stream()
        .flatMap(table -> table.getDescriptor().getFamiliesList().stream())
        .anyMatch(family -> GcPolicy.compile(family.getGcRule()).hasMaxAge());
  }

  private Duration getRetentionLag() {
    return Duration.ofMillis((clock.getMicros() - getRetentionMicros()) / 1000);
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
    boolean hasJumpChanged =
        updateJump(
            isFirstTime
                ? findInheritedJumpMicros()
                : log.getCatalog().getClockJump().getLengthMicros()
                    + unrecordedStepMicros
                    + (isStep && !hadRegression ? stepMicros : 0));
    boolean hasValidityChanged = hadRegression != hasRegression();
    hadRegression = hasRegression();
    return isStep || hasValidityChanged || hasJumpChanged;
  }

  /** Includes the steps that no coordinator has observed, as far as there is evidence of them. */
  private long findInheritedJumpMicros() {
    ClockJump jump = log.getCatalog().getClockJump();
    // An outage only adds to the lag, so a lower one shows a correction.
    boolean isCorrected =
        getClusterMicros() - getRetentionMicros()
            < jump.getRetentionLagMicros() - RECORD_INTERVAL_MICROS;
    return sessions.getSessions().stream()
        .filter(session -> session.heartbeat.getExpiryMicros() != 0)
        .mapToLong(session -> session.heartbeat.getExpiryMicros() - session.lastMessageNanos / 1000)
        .map(expiryOffsetMicros -> offsetMicros.getAsLong() - expiryOffsetMicros)
        .min()
        .orElse(isCorrected ? 0 : jump.getLengthMicros());
  }

  /**
   * Records the forward steps that the retention time does not follow, and returns whether their
   * sum has changed. It ends with the lag, so also by {@link #acceptTime}.
   */
  private boolean updateJump(long stepSumMicros) {
    long recordedMicros = log.getCatalog().getClockJump().getLengthMicros();
    long lagMicros = getClusterMicros() - getRetentionMicros();
    long jumpMicros = Math.min(stepSumMicros, lagMicros);
    unrecordedStepMicros = 0;
    if (jumpMicros <= ClusterClock.MAX_RETENTION_LAG.toNanos() / 1000) {
      unrecordedStepMicros = Math.max(0, jumpMicros);
      jumpMicros = 0;
    }
    if (Math.abs(jumpMicros - recordedMicros) <= MAX_CLOCK_STEP_MICROS) {
      return false;
    }
    log.appendRecord(
        CatalogRecord.newBuilder()
            .setClockJump(
                ClockJump.newBuilder()
                    .setLengthMicros(jumpMicros)
                    .setRetentionLagMicros(lagMicros)));
    return true;
  }

  private void checkConfirmed() {
    checkRequest(
        offsetMicros.isPresent(),
        Status.UNAVAILABLE,
        "the request needs the cluster's time, and there is none until most servers run and agree on the time");
  }
}
