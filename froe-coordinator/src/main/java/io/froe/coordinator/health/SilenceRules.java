package io.froe.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.coordinator.health.ObservedServer.WitnessReport;
import io.froe.protocol.NodeHealth.Cause;
import io.froe.protocol.PeerEvidence;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Finds the servers to fence because they send no heartbeats. Witnesses that cannot reach a server
 * either shorten the wait; without them the lock decides. A takeover by itself, or a lost lock by
 * itself, fences no server. Part of the {@link HealthView}.
 */
final class SilenceRules {
  private static final int REQUIRED_WITNESS_COUNT = 2;
  private static final long MIN_LONG_PAUSE_NANOS = MILLISECONDS.toNanos(4000);

  /** The longest pause among starved processes is many times the typical one. */
  private static final int PEER_LATENESS_FACTOR = 10;

  /** By then, a witness has probed a link again that the sync has found restored. */
  private static final long MIN_SILENCE_AFTER_SYNC_NANOS = MILLISECONDS.toNanos(400);

  private final Collection<ObservedServer> servers;
  private final long heartbeatNanos;
  private final long unresponsiveNanos;
  private final long lockSilenceNanos;
  private final long graceNanos;

  // Silence counts only while this coordinator has been running and elected.
  private long observingSinceNanos;
  private long lastCheckNanos;
  private long majoritySilentNanos;

  // The latest sync of the catalog. Each term begins with one.
  private long syncStartNanos;
  private long syncEndNanos;
  private boolean needsCatalogSync;

  /** {@code servers} is a live view. */
  SilenceRules(Settings settings, Collection<ObservedServer> servers, long now) {
    this.servers = servers;
    heartbeatNanos = settings.get(RuntimeSettings.HEARTBEAT_INTERVAL).toNanos();
    unresponsiveNanos = settings.get(LivenessSettings.UNRESPONSIVE_TIMEOUT).toNanos();
    graceNanos = settings.get(LivenessSettings.GRACE_PERIOD).toNanos();
    // A lock expires after at least two thirds of the session timeout, so this adds no delay.
    lockSilenceNanos =
        Math.max(
            settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT).toNanos() / 2, 3 * heartbeatNanos);
    observingSinceNanos = now;
    lastCheckNanos = now;
    majoritySilentNanos = now;
    syncStartNanos = now;
    syncEndNanos = now;
  }

  /** Returns whether a verdict of the last check waits for {@link #recordCatalogSync}. */
  boolean needsCatalogSync() {
    return needsCatalogSync;
  }

  void recordCatalogSync(long startNanos, long now) {
    syncStartNanos = startNanos;
    syncEndNanos = now;
  }

  void recordHeartbeat(ObservedServer server, long now) {
    long latenessNanos =
        server.lastHeartbeatNanos == null ? 0 : now - server.lastHeartbeatNanos - heartbeatNanos;
    if (latenessNanos >= server.maxLatenessNanos
        || now - server.maxLatenessTimeNanos >= graceNanos) {
      server.maxLatenessNanos = latenessNanos;
      server.maxLatenessTimeNanos = now;
    }
    server.lastHeartbeatNanos = now;
  }

  /** A pause that a long session timeout or the pauses of its peers allow is not slowness. */
  boolean isInAllowedPause(ObservedServer server, long now) {
    long silenceNanos = server.lastHeartbeatNanos == null ? 0 : now - server.lastHeartbeatNanos;
    return (silenceNanos > MIN_LONG_PAUSE_NANOS && silenceNanos < server.sessionTimeoutNanos)
        || (silenceNanos >= lockSilenceNanos && silenceNanos < computeToleratedSilence(server));
  }

  /**
   * Returns the silence of a process that the recent pauses of most other servers explain. It
   * exceeds the timeouts only while the whole cluster is slow, or after an outage of its network,
   * when TCP's backoff stalls some connections for longer.
   */
  private long computeToleratedSilence(ObservedServer server) {
    long[] latenessNanos =
        servers.stream()
            .filter(other -> !other.equals(server))
            .mapToLong(other -> other.maxLatenessNanos)
            .sorted()
            .toArray();
    return latenessNanos.length == 0
        ? 0
        : Math.min(graceNanos, PEER_LATENESS_FACTOR * latenessNanos[latenessNanos.length / 2]);
  }

  /**
   * Returns whether most servers have held their locks for the whole timeout without a heartbeat.
   */
  boolean isCoordinatorCutOff(LockView locks, long now) {
    return isMajority(
        server ->
            measureSilence(server, now) >= unresponsiveNanos
                && locks.holdsLock(server.getIncarnation()));
  }

  /** A single server is never a majority: there is no mass failure to guard against. */
  static boolean isMajority(long count, int serverCount) {
    return count > 1 && 2 * count > serverCount;
  }

  private boolean isMajority(Predicate<ObservedServer> condition) {
    return isMajority(servers.stream().filter(condition).count(), servers.size());
  }

  Map<ObservedServer, Finding> findSilentServers(LockView locks, boolean isElected, long now) {
    if (now - lastCheckNanos > lockSilenceNanos / 2 || !isElected) {
      observingSinceNanos = now;
    }
    lastCheckNanos = now;
    needsCatalogSync = false;
    // After a common cause has ended, each server gets the whole timeout again.
    boolean isMajoritySilent =
        isMajority(server -> measureSilence(server, now) >= lockSilenceNanos);
    majoritySilentNanos = isMajoritySilent ? now : majoritySilentNanos;
    boolean trustsWitnesses = !isMajority(server -> isLate(server, now));

    Map<ObservedServer, Finding> findings = new LinkedHashMap<>();
    for (ObservedServer server : servers) {
      server.isTakingLock = server.isTakingLock && !locks.holdsLock(server.getIncarnation());
      if (isLate(server, now)) {
        (trustsWitnesses ? checkWitnesses(server, now) : Optional.<Finding>empty())
            .or(() -> checkLock(server, locks, isMajoritySilent, now))
            .filter(
                finding ->
                    finding.cause() == Cause.HOST_SILENT
                        || measureSilence(server, now) >= computeToleratedSilence(server))
            .ifPresent(finding -> findings.put(server, finding));
      }
    }
    return findings;
  }

  private Optional<Finding> checkWitnesses(ObservedServer server, long now) {
    long hostTimeoutNanos =
        RuntimeSettings.getSilentHostTimeout(Duration.ofNanos(server.sessionTimeoutNanos))
            .toNanos();
    List<String> witnesses =
        findAgreeingWitnesses(server, PeerEvidence::getHostSilenceMillis, hostTimeoutNanos, now);
    if (!witnesses.isEmpty()) {
      return Optional.of(
          Finding.formatFinding(
              Cause.HOST_SILENT,
              "its host has not answered %s for %d ms",
              String.join(", ", witnesses),
              NANOSECONDS.toMillis(hostTimeoutNanos)));
    }
    long processTimeoutNanos = Math.max(server.sessionTimeoutNanos * 2 / 3, 3 * heartbeatNanos);
    witnesses =
        findAgreeingWitnesses(
            server, PeerEvidence::getProcessSilenceMillis, processTimeoutNanos, now);
    // A new process runs cold code, so at first only its lock decides. So it does in a heavy
    // replay.
    if (!witnesses.isEmpty()
        && now - server.addedNanos >= graceNanos
        && !(BusyNodes.isSaturatedByReplay(server) && measureSilence(server, now) < graceNanos)) {
      return Optional.of(
          Finding.formatFinding(
              Cause.PROCESS_HUNG,
              "its process has not answered %s for %d ms",
              String.join(", ", witnesses),
              NANOSECONDS.toMillis(processTimeoutNanos)));
    }
    return Optional.empty();
  }

  /** Returns no names unless enough witnesses in enough racks agree, and none contradicts them. */
  private List<String> findAgreeingWitnesses(
      ObservedServer server,
      ToLongFunction<PeerEvidence> silenceMillis,
      long timeoutNanos,
      long now) {
    if (server.lastHeartbeatNanos != null && measureSilence(server, now) < timeoutNanos) {
      return List.of();
    }
    List<ObservedServer> agreeing = new ArrayList<>();
    boolean precedesSync = false;
    boolean outlastsSync = false;
    for (WitnessReport report : server.reportsByWitness.values()) {
      long silenceNanos = MILLISECONDS.toNanos(silenceMillis.applyAsLong(report.evidence()));
      long ageNanos = now - report.receivedNanos();
      if (ageNanos + silenceNanos < timeoutNanos * 3 / 4) {
        return List.of();
      }
      if (silenceNanos >= timeoutNanos && ageNanos < 2 * heartbeatNanos) {
        agreeing.add(report.witness());
        if (syncStartNanos - report.receivedNanos() + silenceNanos >= 0) {
          precedesSync = true;
          outlastsSync |= report.receivedNanos() - syncEndNanos >= MIN_SILENCE_AFTER_SYNC_NANOS;
        }
      }
    }
    if (agreeing.isEmpty()) {
      return List.of();
    }
    List<ObservedServer> available = servers.stream().filter(other -> !isLate(other, now)).toList();
    if (mayBeIsolatedWith(available) && !outlastsSync) {
      needsCatalogSync |= !precedesSync;
      return List.of();
    }
    return agreeing.size() >= Math.min(REQUIRED_WITNESS_COUNT, available.size())
            && countRacks(agreeing) >= Math.min(REQUIRED_WITNESS_COUNT, countRacks(available))
        ? agreeing.stream().map(witness -> witness.id.name()).toList()
        : List.of();
  }

  /**
   * Returns whether this coordinator and all that it hears may be the ones that are cut off. Its
   * fences would then take effect when the link returns. A sync of the catalog within the silence
   * excludes that.
   */
  private boolean mayBeIsolatedWith(List<ObservedServer> available) {
    return countRacks(available) == 1
        && (countRacks(servers) > 1 || 2 * available.size() <= servers.size());
  }

  private Optional<Finding> checkLock(
      ObservedServer server, LockView locks, boolean isMajoritySilent, long now) {
    long silence = measureSilence(server, now);
    if (silence < lockSilenceNanos) {
      return Optional.empty();
    }
    // A server may have used up its grace period during a slow takeover.
    boolean hasGraceEnded =
        silence >= graceNanos
            || (server.lastHeartbeatNanos == null && now - locks.lastLossNanos() >= graceNanos);
    if (locks.holders().isPresent()
        && !locks.holdsLock(server.getIncarnation())
        && now - locks.reachableSinceNanos() >= graceNanos
        && (hasGraceEnded || !(isMajoritySilent || server.isTakingLock))) {
      return Optional.of(new Finding(Cause.LOCK_EXPIRED, "its lock expired"));
    }
    return Math.min(silence, now - majoritySilentNanos) >= unresponsiveNanos
        ? Optional.of(new Finding(Cause.NO_HEARTBEATS, "it sends no heartbeats"))
        : Optional.empty();
  }

  private boolean isLate(ObservedServer server, long now) {
    return server.lastHeartbeatNanos == null || measureSilence(server, now) >= 2 * heartbeatNanos;
  }

  /** A server that this term has not heard from may have been silent during the takeover too. */
  private long measureSilence(ObservedServer server, long now) {
    long observedNanos = now - observingSinceNanos;
    return server.lastHeartbeatNanos == null
        ? observedNanos + lockSilenceNanos / 2
        : Math.min(observedNanos, now - server.lastHeartbeatNanos);
  }

  private static long countRacks(Collection<ObservedServer> group) {
    return group.stream().map(server -> server.address.getRack()).distinct().count();
  }
}
