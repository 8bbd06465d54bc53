package io.froe.testing.replication;

import static io.froe.testing.replication.TablePair.FAMILY;
import static io.froe.testing.replication.TablePair.assertFailure;
import static io.froe.testing.replication.TablePair.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.Row;
import com.google.rpc.Code;
import io.froe.cli.replication.ReplicatedTable;
import io.froe.cli.replication.UnreplicatedWrites;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.PeerObservation;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.ReplicationUpdate;
import io.froe.protocol.RowChange;
import io.froe.protocol.SavedTable;
import io.froe.simulation.Breakpoint;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former primary gets every row of the new one, and keeps its own writes accessible. */
@Tag("full")
class RejoinTest {
  @Test
  void copiesAllRowsAfterBothSitesWereForced() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.startStreaming();
      pair.verifyReplica(pair.second);
      pair.simulation.triggerOnProbe(
          "replication.primary-draining", promoter -> pair.setLinkOpen(false));
      // The switch starts between two polls of the replica.
      pair.table.putRow("acknowledged", "value");
      assertFailure(Code.ABORTED, "not promoted", () -> pair.promoteReplica(pair.second, false));
      assertThat(pair.readRows(pair.second, pair.table.getName())).isEmpty();
      pair.promoteReplica(pair.second, /* isForced= */ true);
      pair.promoteReplica(pair.first, /* isForced= */ true);
      pair.setLinkOpen(true);

      pair.verifyReplica(pair.second);
    }
  }

  @Test
  void exportsTheSavedWritesByTheirTableAfterAStop() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.table.putRow("acknowledged", "value");
      List<List<Mutation>> expectedChanges = promoteAndExport(pair);
      assertThat(expectedChanges).hasSize(1);
      ReplicatedTable table = pair.openTable(pair.first);
      String name = table.fetchStatus().getTable().getReplication().getUnreplicatedTable();
      table.detachTable();

      List<List<Mutation>> changes = new ArrayList<>();
      UnreplicatedWrites.readChanges(
          new ReplicatedTable(table.environment(), table.client(), name.replaceFirst(".*/", "")),
          change -> changes.add(change.getMutationsList()));

      assertThat(changes).isEqualTo(expectedChanges);
    }
  }

  @Test
  void abortsABackupThatIsPendingAtTheDemotion() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.table.putRow("acknowledged", "value");
      pair.promoteReplica(pair.second, /* isForced= */ true);
      Breakpoint flush = pair.simulation.addBreakpoint("flush.before-commit");
      CreateBackupRequest.Builder request =
          CreateBackupRequest.newBuilder()
              .setParent(pair.table.getName().replaceFirst("/tables/.*", "/clusters/c"))
              .setBackupId("daily");
      request
          .getBackupBuilder()
          .setSourceTable(pair.table.getName())
          .getExpireTimeBuilder()
          .setSeconds(pair.simulation.getWallMicros() / 1_000_000 + 86_400);
      SavedTable backup =
          pair.first.getAdmin().call(AdminServiceGrpc.getCreateBackupMethod(), request.build());
      assertThat(backup.getPendingTableId()).isNotZero();

      pair.setLinkOpen(true);
      pair.verifyReplica(pair.first);
      flush.resume();
      pair.simulation.runFor(Duration.ofSeconds(10));

      GetBackupRequest query =
          GetBackupRequest.newBuilder().setName(backup.getBackupName()).build();
      assertThatThrownBy(
              () -> pair.first.getAdmin().call(AdminServiceGrpc.getGetBackupMethod(), query))
          .hasMessageContaining("NOT_FOUND");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesCellsThatTheNewPrimaryHasLost(boolean losesAfterPromotion) throws IOException {
    try (TablePair pair = new TablePair(9, TablePair.SMALL_LOG_SETTINGS)) {
      pair.startStreaming();
      for (int round = 0; round < 20; round++) {
        pair.table.putRows("row" + round, 10);
        pair.simulation.runFor(Duration.ofMillis(200));
      }
      pair.verifyReplica(pair.second);
      pair.setLinkOpen(false);
      if (losesAfterPromotion) {
        pair.promoteReplica(pair.second, /* isForced= */ true);
      }
      pair.loseEdits(pair.second, "row5");
      pair.second.getAdmin().awaitServing();
      ReplicationStatus status = pair.promoteReplica(pair.second, /* isForced= */ true);
      Set<String> lostKeys = readKeys(pair, pair.first);
      lostKeys.removeAll(readKeys(pair, pair.second));
      assertThat(lostKeys).isNotEmpty();
      pair.setLinkOpen(true);
      pair.verifyReplica(pair.first);

      assertThat(exportKeys(pair, Code.DATA_LOSS, "lost at the new primary")).isEqualTo(lostKeys);
      assertThat(status.getRanges(0).getReplicatedMicros()).isZero();
    }
  }

  @Test
  void copiesNoRowUntilItsCoordinatorKnowsOfALossAtTheNewPrimary() throws IOException {
    try (TablePair pair = new TablePair(9, TablePair.SMALL_LOG_SETTINGS)) {
      pair.startStreaming();
      for (int round = 0; round < 20; round++) {
        pair.table.putRows("row" + round, 10);
        pair.simulation.runFor(Duration.ofMillis(200));
      }
      pair.verifyReplica(pair.second);
      Set<String> lostKeys = readKeys(pair, pair.first);
      pair.setLinkOpen(false);
      for (int index = 0; index < 100; index++) {
        pair.mutateRow(pair.first, "late-" + index, createPut(FAMILY, 1, "v".repeat(5000)));
      }
      pair.promoteReplica(pair.second, /* isForced= */ true);
      pair.simulation.triggerOnProbe("replication.rows-repaired", owner -> pair.setLinkOpen(false));
      pair.setLinkOpen(true);
      pair.awaitState(pair.first, State.COPYING);
      pair.simulation.runFor(Duration.ofSeconds(10));
      pair.loseEdits(pair.second, "row5");
      pair.second.getAdmin().awaitServing();
      lostKeys.removeAll(readKeys(pair, pair.second));
      assertThat(lostKeys).isNotEmpty();

      pair.first.getCoordinatorNames().forEach(name -> pair.first.getProcess(name).pause());
      pair.setLinkOpen(true);
      pair.simulation.runFor(Duration.ofSeconds(25));
      pair.first.getCoordinatorNames().forEach(name -> pair.first.getProcess(name).resume());
      pair.verifyReplica(pair.first);

      assertThat(exportKeys(pair, Code.DATA_LOSS, "lost at the new primary")).containsAll(lostKeys);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesCellsThatARaisedMaxAgeHasKept(boolean isForced) throws IOException {
    try (TablePair pair = new TablePair(2)) {
      setMaxAge(pair, pair.first, Duration.ofSeconds(30));
      pair.startStreaming();
      long nowMillis = pair.simulation.getWallMicros() / 1000;
      pair.mutateRow(pair.first, "row", createPut(FAMILY, nowMillis, "value"));
      pair.verifyReplica(pair.second);
      if (isForced) {
        pair.setLinkOpen(false);
      } else {
        pair.simulation.triggerOnProbe(
            "replication.before-promotion", promoter -> pair.setLinkOpen(false));
      }
      PeerObservation.Builder delayedObservation =
          PeerObservation.newBuilder()
              .setPeer(pair.promoteReplica(pair.second, isForced).getTable());
      setMaxAge(pair, pair.second, Duration.ofDays(30));
      pair.simulation.runFor(Duration.ofSeconds(60));
      pair.first
          .getAdmin()
          .call(AdminServiceGrpc.getFlushRangesMethod(), pair.table.createSelection(""));
      pair.table.compactRanges("");
      pair.first
          .getAdmin()
          .call(
              AdminServiceGrpc.getUpdateReplicationMethod(),
              ReplicationUpdate.newBuilder()
                  .setTable(pair.table.getName())
                  .setObservation(delayedObservation)
                  .build());
      pair.setLinkOpen(true);

      pair.verifyReplica(pair.first);
      assertThat(readKeys(pair, pair.first)).containsExactly("row");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryWriteAccessibleIfTheNewPrimaryIsLost(boolean copiesAllRows) throws IOException {
    try (TablePair pair = new TablePair(3)) {
      for (int index = 0; index < 100; index++) {
        pair.mutateRow(
            pair.first, "row-" + index + "-replicated", createPut(FAMILY, 1, "v".repeat(50_000)));
      }
      pair.startStreaming();
      pair.setLinkOpen(false);
      for (int index = 0; index < 100; index++) {
        pair.mutateRow(pair.first, "row-" + index, createPut(FAMILY, 1, "v".repeat(5000)));
      }
      Set<String> expectedKeys = readKeys(pair, pair.first);
      pair.promoteReplica(pair.second, /* isForced= */ true);
      if (copiesAllRows) {
        setMaxAge(pair, pair.first, Duration.ofDays(100 * 365));
      }
      pair.simulation.triggerOnProbe(
          copiesAllRows ? "replication.page-applied" : "replication.rows-repaired",
          owner -> pair.setLinkOpen(false));
      pair.setLinkOpen(true);
      pair.awaitState(pair.first, State.COPYING);
      pair.simulation.runFor(Duration.ofSeconds(10));

      Set<String> keys = exportKeys(pair, Code.FAILED_PRECONDITION, "still collecting");
      pair.openTable(pair.first).detachTable();
      assertThat(readKeys(pair, pair.first)).hasSizeLessThan(expectedKeys.size());
      keys.addAll(readKeys(pair, pair.first));
      assertThat(keys).isEqualTo(expectedKeys);
      pair.table.putRow("later", "value");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"replication.page-applied", "replication.rows-repaired"})
  void savesWritesBeforeTheNewPrimaryOverwritesThem(String interruptionProbe) throws IOException {
    try (TablePair pair = new TablePair(6)) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      for (int index = 0; index < 100; index++) {
        pair.mutateRow(pair.first, "row-" + index, createPut(FAMILY, 1, "v".repeat(5000)));
      }
      Set<String> expectedKeys = readKeys(pair, pair.first);
      pair.promoteReplica(pair.second, /* isForced= */ true);
      for (String key : expectedKeys) {
        pair.mutateRow(pair.second, key, createPut(FAMILY, 1, "overwritten"));
      }
      pair.simulation.triggerOnProbe(interruptionProbe, owner -> pair.setLinkOpen(false));
      pair.setLinkOpen(true);
      pair.awaitState(pair.first, State.COPYING);
      pair.simulation.runFor(Duration.ofSeconds(10));

      Set<String> exportedKeys = exportKeys(pair, Code.FAILED_PRECONDITION, "still collecting");
      pair.openTable(pair.first).detachTable();
      assertThat(pair.readRows(pair.first, pair.table.getName()))
          .extracting(row -> row.getFamilies(0).getColumns(0).getCells(0).getValue().toStringUtf8())
          .containsOnly("overwritten");
      assertThat(exportedKeys).isEqualTo(expectedKeys);
    }
  }

  @Test
  void exportsARowWhoseWritesExceedTheMemoryOfARead() throws IOException {
    try (TablePair pair = new TablePair(4, Map.of("server.memory", "64MB"))) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      List<List<Mutation>> expected = new ArrayList<>();
      for (int index = 0; index < 60; index++) {
        List<Mutation> mutations =
            List.of(createPut(FAMILY, 1, index + "v".repeat(500_000)), createPut(FAMILY, 2, "v"));
        String key = index == 0 ? "a" : index == 59 ? "z" : "m";
        pair.mutateRow(pair.first, key, mutations.toArray(Mutation[]::new));
        expected.add(mutations);
      }

      assertThat(promoteAndExport(pair).equals(expected)).isTrue();
    }
  }

  @Test
  void savesAMutationInPartsThatFitInACell() throws IOException {
    try (TablePair pair = new TablePair(5, Map.of("server.memory", "64MB"))) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      Mutation put = createPut(FAMILY, 1, "0123456".repeat(350_000));
      pair.mutateRow(pair.first, "row", put);

      assertThat(promoteAndExport(pair).equals(List.of(List.of(put)))).isTrue();
      String tableName = pair.getReplication(pair.first).getUnreplicatedTable();
      assertThat(pair.readRows(pair.first, tableName).get(0).getFamilies(0).getColumnsList())
          .extracting(column -> column.getCells(0).getValue().size())
          .hasSize(3)
          .allMatch(size -> size <= 1 << 20);
    }
  }

  private static List<List<Mutation>> promoteAndExport(TablePair pair) throws IOException {
    pair.promoteReplica(pair.second, /* isForced= */ true);
    pair.setLinkOpen(true);
    pair.verifyReplica(pair.first);
    List<RowChange> changes = new ArrayList<>();
    UnreplicatedWrites.readChanges(pair.openTable(pair.first), changes::add);
    return changes.stream().map(RowChange::getMutationsList).toList();
  }

  private static Set<String> exportKeys(TablePair pair, Code expectedCode, String expectedMessage) {
    Set<String> keys = new TreeSet<>();
    assertFailure(
        expectedCode,
        expectedMessage,
        () ->
            UnreplicatedWrites.readChanges(
                pair.openTable(pair.first), change -> keys.add(change.getRowKey().toStringUtf8())));
    return keys;
  }

  private static Set<String> readKeys(TablePair pair, SimulatedCluster site) throws IOException {
    Set<String> keys = new TreeSet<>();
    for (Row row : pair.readRows(site, pair.table.getName())) {
      keys.add(row.getKey().toStringUtf8());
    }
    return keys;
  }

  private static void setMaxAge(TablePair pair, SimulatedCluster site, Duration maxAge)
      throws IOException {
    ColumnFamily.Builder family = ColumnFamily.newBuilder();
    family.getGcRuleBuilder().getMaxAgeBuilder().setSeconds(maxAge.toSeconds());
    pair.modifyFamily(site, Modification.newBuilder().setId(FAMILY).setUpdate(family));
  }
}
