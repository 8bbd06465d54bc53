package io.froe.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.AppendEditsRequest;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.DataFile;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.StandbyServiceGrpc;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.server.standby.StandbyHosting;
import io.froe.simulation.FileOperation;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dead owner leaves the routes in one message, and its ranges are assigned in a later one. */
class WarmFileRetentionTest extends RecoveryTestBase {
  private static final String ENDPOINT = "server1:7";

  @ParameterizedTest
  @CsvSource({"5, 0", "31, 1"})
  void standbyKeepsTheFilesOpenUntilTheAssignment(int delaySeconds, int expectedOpenCount)
      throws IOException {
    startCluster(Map.of());
    RecoveryCluster.Server server = getOwner();
    DataFile.Builder file = DataFile.newBuilder().setLength(1024);
    file.getIdBuilder().setIncarnation(server.incarnation).setNumber(1);
    WritableFile output =
        cluster
            .hdfs
            .connectDirectly()
            .createDataFile(StorePaths.getDataFile(server.incarnation, 1));
    output.write(new byte[1024], 0, 1024);
    output.close();
    StandbyHosting hosting =
        new StandbyHosting(
            server.rangeContext, server.transport, server.worker.getAddress(), server.standbyStore);
    server.transport.listen(ENDPOINT, List.of(hosting.createService()));
    applyRouting(
        hosting,
        RoutingUpdate.newBuilder()
            .addServers(ServerAddress.newBuilder().setIncarnation(log.incarnation)));
    AppendEditsRequest.Builder request =
        AppendEditsRequest.newBuilder().setStandby(server.incarnation);
    request
        .addUpdatesBuilder()
        .setOwner(log.incarnation)
        .addRangesBuilder()
        .setEpoch(1)
        .getFilesBuilder()
        .addFiles(file);
    simulation.await(
        UnaryCalls.startCall(
            server.transport.getChannel(ENDPOINT),
            StandbyServiceGrpc.getAppendEditsMethod(),
            request.build(),
            server.transport.createDeadline(HEAL_TIMEOUT)));
    simulation.runFor(Duration.ofSeconds(1));
    long earlierCount = cluster.hdfs.getOperationCount(FileOperation.OPEN);

    applyRouting(hosting, RoutingUpdate.newBuilder().addRemovedServers(log.incarnation));
    simulation.runFor(Duration.ofSeconds(delaySeconds));
    server.rangeContext.getOpenFiles().retainFile(file.build()).openFile();

    assertThat(cluster.hdfs.getOperationCount(FileOperation.OPEN) - earlierCount)
        .isEqualTo(expectedOpenCount);
  }

  private static void applyRouting(StandbyHosting hosting, RoutingUpdate.Builder update) {
    hosting.applyMessage(CoordinatorMessage.newBuilder().setRouting(update).build());
  }
}
