package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client has the new route of a dead server's range before the new owner has its assignment. */
class LaggingOwnerTest extends StandbyTestBase {
  @ParameterizedTest
  @ValueSource(ints = {700, 800, 900})
  void heldRequestsFollowTheAssignmentWithoutABackoff(int lagMillis) throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    String standby = findStandby("");
    String coordinator = cluster.awaitActiveCoordinator().getHost();
    cluster.getProcess(OWNER).crash();
    cluster.runUntilProbe("recovery.death-appended");
    cluster.getNetwork().blockLink(coordinator, standby);
    CompletableFuture<?> requests =
        CompletableFuture.allOf(table.startPut("row-1", "value"), table.startGet("row-2"));
    simulation.runFor(Duration.ofMillis(lagMillis));
    assertThat(requests).isNotDone();

    cluster.getNetwork().unblockLink(coordinator, standby);
    simulation.runFor(Duration.ofMillis(25));

    assertThat(requests).isCompleted();
    assertThat(countProbe("api.await-assignment")).isOne();
    table.verifyRows();
  }
}
