package io.froe.daemon.verdict;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import io.froe.coordinator.admin.TermCondition;
import io.froe.coordinator.session.ClusterTime;
import io.froe.hdfs.client.HdfsStatus;
import io.froe.log.LogSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.ClusterVerdict.Level;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ServerCondition;
import io.froe.protocol.rollup.RollupConditions;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The rules that turn evidence into a verdict. It has no clock or I/O. Not thread-safe. */
final class VerdictBuilder {
  /** Longer than a range's move, a log's switch to other DataNodes, and a NameNode's failover. */
  static final Duration PROBLEM_DELAY = Duration.ofSeconds(5);

  /** A load balancer closes the connections of a server that is not ready, so this is longer. */
  private static final Duration STOP_DELAY = Duration.ofSeconds(10);

  /** Longer than the computation of a busy interval. */
  private static final Duration MAX_ROLLUP_LAG = Duration.ofMinutes(10);

  /** Longer than the heal of a server. */
  private static final Duration MAX_ROLLUP_FAILURE = Duration.ofMinutes(1);

  private static final double MIN_REMAINING_FRACTION = 0.15;

  /**
   * Four log files. Reservations and segments are not in the used space, so no ratio shows them.
   */
  private static final long MIN_REMAINING_BYTES_PER_NODE = 2L << 30;

  private static final int MAX_LISTED_NAME_COUNT = 5;

  private final ClusterVerdict.Builder verdict = ClusterVerdict.newBuilder();
  private final Map<Cause, ClusterProblem> problemsByCause = new EnumMap<>(Cause.class);
  private final Set<String> fullNodeNames = new TreeSet<>();
  private Map<String, Integer> openRangeCountsByServer = Map.of();

  VerdictBuilder(String sourceName) {
    verdict.setSource(sourceName);
  }

  static boolean hasStopped(ServerCondition server) {
    return server.getLogStallMillis() >= STOP_DELAY.toMillis();
  }

  /** Returns {@code verdict} with the problems of {@code earlierVerdict} that stop all requests. */
  static ClusterVerdict copyOutage(ClusterVerdict earlierVerdict, ClusterVerdict verdict) {
    VerdictBuilder builder = new VerdictBuilder(verdict.getSource());
    builder.verdict.mergeFrom(verdict).clearProblems();
    Stream.concat(
            earlierVerdict.getProblemsList().stream()
                .filter(problem -> problem.getLevel() == Level.DOWN),
            verdict.getProblemsList().stream())
        .forEach(problem -> builder.problemsByCause.put(problem.getCause(), problem));
    return builder.buildVerdict();
  }

  /** A process that starts during the outage cannot learn that the version is finalized. */
  static String describeStopDelay(Settings settings, ClusterVersion knownVersion) {
    Duration validity = settings.get(LogSettings.DIRECTORY_CHECK_VALIDITY);
    Duration knownValidity = WriterTimeLimit.getValidity(settings, knownVersion);
    return "Reads and writes stop after "
        + knownValidity.toSeconds()
        + " s without one"
        + (knownValidity.equals(validity)
            ? "."
            : " if an upgrade is not finalized, otherwise after " + validity.toSeconds() + " s.");
  }

  void addNameNodeSilence(Duration silence, String stopDelayDescription) {
    if (isPersistent(silence)) {
      addProblem(
          Cause.NO_NAMENODE,
          "No active NameNode has answered for %d s. %s",
          silence.toSeconds(),
          stopDelayDescription);
    }
  }

  void addHdfsStatus(HdfsStatus hdfs) {
    if (hdfs.isInSafeMode()) {
      addProblem(Cause.SAFE_MODE, "The NameNode is in safe mode, so no file can be created.");
    }
    if (hdfs.listsDataNodes() && hdfs.getWritableCount() < FileStore.REPLICA_COUNT) {
      addProblem(
          Cause.TOO_FEW_DATANODES,
          "%d of %d DataNodes answer and have space. A write needs %d.",
          hdfs.getWritableCount(),
          hdfs.liveCount() + hdfs.deadNodes().size(),
          FileStore.REPLICA_COUNT);
    }
    addNodes(Cause.DATANODE_DOWN, "DataNodes do not answer", hdfs.deadNodes());
    addFullDisks(hdfs.fullNodes());
    long usableBytes = hdfs.usedBytes() + hdfs.remainingBytes();
    if (hdfs.remainingBytes() < MIN_REMAINING_FRACTION * usableBytes) {
      addProblem(
          Cause.LOW_SPACE,
          "HDFS has %d%% of its space left.",
          100 * hdfs.remainingBytes() / usableBytes);
    } else if (hdfs.remainingBytes() < MIN_REMAINING_FRACTION * hdfs.capacityBytes()
        && hdfs.remainingBytes() < MIN_REMAINING_BYTES_PER_NODE * hdfs.liveCount()) {
      addProblem(
          Cause.LOW_SPACE,
          "HDFS has %d MB of space left for each DataNode, beside what open files have reserved.",
          (hdfs.remainingBytes() / hdfs.liveCount()) >> 20);
    }
  }

  void addKeptReplicas(Collection<String> locations) {
    verdict.addAllKeptReplicaLocations(locations);
  }

  /** Adds to the nodes of earlier calls. */
  void addFullDisks(Collection<String> nodeNames) {
    fullNodeNames.addAll(nodeNames);
    addNodes(Cause.DISK_FULL, "Disks are full", fullNodeNames);
  }

  void addMissingCoordinator(String reason) {
    addProblem(
        Cause.NO_COORDINATOR,
        "No coordinator is active, so nothing recovers or flushes: %s.",
        reason);
  }

  /** Lists all of {@code hosts}, so that the command can be copied. */
  void addAwaitedHosts(String subject, Collection<String> hosts) {
    if (!hosts.isEmpty()) {
      addProblem(
          Cause.HOSTS_AWAITED,
          "%s waits for hosts that may have later writes than the rebooted ones. If their disks are gone for good: `froe admin declare-lost %s`",
          subject,
          String.join(" ", hosts));
    }
  }

  void addTerm(TermCondition term, String endpoint) {
    verdict.setCoordinator(term.status()).setCoordinatorEndpoint(endpoint);
    openRangeCountsByServer = term.openRangeCountsByServer();
    if (isPersistent(term.catalogStall())) {
      addProblem(
          Cause.CATALOG_STALLED,
          "The catalog or its mirror has not synced for %d s. Table changes and the deletion of"
              + " files wait for both, and recoveries for the catalog.",
          term.catalogStall().toSeconds());
    }
    addAwaitedHosts("The recovery of ranges", term.awaitedHosts());
    addRanges(term);
    addDurability(term.durability());
    addNodes(Cause.SERVER_DOWN, "Servers have failed and not returned", term.deadServers());
    addNodes(
        Cause.NODE_EVICTED,
        "Nodes are evicted",
        term.evictedNodes().stream()
            .map(node -> node.getName() + " (" + Problems.formatName(node.getCause()) + ")")
            .toList());
    addNodes(
        Cause.WRONG_CLOCK,
        "Servers get no ranges because of their clocks",
        term.serversWithWrongClock());
    addTime(term.time());
  }

  /** Keeps the deficits of {@code earlierVerdict} until {@code term} has scanned all files. */
  void addEarlierDeficits(TermCondition term, ClusterVerdict earlierVerdict) {
    if (term.hasScannedAllFiles()) {
      return;
    }
    for (ClusterProblem problem : earlierVerdict.getProblemsList()) {
      Cause cause = problem.getCause();
      if ((cause == Cause.REPLICA_DEFICIT || cause == Cause.LAST_REPLICA)
          && !problemsByCause.containsKey(cause)) {
        addProblem(cause, "Files lacked a replica before the takeover, and await the next scan.");
      }
    }
  }

  private void addTime(ClusterTime.Condition time) {
    if (isPersistent(time.unconfirmedDuration())
        && verdict.getCoordinator().getConnectedServerCount() > 0) {
      addProblem(
          Cause.NO_CLUSTER_TIME,
          "Requests that depend on the time can fail until most servers run and agree on it.");
    } else if (!time.regression().isZero()) {
      addProblem(
          Cause.NO_CLUSTER_TIME,
          "Requests that depend on the time fail: the clocks are %d s behind the retention time.",
          time.regression().toSeconds());
    } else if (time.retentionLag().compareTo(ClusterClock.MAX_RETENTION_LAG) > 0) {
      addProblem(
          Cause.RETENTION_LAG,
          "The clocks are %d s ahead of the retention time, after an outage or a clock jump."
              + " Expired data stays on disk, and requests that make expiry final fail.",
          time.retentionLag().toSeconds());
    }
  }

  /**
   * Follows {@link #addTerm}, if there is a term.
   *
   * @param isComplete whether every running server has had the time to report
   */
  void addServers(Map<String, ServerCondition> serversByName, boolean isComplete) {
    CoordinatorStatus status = verdict.getCoordinator();
    Set<String> stalledNames =
        Maps.filterValues(
                serversByName, server -> server.getLogStallMillis() >= PROBLEM_DELAY.toMillis())
            .keySet();
    int stalledRangeCount =
        Math.min(
            status.getServingRangeCount(),
            stalledNames.stream()
                .mapToInt(name -> openRangeCountsByServer.getOrDefault(name, 0))
                .sum());
    if (stalledRangeCount > 0) {
      verdict
          .getCoordinatorBuilder()
          .setServingRangeCount(status.getServingRangeCount() - stalledRangeCount);
    }
    if ((verdict.hasCoordinator() && status.getLiveServerCount() == 0)
        || (isComplete && serversByName.isEmpty() && status.getConnectedServerCount() == 0)) {
      addProblem(Cause.NO_SERVER, "No table server is serving.");
    } else if (serversByName.size() >= Math.max(1, status.getConnectedServerCount())
        && serversByName.values().stream().allMatch(VerdictBuilder::hasStopped)) {
      addNodes(
          Cause.WRITES_STOPPED,
          "Reads and writes fail, because no server can sync its log",
          serversByName.keySet());
    } else {
      addNodes(
          Cause.LOG_STALLED,
          "Servers cannot sync their logs"
              + (stalledRangeCount > 0 ? ", so " + stalledRangeCount + " ranges do not serve" : ""),
          stalledNames);
      addNodes(
          Cause.SERVER_OVERLOADED,
          "Servers refuse writes",
          serversByName.entrySet().stream()
              .filter(server -> !server.getValue().getOverload().isEmpty())
              .map(server -> server.getKey() + " (" + server.getValue().getOverload() + ")")
              .toList());
    }
  }

  /**
   * Follows {@link #addTerm}, if there is a term. After a takeover the standby is usually the
   * failed predecessor, so an active coordinator does not wait for {@code isComplete}.
   */
  void addMissingStandby(boolean isComplete) {
    if (verdict.hasCoordinator() || isComplete) {
      addProblem(
          Cause.NO_STANDBY_COORDINATOR,
          "No standby that can take over reports to %s.",
          verdict.getSource());
    }
  }

  /** Adds the rollups of all servers, and a problem for those that lag or keep failing. */
  void addRollups(Collection<ServerCondition> servers) {
    verdict.addAllRollups(
        RollupConditions.combineByTable(
            servers.stream().flatMap(server -> server.getRollupsList().stream())));
    addNodes(
        Cause.ROLLUP_LAG,
        "Rollups lag or fail",
        verdict.getRollupsList().stream()
            .filter(
                rollup ->
                    rollup.getLagMillis() > MAX_ROLLUP_LAG.toMillis()
                        || rollup.getFailureMillis() > MAX_ROLLUP_FAILURE.toMillis())
            .map(
                rollup ->
                    "%s (%d s behind%s)"
                        .formatted(
                            rollup.getTable(),
                            rollup.getLagMillis() / 1000,
                            rollup.getError().isEmpty() ? "" : "; " + rollup.getError()))
            .toList());
  }

  /** Adds a problem unless {@code names} is empty. */
  void addNodes(Cause cause, String statement, Collection<String> names) {
    if (!names.isEmpty()) {
      int unlistedCount = names.size() - MAX_LISTED_NAME_COUNT;
      addProblem(
          cause,
          "%s: %s%s.",
          statement,
          String.join(", ", Iterables.limit(names, MAX_LISTED_NAME_COUNT)),
          unlistedCount > 0 ? " and " + unlistedCount + " more" : "");
    }
  }

  @FormatMethod
  void addProblem(Cause cause, String format, Object... arguments) {
    problemsByCause.put(
        cause, Problems.createProblem(cause, String.format(Locale.ROOT, format, arguments)));
  }

  ClusterVerdict buildVerdict() {
    return verdict
        .clone()
        .setLevel(
            problemsByCause.values().stream()
                .map(ClusterProblem::getLevel)
                .max(Comparator.naturalOrder())
                .orElse(Level.HEALTHY))
        .addAllProblems(problemsByCause.values())
        .build();
  }

  private void addRanges(TermCondition term) {
    CoordinatorStatus status = term.status();
    int unavailableCount = status.getRangeCount() - status.getServingRangeCount();
    if (unavailableCount > 0
        && (!term.recoveries().isEmpty()
            || term.unavailableDuration().map(VerdictBuilder::isPersistent).orElse(true))) {
      addProblem(
          Cause.RANGES_UNAVAILABLE,
          "%d of %d ranges do not serve. Recoveries in progress: %d.",
          unavailableCount,
          status.getRangeCount(),
          term.recoveries().size());
    }
    addNodes(
        Cause.RECOVERY_BLOCKED,
        "Recoveries are blocked",
        term.recoveries().stream()
            .filter(recovery -> !recovery.getBlockingError().isEmpty())
            .map(
                recovery ->
                    recovery.getServer().getName() + " (" + recovery.getBlockingError() + ")")
            .toList());
    if (status.getIsolatedRangeCount() > 0) {
      addProblem(
          Cause.WORK_ISOLATED,
          "%d ranges have work that was running when successive owners died.",
          status.getIsolatedRangeCount());
    }
  }

  private void addDurability(DurabilityReport report) {
    if (report.getDeficitCount() > 0) {
      addProblem(
          report.getMinReplicaCount() <= 1 ? Cause.LAST_REPLICA : Cause.REPLICA_DEFICIT,
          "%d files lacked a replica %d s ago. The lowest replica count was %d.",
          report.getDeficitCount(),
          report.getScanAgeSeconds(),
          report.getMinReplicaCount());
    }
  }

  static boolean isPersistent(Duration duration) {
    return duration.compareTo(PROBLEM_DELAY) >= 0;
  }
}
