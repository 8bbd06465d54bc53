package io.froe.testing.replication;

import static io.froe.testing.replication.TablePair.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.Mutation.DeleteFromRow;
import com.google.bigtable.v2.Row;
import com.google.common.collect.Iterables;
import com.google.rpc.Code;
import io.froe.cli.replication.UnreplicatedWrites;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.LocalMirror;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationServiceGrpc;
import io.froe.protocol.RowChange;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedProcess;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site that lacks changes, because they have expired or were lost, never looks complete. */
@Tag("full")
class ReplicaGapTest {
  @Test
  void stopsAtAnExpiredPositionUntilItIsCopiedAgain() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.table.putRows("row", 5);
      pair.startStreaming();
      List<Row> rows = pair.readRows(pair.second, pair.table.getName());
      pair.setLinkOpen(false);
      pair.table.putRow("row-1", "expired");
      pair.expireChanges(pair.first);
      pair.table.putRow("row-1", "retained");
      pair.setLinkOpen(true);

      pair.awaitBrokenReplica();
      assertThat(pair.readRows(pair.second, pair.table.getName())).isEqualTo(rows);
      pair.createReplica(pair.createRequest().setRestartsCopy(true));
      pair.verifyReplica(pair.second);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAfterACatalogRestoreThatMayLoseEdits(boolean isAtPrimary, @TempDir Path directory)
      throws IOException {
    try (TablePair pair = new TablePair(2)) {
      pair.table.putRows("row", 5);
      pair.startStreaming();
      SimulatedCluster site = isAtPrimary ? pair.first : pair.second;
      FileStore store = site.getHdfs().connectDirectly();
      LocalMirror copy = new LocalMirror(directory);
      pair.simulation.runFor(Duration.ofSeconds(2));
      copy.updateFrom(store);
      pair.table.putRows("row", 10);
      pair.verifyReplica(pair.second);
      restoreCatalog(pair, site, copy);

      pair.awaitBrokenReplica();
      pair.createReplica(pair.createRequest().setRestartsCopy(true));
      pair.table.putRows("row", 10);
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  void savesTheCellsOfANewFamilyAfterBothSitesWereForced() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.startStreaming();
      pair.simulation.triggerOnProbe(
          "replication.primary-draining", promoter -> pair.setLinkOpen(false));
      assertFailure(Code.ABORTED, "not promoted", () -> pair.promoteReplica(pair.second, false));
      pair.promoteReplica(pair.second, /* isForced= */ true);
      pair.promoteReplica(pair.first, /* isForced= */ true);
      createFamily(pair, pair.second);
      pair.mutateRow(pair.second, "unreplicated", TablePair.createPut("added", 1, "value"));
      pair.modifyFamily(
          pair.first,
          Modification.newBuilder().setId("other").setCreate(ColumnFamily.getDefaultInstance()));
      pair.setLinkOpen(true);
      pair.verifyReplica(pair.second);

      List<RowChange> changes = new ArrayList<>();
      UnreplicatedWrites.readChanges(pair.openTable(pair.second), changes::add);
      assertThat(changes)
          .flatExtracting(RowChange::getMutationsList)
          .containsOnly(TablePair.createPut("added", 1, "value"));
    }
  }

  /** The restore and the promotion both skip 1,000 IDs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerPrimaryKeepsTheRowsOfAConflictingFamily(boolean isIdInUse, @TempDir Path directory)
      throws IOException {
    try (TablePair pair = new TablePair(2)) {
      pair.table.putRows("row", 5);
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.promoteReplica(pair.second, /* isForced= */ true);
      LocalMirror copy = new LocalMirror(directory);
      pair.simulation.runFor(Duration.ofSeconds(2));
      copy.updateFrom(pair.first.getHdfs().connectDirectly());
      restoreCatalog(pair, pair.first, copy);
      pair.first.getAdmin().awaitServing();
      createFamily(pair, pair.first);
      pair.mutateRow(pair.first, "unreplicated", TablePair.createPut("added", 1, "value"));
      List<Row> rows = pair.readRows(pair.first, pair.table.getName());
      if (isIdInUse) {
        pair.modifyFamily(
            pair.second,
            Modification.newBuilder().setId("other").setCreate(ColumnFamily.getDefaultInstance()));
      }
      pair.setLinkOpen(true);

      pair.awaitBrokenReplica();
      pair.simulation.runFor(Duration.ofSeconds(10));
      assertThat(pair.getStatus(pair.first).getSummary().getError()).contains("family IDs");
      assertThat(pair.getReplication(pair.first).getState()).isEqualTo(State.COPYING);
      CreateReplicaRequest.Builder restart =
          pair.createRequest()
              .clearSourceEndpoints()
              .addAllSourceEndpoints(pair.second.getServerEndpoints())
              .setRestartsCopy(true);
      assertFailure(
          Code.FAILED_PRECONDITION,
          "family IDs",
          () ->
              pair.callServer(
                  pair.first, ReplicationServiceGrpc.getCreateReplicaMethod(), restart.build()));
      assertThatThrownBy(
              () -> UnreplicatedWrites.readChanges(pair.openTable(pair.first), change -> {}))
          .hasMessageContaining("has saved no unreplicated writes");
      pair.openTable(pair.first).detachTable();
      assertThat(pair.readRows(pair.first, pair.table.getName())).isEqualTo(rows);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/forced-promotions-use-family-ids.md",
      withExceptions = AssertionError.class)
  void createsAFamilyAfterSeventyForcedPromotions() throws IOException {
    try (TablePair pair = new TablePair(1)) {
      pair.startStreaming();
      for (int round = 0; round < 35; round++) {
        pair.promoteReplica(pair.second, /* isForced= */ true);
        pair.verifyReplica(pair.first);
        pair.promoteReplica(pair.first, /* isForced= */ true);
        pair.verifyReplica(pair.second);
      }

      assertThatNoException().isThrownBy(() -> createFamily(pair, pair.first));
    }
  }

  @Test
  void drainedPrimaryThatLosesEditsBeforeItsDemotionIsCopiedAgain() throws IOException {
    try (TablePair pair = new TablePair(9, TablePair.SMALL_LOG_SETTINGS)) {
      pair.startStreaming();
      for (int round = 0; round < 10; round++) {
        pair.table.putRows("row" + round, 10);
      }
      pair.simulation.triggerOnProbe(
          "replication.before-promotion", promoter -> pair.setLinkOpen(false));
      pair.promoteReplica(pair.second, /* isForced= */ false);
      pair.loseEdits(pair.first, "row5");
      pair.setLinkOpen(true);

      pair.verifyReplica(pair.first);
      pair.table.verifyRows();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerPrimarySavesExpiredUnreplicatedWrites(boolean changesFamilies) throws IOException {
    try (TablePair pair = new TablePair(3)) {
      promoteAndExpireUnreplicatedWrite(pair);
      if (changesFamilies) {
        createFamily(pair, pair.first);
      }
      // The new primary's stream is complete, and this change would remove the expired write.
      pair.mutateRow(
          pair.second,
          "expired",
          Mutation.newBuilder().setDeleteFromRow(DeleteFromRow.getDefaultInstance()).build());
      pair.setLinkOpen(true);
      pair.verifyReplica(pair.first);

      List<RowChange> changes = exportIncompleteWrites(pair);
      assertThat(changes.stream().map(change -> change.getRowKey().toStringUtf8()).distinct())
          .containsExactly("expired", "retained");
      assertThat(changes.get(0).getCommitMicros()).isZero();
      assertThat(changes.get(0).getMutationsList())
          .anyMatch(mutation -> mutation.getSetCell().getValue().toStringUtf8().equals("value"));
      assertThat(Iterables.getLast(changes).getCommitMicros()).isPositive();
    }
  }

  @Test
  void formerPrimarySavesExpiredCellsOfItsOwnFamilyThroughACrash() throws IOException {
    try (TablePair pair = new TablePair(5, "row-5")) {
      pair.table.putRows("equal", 100);
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.promoteReplica(pair.second, /* isForced= */ true);
      createFamily(pair, pair.first);
      createFamily(pair, pair.second);
      Map<String, List<Mutation>> expected = new TreeMap<>();
      for (int index = 0; index < 100; index++) {
        Mutation put = TablePair.createPut("added", index, "v".repeat(5000) + index);
        pair.mutateRow(pair.first, "row-" + index, put);
        expected.put("row-" + index, List.of(put));
      }
      pair.mutateRow(pair.second, "row-7", TablePair.createPut("added", 7, "second"));
      pair.expireChanges(pair.first);
      pair.simulation.triggerOnProbe(
          "replication.rows-compared",
          owner -> pair.simulation.schedule(Duration.ofMillis(50), owner::crash));
      pair.setLinkOpen(true);
      pair.verifyReplica(pair.first);

      assertThat(exportIncompleteWrites(pair))
          .extracting(
              change -> Map.entry(change.getRowKey().toStringUtf8(), change.getMutationsList()))
          .isEqualTo(List.copyOf(expected.entrySet()));
      assertThat(pair.getStatus(pair.first).getTable().getFamiliesList())
          .isEqualTo(pair.getStatus(pair.second).getTable().getFamiliesList());
    }
  }

  @Test
  void primaryKeepsTheLagThroughARestartOfItsCoordinator() throws IOException {
    try (TablePair pair = new TablePair(4)) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.simulation.runFor(Duration.ofSeconds(20));
      pair.first.awaitActiveCoordinator().crash();
      pair.first.startStoppedNodes();
      pair.first.awaitActiveCoordinator();

      assertThat(pair.getStatus(pair.first).getSummary().getLagMicros()).isGreaterThan(20_000_000);
      pair.setLinkOpen(true);
      pair.first
          .getAdmin()
          .waitUntil(
              "the lag is under 1 s",
              () -> pair.getStatus(pair.first).getSummary().getLagMicros() < 1_000_000);
    }
  }

  private static void promoteAndExpireUnreplicatedWrite(TablePair pair) throws IOException {
    pair.table.putRows("row", 5);
    pair.startStreaming();
    pair.setLinkOpen(false);
    pair.table.putRow("expired", "value");
    pair.promoteReplica(pair.second, /* isForced= */ true);
    pair.expireChanges(pair.first);
    pair.table.putRow("retained", "value");
  }

  private static void restoreCatalog(TablePair pair, SimulatedCluster site, LocalMirror copy)
      throws IOException {
    site.getAdmin().call(AdminServiceGrpc.getFlushRangesMethod(), pair.table.createSelection(""));
    site.getNodeNames().forEach(name -> site.getProcess(name).crash());
    site.getHdfs().connectDirectly().delete("/mirror");
    SimulatedProcess tool = pair.simulation.createProcess("tool");
    new CatalogRestorer(tool, site.getHdfs().connect(tool), List.of(copy))
        .restoreCatalog("/evidence");
    site.startStoppedNodes();
  }

  private static void createFamily(TablePair pair, SimulatedCluster site) throws IOException {
    pair.modifyFamily(
        site,
        Modification.newBuilder().setId("added").setCreate(ColumnFamily.getDefaultInstance()));
  }

  private static List<RowChange> exportIncompleteWrites(TablePair pair) {
    List<RowChange> changes = new ArrayList<>();
    assertFailure(
        Code.DATA_LOSS,
        "had expired",
        () -> UnreplicatedWrites.readChanges(pair.openTable(pair.first), changes::add));
    return changes;
  }
}
