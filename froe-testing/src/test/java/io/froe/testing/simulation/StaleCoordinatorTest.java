package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.ServerMessage;
import io.froe.simulation.SimulatedProcess;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lock service leads the servers back to a coordinator of an earlier term (I6). */
class StaleCoordinatorTest {
  private static final String ENDPOINT = "stale:1";

  @Test
  void serversIgnoreTheAssignmentsOfAnEarlierTerm() throws IOException {
    try (SimulatedCluster cluster = SimulatedCluster.createBuilder(21).startCluster()) {
      cluster.awaitActiveCoordinator().crash();
      SimulatedTable table = createTableInSecondTerm(cluster);
      SimulatedProcess stale = cluster.getSimulation().createProcess("stale");
      StaleService service = new StaleService();
      cluster.getNetwork().connect(stale).listen(ENDPOINT, List.of(service.bindService()));
      cluster.getLockService().connect(stale).joinElection(ENDPOINT, isElected -> {});

      cluster.awaitActiveCoordinator().crash();
      cluster.runUntil(() -> service.sessionCount >= cluster.getServerNames().size());
      cluster.getSimulation().runFor(Duration.ofSeconds(1));

      table.putRows("row", 10);
      table.verifyRows();
      assertThat(cluster.getSimulation().getProbeCount("hosting.older-message-ignored"))
          .isPositive();
    }
  }

  private static SimulatedTable createTableInSecondTerm(SimulatedCluster cluster)
      throws IOException {
    cluster.getAdmin().awaitServing();
    SimulatedTable table = cluster.createTable("row-5");
    table.putRows("row", 10);
    return table;
  }

  /** Answers with the state of the first term, in which there is no table. */
  private static final class StaleService
      extends CoordinatorServiceGrpc.CoordinatorServiceImplBase {
    private int sessionCount;

    @Override
    public StreamObserver<ServerMessage> openSession(StreamObserver<CoordinatorMessage> responses) {
      sessionCount++;
      CoordinatorMessage.Builder snapshot = CoordinatorMessage.newBuilder().setIsSnapshot(true);
      snapshot.getVersionBuilder().setTerm(1).setIndex(1);
      snapshot.getRoutingBuilder().setIsSnapshot(true).setVersion(snapshot.getVersion());
      responses.onNext(snapshot.build());
      return new StreamObserver<>() {
        @Override
        public void onNext(ServerMessage message) {}

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
