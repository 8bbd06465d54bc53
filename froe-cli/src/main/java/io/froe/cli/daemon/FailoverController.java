package io.froe.cli.daemon;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.config.DaemonSettings;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.time.Duration;
import org.apache.curator.utils.ZKPaths;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.tools.DFSZKFailoverController;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs HDFS's failover controller inside the NameNode's process, so that a crash or a pause of the
 * NameNode ends its ZooKeeper session. The controller stops when ZooKeeper is unreachable or has
 * lost its nodes; this class then creates the nodes and starts it again.
 */
final class FailoverController {
  private static final Logger logger = LoggerFactory.getLogger(FailoverController.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /** The package-private {@code ZKFailoverController.ERR_CODE_NO_ZK}. */
  private static final int NO_ZOOKEEPER_EXIT_CODE = 6;

  private FailoverController() {}

  /** Returns the Hadoop settings of automatic failover. */
  static ImmutableMap<String, String> getDefaults(Settings settings) {
    return ImmutableMap.<String, String>builder()
        .put("dfs.ha.automatic-failover.enabled", "true")
        // The JournalNodes accept one writer at a time, which is the fence.
        .put("dfs.ha.fencing.methods", "shell(true)")
        .put(
            "ha.zookeeper.quorum",
            Joiner.on(',').join(settings.get(DaemonSettings.ZOOKEEPER_ENDPOINTS)))
        .put(
            "ha.zookeeper.parent-znode",
            ZKPaths.makePath(settings.get(DaemonSettings.ZOOKEEPER_ROOT), "namenodes"))
        .put(
            "ha.zookeeper.session-timeout.ms",
            Long.toString(settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT).toMillis()))
        .put("ha.failover-controller.graceful-fence.rpc-timeout.ms", "1000")
        .put("ha.failover-controller.graceful-fence.connection.retries", "0")
        .put("ha.health-monitor.check-interval.ms", "500")
        .put("ha.health-monitor.connect-retry-interval.ms", "200")
        .put("dfs.ha.zkfc.nn.http.timeout.ms", "0")
        // The standby follows the open segment, so that a failover has few edits to load.
        .put("dfs.ha.tail-edits.in-progress", "true")
        .put("dfs.ha.tail-edits.period", "200ms")
        .buildOrThrow();
  }

  static void startController(Configuration configuration, NameNode nameNode) {
    Thread thread =
        new Thread(() -> runController(configuration, nameNode), "froe-failover-controller");
    thread.setDaemon(true);
    thread.start();
  }

  private static void runController(Configuration configuration, NameNode nameNode) {
    Duration standbyDelay =
        Duration.ofMillis(2 * configuration.getLong("ha.zookeeper.session-timeout.ms", 0));
    for (boolean isRestart = false; ; isRestart = true) {
      try {
        // Without -force this creates the parent node if it is missing, and erases nothing.
        int exitCode =
            DFSZKFailoverController.create(configuration)
                .run(new String[] {"-formatZK", "-nonInteractive"});
        if (exitCode != NO_ZOOKEEPER_EXIT_CODE) {
          if (isRestart && !nameNode.isActiveState()) {
            // A wiped ZooKeeper does not know the active NameNode, which exits if it loses.
            Uninterruptibles.sleepUninterruptibly(standbyDelay);
          }
          exitCode = DFSZKFailoverController.create(configuration).run(new String[0]);
        }
        logger.warn("The failover controller ended with exitCode={}; restarting it", exitCode);
      } catch (Exception e) {
        logger.warn("The failover controller failed; restarting it: {}", e.toString());
      }
      Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
    }
  }
}
