package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.SplitRangeRequest;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby fails in the middle of each operation that changes what it must hold. */
@Tag("full")
class StandbyChangeTest extends StandbyTestBase {
  private enum Operation {
    SPLIT("assignment.range-split"),
    MERGE("assignment.ranges-merged"),
    MOVE("range.before-close-commit"),
    FLUSH("flush.before-commit"),
    TAKEOVER("catalog.takeover-loaded");

    final String probe;

    Operation(String probe) {
      this.probe = probe;
    }
  }

  private enum Fault {
    LAG,
    CRASH,
    PAUSE,
    FULL_DISK,
    CORRUPT_DISK
  }

  static Stream<Arguments> listCases() {
    return Arrays.stream(Operation.values())
        .flatMap(
            operation ->
                Arrays.stream(Fault.values()).map(fault -> Arguments.of(operation, fault)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void recoversTheEditsThatTheStandbyHasMissed(Operation operation, Fault fault)
      throws IOException {
    startCluster(
        createBuilder()
            .putSetting("range.auto-merge", String.valueOf(operation == Operation.MERGE))
            .putSetting("range.merge-delay", "5s"),
        "row-5");
    writeBacklog();
    String standby = findStandby("");
    var injected =
        simulation.triggerOnProbe(operation.probe, process -> injectFault(fault, standby));

    startOperation(operation);
    cluster.runUntil(injected::isDone);
    table.putRows("row", 20);
    table.deleteRow("row-3");

    crashAndVerify(table.findOwner(""));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1000})
  void healsWhileTheDiskOfTheNewOwnerIsStalled(int delaySeconds) throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    String standby = findStandby("");
    cluster.getScratchStore(standby).setDelay(Duration.ofSeconds(delaySeconds));

    cluster.getProcess(OWNER).crash();

    cluster.getAdmin().awaitDeath(cluster.getAdmin().findIncarnation(standby));
    table.verifyRows();
    assertThat(countProbe("health.fence.log-stalled")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 30})
  void neitherFencesNorUsesAStandbyWhoseDiskIsKnownToBeStalled(int stallSeconds)
      throws IOException {
    startCluster(createBuilder());
    writeBacklog();
    cluster.getScratchStore(findStandby("")).setDelay(Duration.ofHours(1));

    table.putRows("row", 20);
    simulation.runFor(Duration.ofSeconds(stallSeconds));

    assertThat(cluster.getAdmin().listRecoveries()).isEmpty();
    crashAndVerify(OWNER);
    assertThat(countProbe("health.fence.log-stalled")).isZero();
  }

  private void startOperation(Operation operation) {
    SplitRangeRequest split = table.createSplit("row-2");
    switch (operation) {
      case SPLIT -> startCall(AdminServiceGrpc.getSplitRangeMethod(), split);
      case MOVE ->
          startCall(
              AdminServiceGrpc.getMoveRangeMethod(),
              MoveRangeRequest.newBuilder()
                  .setTable(split.getTable())
                  .setServer("server-3")
                  .build());
      // Only ranges that have been flushed merge.
      case FLUSH, MERGE ->
          startCall(
              AdminServiceGrpc.getFlushRangesMethod(),
              RangeSelection.newBuilder().setTable(split.getTable()).build());
      case TAKEOVER -> cluster.awaitActiveCoordinator().crash();
    }
  }

  private void injectFault(Fault fault, String standby) {
    switch (fault) {
      case LAG -> cluster.getScratchStore(standby).setDelay(FEED_TIME);
      case CRASH -> cluster.getProcess(standby).crash();
      case PAUSE -> cluster.getProcess(standby).pause();
      case FULL_DISK -> cluster.getScratchStore(standby).setFull(true);
      case CORRUPT_DISK -> cluster.getScratchStore(standby).setCorruptionProbability(1);
    }
  }

  private <Q> void startCall(MethodDescriptor<Q, ?> method, Q request) {
    var unused = cluster.getAdmin().startCall(method, request);
  }
}
