package io.froe.cli.rolling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.froe.daemon.verdict.Problems;
import io.froe.protocol.ClusterProblem;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("full")
final class RollingRestartTest {
  private static final VersionInterval PREVIOUS_VERSIONS =
      ProtocolVersion.createInterval(ClusterVersion.PREVIOUS - 1, ClusterVersion.PREVIOUS);

  private FakeCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new FakeCluster();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void restartsADrainedServerBeforeItDrainsAnother() throws IOException {
    cluster.drainedNames.add("server-1");

    cluster.restartNodes("server");

    assertThat(cluster.restartedNames).containsExactly("server-1", "server-0");
  }

  @Test
  void keepsTheActiveCoordinatorWhileNoStandbyCanTakeOver() {
    cluster.verdict.addProblems(
        Problems.createProblem(ClusterProblem.Cause.NO_STANDBY_COORDINATOR, "No standby reports."));

    assertThat(runUntilTimeout("coordinator")).doesNotContain("coordinator-0");
  }

  @Test
  void keepsTheActiveCoordinatorWhileTheStandbyDoesNotReadTheCatalog() {
    cluster.standbyStatus.setFollowsCatalog(false);

    assertThat(runUntilTimeout("coordinator-0")).isEmpty();
  }

  @Test
  void keepsTheActiveCoordinatorWhileTheStandbyLacksTheClusterVersion() {
    cluster.standbyStatus.clearFollowsCatalog().setSupportedVersions(PREVIOUS_VERSIONS);

    assertThat(runUntilTimeout("coordinator-0")).isEmpty();
  }

  @Test
  void acceptsAStandbyOfThePreviousReleaseBeforeFinalization() throws IOException {
    cluster.standbyStatus.clearFollowsCatalog().setSupportedVersions(PREVIOUS_VERSIONS);
    cluster.verdict.getCoordinatorBuilder().setClusterVersion(ClusterVersion.PREVIOUS);

    cluster.restartNodes("coordinator");

    assertThat(cluster.restartedNames).containsExactly("coordinator-1", "coordinator-0");
  }

  @Test
  void keepsTheActiveCoordinatorWhileAStandbyOfThePreviousReleaseReachesNoNameNode() {
    cluster.standbyStatus.clearFollowsCatalog().setSupportedVersions(PREVIOUS_VERSIONS);
    cluster.verdict.getCoordinatorBuilder().setClusterVersion(ClusterVersion.PREVIOUS);
    cluster.metricsText = "froe_hdfs_datanodes_live NaN\n";

    assertThat(runUntilTimeout("coordinator-0")).isEmpty();
  }

  /** These are the responses of such a standby. The gauge is the NameNode's count. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/rollback-accepts-unusable-standby.md",
      withExceptions = AssertionError.class)
  void keepsTheActiveCoordinatorWhileAStandbyOfThePreviousReleaseReachesNoDataNode() {
    cluster.standbyStatus.clearFollowsCatalog().setSupportedVersions(PREVIOUS_VERSIONS);
    cluster.verdict.getCoordinatorBuilder().setClusterVersion(ClusterVersion.PREVIOUS);

    Throwable failure = catchThrowable(() -> cluster.restartNodes("coordinator-0"));

    assertThat(cluster.restartedNames).as("restarted nodes, failure=%s", failure).isEmpty();
  }

  @Test
  void restartsAnUnusableStandbyToRepairIt() throws IOException {
    cluster.standbyStatus.setFollowsCatalog(false);
    cluster.restartListener = () -> cluster.standbyStatus.setFollowsCatalog(true);

    cluster.restartNodes("coordinator");

    assertThat(cluster.restartedNames).containsExactly("coordinator-1", "coordinator-0");
  }

  @Test
  void keepsTheLastThreeWritableDataNodes() {
    cluster.fullNames.add("datanode-3");

    assertThat(runUntilTimeout("datanode-1")).isEmpty();
  }

  @Test
  void keepsTheLastThreeDataNodesInService() {
    cluster.retiredNames.add("datanode-3");

    assertThat(runUntilTimeout("datanode-1")).isEmpty();
  }

  @Test
  void restartsTheFullDataNodeItself() throws IOException {
    cluster.fullNames.add("datanode-3");

    cluster.restartNodes("datanode-3");

    assertThat(cluster.restartedNames).containsExactly("datanode-3");
  }

  @Test
  void stopsNoDataNodeWhileTheBlockPlacementIsUnknown() {
    cluster.missingAttributes.add("BadlyDistributedBlocks");

    assertThat(runUntilTimeout("datanode-1")).isEmpty();
  }

  @Test
  void stopsNoDataNodeBeforeTheFirstBlockReports() {
    cluster.blockReportCount = 0;

    assertThat(runUntilTimeout("datanode-1")).isEmpty();
  }

  /** Returns the names of the nodes that were restarted before the expected timeout. */
  private List<String> runUntilTimeout(String selector) {
    cluster.waitTimeout = Duration.ofMillis(500);
    assertThat(catchThrowable(() -> cluster.restartNodes(selector)))
        .hasMessageStartingWith("DEADLINE_EXCEEDED");
    return cluster.restartedNames;
  }
}
