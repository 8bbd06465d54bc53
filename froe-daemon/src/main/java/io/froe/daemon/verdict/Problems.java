package io.froe.daemon.verdict;

import com.google.common.base.Ascii;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.protocol.ClusterVerdict.Level;
import io.froe.runtime.ErrorSummaries;

/** The level and the next step of each cause. */
public final class Problems {
  private static final int MAX_DESCRIPTION_LENGTH = 1000;

  private Problems() {}

  public static ClusterProblem createProblem(Cause cause, String description) {
    return ClusterProblem.newBuilder()
        .setCause(cause)
        .setLevel(getLevel(cause))
        .setDescription(
            Ascii.truncate(
                ErrorSummaries.summarizeMessage(description), MAX_DESCRIPTION_LENGTH, "..."))
        .setNextStep(getNextStep(cause))
        .build();
  }

  /** Returns the name of a level or a cause in all output. */
  public static String formatName(Enum<?> value) {
    return Ascii.toLowerCase(value.name());
  }

  private static Level getLevel(Cause cause) {
    return switch (cause) {
      case NO_ANSWER, UNRECOGNIZED -> Level.UNKNOWN;
      case NAMENODE_DOWN,
          JOURNALNODE_DOWN,
          ZOOKEEPER_DOWN,
          DATANODE_DOWN,
          NO_STANDBY_COORDINATOR,
          SERVER_DOWN,
          NODE_EVICTED,
          WRONG_CLOCK,
          RETENTION_LAG,
          DISK_FULL,
          LOW_SPACE,
          REPLICATION_BROKEN,
          REPLICATION_EXPIRING,
          REPLICATION_LAG,
          ROLLUP_LAG,
          REPLICA_DEFICIT ->
          Level.DEGRADED;
      case HOSTS_AWAITED,
          NO_NAMENODE,
          SAFE_MODE,
          TOO_FEW_DATANODES,
          NO_ZOOKEEPER_QUORUM,
          NO_COORDINATOR,
          CATALOG_STALLED,
          LOG_STALLED,
          WORK_ISOLATED,
          RECOVERY_BLOCKED,
          RANGES_UNAVAILABLE,
          SERVER_OVERLOADED,
          NO_CLUSTER_TIME,
          LAST_REPLICA ->
          Level.CRITICAL;
      case NO_SERVER, WRITES_STOPPED -> Level.DOWN;
    };
  }

  private static String getNextStep(Cause cause) {
    return switch (cause) {
      case NO_ANSWER, UNRECOGNIZED ->
          "Pass other servers or a coordinator with --endpoint. If no node runs, start the "
              + "cluster, with all JournalNodes.";
      case HOSTS_AWAITED ->
          "Start these hosts. If the DataNode of one runs, it cannot read a replica: repair its disk and restart it."
              + " Only if the disks are gone for good, stop any such DataNode and run `froe admin declare-lost HOST...`.";
      case NO_NAMENODE ->
          "Start the NameNode. A pair also needs most JournalNodes and ZooKeeper servers,"
              + " and after a reboot all three JournalNodes, or four of five.";
      case SAFE_MODE ->
          "Start the missing DataNodes. If their disks are gone, see docs/runbook.md.";
      case TOO_FEW_DATANODES -> "Start DataNodes, or add disks.";
      case NO_ZOOKEEPER_QUORUM -> "Start the ZooKeeper servers, with empty directories if need be.";
      case NO_COORDINATOR ->
          "Repair HDFS and ZooKeeper first. If no coordinator runs, start one on any machine."
              + " If the error names a catalog file, see docs/runbook.md.";
      case CATALOG_STALLED -> "Check HDFS, and the coordinator's connections to it.";
      case NO_SERVER -> "Start the table servers.";
      case WRITES_STOPPED ->
          "Bring back a NameNode and three DataNodes. Requests then resume without a restart "
              + "of Froe.";
      case LOG_STALLED -> "Check HDFS, and these servers' connections to it.";
      case WORK_ISOLATED ->
          "Find the work with `froe admin check`, remove its cause, and run `froe admin "
              + "release`.";
      case RECOVERY_BLOCKED ->
          "Bring back the log's DataNodes. If they all run, or their disks are gone, see"
              + " docs/runbook.md.";
      case RANGES_UNAVAILABLE ->
          "A recovery needs no action. If this lasts a minute, see `froe admin ranges "
              + "--unavailable`.";
      case SERVER_OVERLOADED -> "Check the DataNodes' disks. Reduce the load, or add servers.";
      case LAST_REPLICA ->
          "Stop no DataNode, and start the missing ones. `froe admin check` names the files.";
      case NAMENODE_DOWN -> "Start the NameNode again.";
      case JOURNALNODE_DOWN ->
          "Start the JournalNode again. If it runs, its log says what it waits for.";
      case ZOOKEEPER_DOWN ->
          "Start the ZooKeeper server again, with an empty directory if need be.";
      case DATANODE_DOWN ->
          "Start the DataNode again, with its disk or an empty one, or retire it.";
      case NO_STANDBY_COORDINATOR ->
          "Start the other coordinator again, or read its messages if it runs.";
      case SERVER_DOWN -> "Start the server again.";
      case NODE_EVICTED ->
          "Check the machine's disks, processors and network. It returns once it passes its "
              + "probes.";
      case WRONG_CLOCK -> "Correct the machine's clock.";
      case NO_CLUSTER_TIME ->
          "Start the missing servers, and check all clocks. If they are right but behind the "
              + "retention time, run `froe admin accept-time --confirm`.";
      case RETENTION_LAG ->
          "Check all clocks. If they are right, run `froe admin accept-time --confirm`.";
      case DISK_FULL ->
          "Free space on those disks, or add disks. For DataNodes, `froe table delete` and `froe"
              + " table purge` still work.";
      case LOW_SPACE -> "Add DataNodes or disks, or delete backups and purge deleted tables.";
      case REPLICATION_BROKEN ->
          "Run `froe replication create --restart` on the replica, unless its error names another remedy.";
      case REPLICATION_EXPIRING ->
          "Repair the other site or the link, and raise the primary's retention with `froe table"
              + " set-change-stream`. After it ends, the replica needs a full copy.";
      case REPLICATION_LAG -> "Check the other site and the link. The replica then catches up.";
      case ROLLUP_LAG ->
          "Remove the cause of the error. Without one, split the rollup's ranges. See"
              + " docs/rollups.md.";
      case REPLICA_DEFICIT -> "Stop no DataNode until `froe admin await-replicas` returns.";
    };
  }
}
