package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.RangeStatus;
import io.froe.runtime.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restarted server becomes a standby again, and no range is uncovered meanwhile. */
class StandbyRebalanceTest extends StandbyTestBase {
  private static final String RESTARTED = "server-1";
  private static final int RANGE_COUNT = 6;

  @Test
  void restartedServerGetsItsShareOneRangeAtATime() throws IOException {
    crashStandby(createBuilder());

    cluster.startNode(RESTARTED);

    for (int second = 0; second < 25; second++) {
      table.putRows("row", 10);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(cluster.getAdmin().listRanges(""))
          .allMatch(range -> range.getStandby().getIsReady());
      assertThat(countProbe("standby.move-started") - countProbe("standby.move-finished"))
          .isLessThanOrEqualTo(1);
    }
    assertThat(listStandbys()).filteredOn(RESTARTED::equals).hasSize(RANGE_COUNT / 2);
    assertThat(countProbe("standby.move-started")).isEqualTo(RANGE_COUNT / 2);
    assertThat(crashAndVerify(OWNER)).isEqualTo(RANGE_COUNT);
  }

  @Test
  void restartedServerReplacesItsSubstituteInAFullGroup() throws IOException {
    crashStandby(createBuilder().putSetting("standby.group-size", "1"));

    cluster.startNode(RESTARTED);
    simulation.runFor(Duration.ofSeconds(45));
    writeBacklog();

    assertThat(listStandbys()).containsOnly(RESTARTED);
    assertThat(crashAndVerify(OWNER)).isEqualTo(RANGE_COUNT);
  }

  @Test
  void ownerThatCrashesDuringAMoveIsRecoveredByTheOldStandby() throws IOException {
    crashStandby(createBuilder());
    Cancellable flushFault = failFlushes();
    cluster.startNode(RESTARTED);
    cluster.runUntil(() -> countProbe("standby.move-started") > 0);
    writeBacklog();
    flushFault.cancel();

    assertThat(crashAndVerify(OWNER)).isEqualTo(RANGE_COUNT);
    assertThat(cluster.getAdmin().listRanges(""))
        .extracting(RangeStatus::getServer)
        .containsOnly("server-2");
  }

  private void crashStandby(SimulatedCluster.Builder builder) throws IOException {
    startCluster(builder, "row-2", "row-3", "row-4", "row-5", "row-6");
    writeBacklog();
    cluster.getProcess(RESTARTED).crash();
    cluster.getAdmin().awaitRecoveriesRetired();
    writeBacklog();
    writeBacklog();
    assertThat(listStandbys()).containsOnly("server-2");
  }

  private List<String> listStandbys() {
    return cluster.getAdmin().listRanges("").stream()
        .map(range -> range.getStandby().getServer())
        .toList();
  }
}
