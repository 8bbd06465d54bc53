package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.RangeSelection;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.grpc.Status.Code;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a table while server-0, which owns row "a", is cut off from the coordinators. */
final class SchemaChangeOrderTest {
  private static final Duration LONG_AGE = Duration.ofHours(1);

  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final AgedTable table = new AgedTable(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "schema.suspending", "schema.suspended"})
  void returnsNoExpiredCellAfterTheMaxAgeIsRaised(String probe) throws IOException {
    table.createWithRows(Duration.ofSeconds(3));
    partitionAt(probe);
    CompletableFuture<?> change = table.startRuleChange(LONG_AGE);
    List<Boolean> presences = new ArrayList<>();
    table.readPresence("server-0", "a").ifPresent(presences::add);
    simulation.runFor(Duration.ofMillis(3500));
    table.readPresence("server-0", "a").ifPresent(presences::add);
    setPartitioned(false);
    simulation.await(change);
    cluster.getAdmin().awaitServing();
    presences.add(table.readPresence("server-1", "a").orElseThrow());

    assertThat(presences).isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void compactsNoCellWhoseMaxAgeWasRaisedBeforeItExpired() throws IOException {
    table.createWithRows(Duration.ofSeconds(60));
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getFlushRangesMethod(),
            RangeSelection.newBuilder().setTable(AgedTable.NAME).build());
    simulation.runFor(Duration.ofSeconds(57));
    partitionAt("schema.suspended");
    simulation.await(table.startRuleChange(LONG_AGE));
    simulation.runFor(Duration.ofSeconds(6));
    setPartitioned(false);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(table.readPresence("server-1", "a")).contains(true);
  }

  @Test
  void returnsNoCellThatExpiredOnAnOwnerWhoseClockIsSlightlyAhead() throws IOException {
    table.createWithRows(Duration.ofSeconds(6));
    cluster.setClockOffset("server-0", Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(table.readPresence("server-0", "a")).contains(false);

    simulation.await(table.startRuleChange(LONG_AGE));

    assertThat(table.readPresence("server-0", "a")).contains(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "schema.suspending", "schema.suspended"})
  void losesNoWriteAfterADeletionAndACreationTimeOut(String probe) throws IOException {
    table.createWithRows(LONG_AGE);
    partitionAt(probe);
    table.awaitCode(table.startDeletion(AgedTable.TIMEOUT));
    table.awaitCode(table.startCreation(LONG_AGE, AgedTable.TIMEOUT));
    Code writeCode = table.writeCell("server-0", "b", AgedTable.FAMILY);
    setPartitioned(false);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(table.readPresence("server-1", "b").orElse(false)).isEqualTo(writeCode == Code.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "schema.suspending", "schema.suspended"})
  void deniesNoTableThatAnotherServerHasShown(String probe) throws IOException {
    partitionAt(probe);
    CompletableFuture<?> creation = table.startCreation(LONG_AGE, Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(1));
    Code lookupCode =
        table.awaitCode(
            table.startCall(
                "server-1",
                BigtableTableAdminGrpc.getGetTableMethod(),
                GetTableRequest.newBuilder().setName(AgedTable.NAME).build(),
                AgedTable.TIMEOUT));

    assertThat(table.writeCell("server-0", "a", AgedTable.FAMILY))
        .isEqualTo(lookupCode == Code.OK ? Code.UNAVAILABLE : Code.NOT_FOUND);
    assertThat(table.awaitCode(creation)).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "schema.suspending", "schema.suspended"})
  void acceptsNoWriteToAFamilyThatAnotherServerHasDenied(String probe) throws IOException {
    table.createWithRows(LONG_AGE);
    partitionAt(probe);
    CompletableFuture<?> drop =
        table.startModification(Modification.newBuilder().setId(AgedTable.FAMILY).setDrop(true));
    simulation.runFor(Duration.ofSeconds(1));
    Code healthyCode = table.writeCell("server-1", "z", AgedTable.FAMILY);

    assertThat(healthyCode).isIn(Code.OK, Code.NOT_FOUND);
    assertThat(table.writeCell("server-0", "a", AgedTable.FAMILY))
        .isEqualTo(healthyCode == Code.OK ? Code.OK : Code.UNAVAILABLE);
    assertThat(table.awaitCode(drop)).isEqualTo(Code.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadServerDeniesNoNewTableOrFamily(boolean hasTable) throws IOException {
    if (hasTable) {
      table.createWithRows(LONG_AGE);
    }
    cluster.setControlPlaneReachable("server-0", false);
    cluster.getHdfs().setHostReachable("server-0", false);
    CompletableFuture<?> change =
        hasTable
            ? table.startModification(
                Modification.newBuilder().setId("new").setCreate(ColumnFamily.getDefaultInstance()))
            : table.startCreation(LONG_AGE, Duration.ofMinutes(1));
    simulation.await(change);

    assertThat(cluster.getProcess("server-0").isAlive()).isTrue();
    assertThat(table.writeCell("server-0", "a", hasTable ? "new" : AgedTable.FAMILY))
        .isNotIn(Code.OK, Code.NOT_FOUND);
  }

  @Test
  void resumesTheTableAfterTheCoordinatorCrashesDuringASuspension() throws IOException {
    table.createWithRows(LONG_AGE);
    simulation.triggerOnProbe("schema.suspended", SimulatedProcess::crash);

    assertThat(table.awaitCode(table.startDeletion(Duration.ofMinutes(1)))).isEqualTo(Code.UNKNOWN);
    cluster.getAdmin().awaitServing();

    assertThat(table.readPresence("server-0", "a")).contains(true);
  }

  /** Starts the partition at {@code probe}, or now if it is empty. */
  private void partitionAt(String probe) {
    if (probe.isEmpty()) {
      setPartitioned(true);
    } else {
      simulation.triggerOnProbe(probe, process -> setPartitioned(true));
    }
  }

  private void setPartitioned(boolean isPartitioned) {
    cluster
        .getCoordinatorNames()
        .forEach(name -> cluster.setLinkOpen("server-0", name, !isPartitioned));
  }
}
