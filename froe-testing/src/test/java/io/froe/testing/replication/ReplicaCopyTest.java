package io.froe.testing.replication;

import static io.froe.testing.replication.TablePair.FAMILY;
import static io.froe.testing.replication.TablePair.assertFailure;
import static io.froe.testing.replication.TablePair.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.FroeClient;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationServiceGrpc;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.SimulatedProcess;
import io.froe.testing.history.RowCodec;
import io.froe.testing.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The creation of a replica, and its stream. Each put also adds to a sum, so a repeat shows. */
class ReplicaCopyTest {
  @Test
  void copiesATableThatIsWrittenAtTheRateLimit() throws IOException {
    try (TablePair pair = new TablePair(1, "row-3")) {
      pair.table.putRows("row", 600);
      long startNanos = pair.simulation.getNowNanos();
      pair.createReplica(pair.createRequest().setCopyBytesPerSecond(10_000));

      assertFailure(
          Code.FAILED_PRECONDITION,
          "COPYING",
          () -> pair.readRows(pair.second, pair.table.getName()));
      assertFailure(
          Code.FAILED_PRECONDITION, "COPYING", () -> pair.promoteReplica(pair.second, true));
      for (int round = 0; pair.getReplication(pair.second).getState() == State.COPYING; round++) {
        pair.table.putRow("row-" + round * 37 % 600, "changed");
        if (round == 20) {
          pair.table.dropRows("row-1");
        }
        pair.simulation.runFor(Duration.ofMillis(50));
      }

      assertThat(pair.simulation.getNowNanos() - startNanos).isGreaterThan(3_000_000_000L);
      assertThat(pair.simulation.getProbeCount("replication.change-skipped")).isPositive();
      pair.verifyReplica(pair.second);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void appliesEachEditOnceWhenOwnersCrashAfterAPage(boolean isStreaming) throws IOException {
    try (TablePair pair = new TablePair(2, "row-3")) {
      pair.table.putRows("row", 100);
      pair.createReplica(pair.createRequest().setCopyBytesPerSecond(isStreaming ? 0 : 4000));
      if (isStreaming) {
        pair.awaitState(pair.second, State.STREAMING);
      }
      for (int round = 0; round < 4; round++) {
        Duration delay = Duration.ofNanos(round * 700_000L);
        CompletableFuture<SimulatedProcess> crash =
            pair.simulation.triggerOnProbe(
                "replication.page-applied", owner -> pair.simulation.schedule(delay, owner::crash));
        pair.table.putRows("row", 100);
        pair.simulation.await(crash);
        pair.simulation.runFor(Duration.ofSeconds(1));
        pair.second.startStoppedNodes();
      }
      pair.first.getProcess(pair.findOwner(pair.first, 0)).crash();
      pair.table.putRows("row", 20);

      pair.verifyReplica(pair.second);
      pair.second.restartAfterPowerLoss();
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  @Tag("full")
  void followsSplitsAndMergesOfBothSites() throws IOException {
    Map<String, String> settings = Map.of("range.auto-merge", "true", "range.merge-delay", "3s");
    try (TablePair pair = new TablePair(3, settings)) {
      pair.startStreaming();
      pair.table.splitRange("row-3");
      pair.table.splitRange("row-7");
      pair.second
          .getAdmin()
          .call(AdminServiceGrpc.getSplitRangeMethod(), pair.table.createSplit("row-5"));
      pair.table.putRows("row", 100);
      pair.verifyReplica(pair.second);
      assertThat(pair.simulation.getProbeCount("replication.follower-split")).isPositive();

      pair.setLinkOpen(false);
      pair.table.putRows("row", 100);
      pair.table.dropRows("row-4");
      pair.table.putRows("row", 45);
      pair.setLinkOpen(true);
      pair.verifyReplica(pair.second);

      pair.table.dropRows("row");
      pair.table.compactRanges("");
      for (SimulatedCluster site : List.of(pair.first, pair.second)) {
        site.getAdmin()
            .call(AdminServiceGrpc.getCompactRangesMethod(), pair.table.createSelection(""));
        site.getAdmin()
            .waitUntil("all ranges have merged", () -> site.getAdmin().listRanges("").size() == 1);
      }
      pair.table.putRows("row", 100);
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  void refusesEveryKindOfWrite() throws IOException {
    try (TablePair pair = new TablePair(4)) {
      pair.table.putRows("row", 3);
      pair.startStreaming();
      String name = pair.table.getName();
      FroeClient client = pair.second.getClient();
      ByteString key = ByteString.copyFromUtf8("row-0");
      Mutation put = createPut(FAMILY, 1, "value");

      for (CompletableFuture<?> write :
          List.of(
              client.mutateRow(
                  MutateRowRequest.newBuilder()
                      .setTableName(name)
                      .setRowKey(key)
                      .addMutations(put)
                      .build()),
              client.checkAndMutateRow(
                  CheckAndMutateRowRequest.newBuilder()
                      .setTableName(name)
                      .setRowKey(key)
                      .addTrueMutations(put)
                      .build()),
              client.readModifyWriteRow(
                  ReadModifyWriteRowRequest.newBuilder()
                      .setTableName(name)
                      .setRowKey(key)
                      .addRules(
                          ReadModifyWriteRule.newBuilder()
                              .setFamilyName(FAMILY)
                              .setIncrementAmount(1))
                      .build()),
              client.dropRowRange(
                  DropRowRangeRequest.newBuilder().setName(name).setRowKeyPrefix(key).build()))) {
        assertFailure(Code.FAILED_PRECONDITION, "primary", () -> pair.simulation.await(write));
      }
      assertFailure(
          Code.FAILED_PRECONDITION,
          "primary",
          () ->
              pair.modifyFamily(
                  pair.second, Modification.newBuilder().setId(FAMILY).setDrop(true)));
      pair.verifyReplica(pair.second);

      pair.callServer(
          pair.second, ReplicationServiceGrpc.getDetachTableMethod(), pair.createQuery());
      pair.mutateRow(pair.second, "row-0", put);
      assertFailure(
          Code.ALREADY_EXISTS, "not the replica", () -> pair.createReplica(pair.createRequest()));
    }
  }

  /** Which version survives each delete depends on the rule that was in force at the time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void appliesGcRulesAtTheirPositionInTheStream(boolean crashesPrimary) throws IOException {
    try (TablePair pair = new TablePair(5, "m")) {
      pair.startStreaming();
      pair.setLinkOpen(false);
      Mutation.Builder deletion = Mutation.newBuilder();
      deletion
          .getDeleteFromColumnBuilder()
          .setFamilyName(FAMILY)
          .getTimeRangeBuilder()
          .setStartTimestampMicros(3000);
      for (int maxVersions : new int[] {1, 5, 2}) {
        for (String key : List.of("a" + maxVersions, "z" + maxVersions)) {
          pair.mutateRow(
              pair.first,
              key,
              createPut(FAMILY, 1, "1"),
              createPut(FAMILY, 2, "2"),
              createPut(FAMILY, 3, "3"));
          pair.mutateRow(pair.first, key, deletion.build());
        }
        if (crashesPrimary && maxVersions == 5) {
          pair.first.getProcess(pair.findOwner(pair.first, 1)).crash();
        }
        setMaxVersions(pair, maxVersions);
      }
      pair.modifyFamily(
          pair.first,
          Modification.newBuilder().setId("added").setCreate(ColumnFamily.getDefaultInstance()));
      pair.mutateRow(pair.first, "a", createPut("added", 1, "value"));
      pair.setLinkOpen(true);

      pair.verifyReplica(pair.second);
      assertThat(pair.simulation.getProbeCount("replication.await-rule-change")).isPositive();
      assertThat(pair.readRows(pair.second, pair.table.getName())).hasSize(5);
    }
  }

  @Test
  @Tag("full")
  void appliesAGcRuleAfterTheEarlierWritesOfMergedRangesWithSkewedClocks() throws IOException {
    relaxGcRuleAndMergeSkewedRanges(/* crashesOwner= */ false);
  }

  @Test
  @Tag("full")
  void appliesAGcRuleAfterThoseWritesIfAnOwnerDiedBeforeItsMark() throws IOException {
    relaxGcRuleAndMergeSkewedRanges(/* crashesOwner= */ true);
  }

  private static void relaxGcRuleAndMergeSkewedRanges(boolean crashesOwner) throws IOException {
    Map<String, String> settings = Map.of("range.auto-merge", "true", "range.merge-delay", "5s");
    try (TablePair pair = new TablePair(10, settings)) {
      setMaxVersions(pair, 1);
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.table.splitRange("m");
      pair.table.moveRange("a", "server-0");
      pair.table.moveRange("z", "server-1");
      pair.first.setClockOffset("server-0", Duration.ofSeconds(8));
      pair.simulation.runFor(Duration.ofSeconds(1));
      pair.mutateRow(pair.first, "a", createPut(FAMILY, 1, "1"), createPut(FAMILY, 2, "2"));
      if (crashesOwner) {
        pair.simulation.triggerOnProbe(
            "schema.suspended", coordinator -> pair.first.getProcess("server-1").crash());
      }
      setMaxVersions(pair, 5);
      pair.mutateRow(pair.first, "z", createPut(FAMILY, 1, "1"), createPut(FAMILY, 2, "2"));
      // The ranges are due to merge after 5 s.
      pair.simulation.runFor(Duration.ofSeconds(40));
      pair.setLinkOpen(true);
      pair.simulation.runFor(Duration.ofSeconds(15));

      pair.verifyReplica(pair.second);
      pair.first
          .getAdmin()
          .waitUntil("the ranges merge", () -> pair.first.getAdmin().listRanges("").size() == 1);
      pair.verifyReplica(pair.second);
    }
  }

  private static void setMaxVersions(TablePair pair, int maxVersions) throws IOException {
    pair.modifyFamily(
        pair.first,
        Modification.newBuilder()
            .setId(FAMILY)
            .setUpdate(
                ColumnFamily.newBuilder()
                    .setGcRule(GcRule.newBuilder().setMaxNumVersions(maxVersions))));
  }

  @Test
  @Tag("full")
  void passesADropAfterTwoOwnersDiedDuringItsExpansion() throws IOException {
    try (TablePair pair = new TablePair(12)) {
      pair.table.putRows("row", 5);
      pair.startStreaming();
      for (int round = 0; round < 2; round++) {
        Breakpoint expansion = pair.simulation.addBreakpoint("changes.drop-expanded");
        if (round == 0) {
          pair.table.dropRows("row");
        }
        pair.first.runUntil(expansion::isReached);
        pair.simulation.runFor(Duration.ofSeconds(1));
        pair.first.getProcess(pair.findOwner(pair.first, 0)).crash();
        pair.first.startStoppedNodes();
      }
      pair.simulation.runFor(Duration.ofSeconds(10));

      assertThat(pair.readRows(pair.second, pair.table.getName())).isEmpty();
    }
  }

  @Test
  @Tag("full")
  void copiesARowWithALongKeyAndManySmallCells() throws IOException {
    try (TablePair pair = new TablePair(11, Map.of("server.memory", "64MB"))) {
      for (int part = 0; part < 10; part++) {
        pair.mutateRow(
            pair.first,
            "k".repeat(4096),
            IntStream.range(400 * part, 400 * part + 400)
                .mapToObj(index -> createPut(FAMILY, index, "v"))
                .toArray(Mutation[]::new));
      }
      pair.startStreaming();
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  @Tag("full")
  void dropsAFamilyAfterEachEarlierWriteAndBeforeEachLaterOne() throws IOException {
    try (TablePair pair = new TablePair(8, "m")) {
      pair.mutateRow(pair.first, "row", createPut(FAMILY, 1, "dropped"));
      pair.startStreaming();
      pair.setLinkOpen(false);
      pair.table.putRows("z", 400);
      pair.table.putRow("row", "before");
      pair.modifyFamily(pair.first, Modification.newBuilder().setId(FAMILY).setDrop(true));
      pair.table.putRow("row", "after");
      pair.modifyFamily(
          pair.first,
          Modification.newBuilder().setId(FAMILY).setCreate(ColumnFamily.getDefaultInstance()));
      pair.mutateRow(pair.first, "row", createPut(FAMILY, 2, "created"));
      pair.setLinkOpen(true);

      Set<String> states = new LinkedHashSet<>();
      while (!states.contains("after,created")) {
        com.google.bigtable.v2.Row row =
            pair.simulation
                .await(
                    pair.second
                        .getClient()
                        .readRow(pair.table.getName(), ByteString.copyFromUtf8("row")))
                .orElseThrow();
        states.add(
            row.getFamiliesList().stream()
                .filter(family -> !family.getName().equals(RowCodec.SUM_FAMILY))
                .map(family -> family.getColumns(0).getCells(0).getValue().toStringUtf8())
                .sorted()
                .collect(Collectors.joining(",")));
        pair.simulation.runFor(Duration.ofMillis(20));
      }

      assertThat(states)
          .contains("before,dropped")
          .isSubsetOf("dropped", "before,dropped", "before", "after", "after,created");
      pair.verifyReplica(pair.second);
      pair.first
          .getAdmin()
          .waitUntil(
              "the drop is forgotten",
              () -> pair.getReplication(pair.first).getDroppedFamiliesCount() == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void stopsAfterAnAcceptedLossUntilItIsCopiedAgain(boolean isLossAtPrimary) throws IOException {
    try (TablePair pair = new TablePair(9, TablePair.SMALL_LOG_SETTINGS)) {
      pair.startStreaming();
      for (int round = 0; round < 10; round++) {
        pair.table.putRows("row" + round, 10);
        pair.verifyReplica(pair.second);
      }
      pair.loseEdits(isLossAtPrimary ? pair.first : pair.second, "row5");

      pair.awaitBrokenReplica();
      assertFailure(
          Code.FAILED_PRECONDITION, "force", () -> pair.promoteReplica(pair.second, false));
      pair.createReplica(pair.createRequest().setRestartsCopy(true));
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  @Tag("full")
  void copiesARowOfManyEditsAgainOnRequest() throws IOException {
    try (TablePair pair = new TablePair(6, Map.of("server.memory", "64MB"))) {
      for (int part = 0; part < 5; part++) {
        pair.mutateRow(
            pair.first,
            "wide",
            IntStream.range(1000 * part, 1000 * part + 1000)
                .mapToObj(time -> createPut(FAMILY, time, ""))
                .toArray(Mutation[]::new));
      }
      pair.table.putRows("row", 10);
      pair.startStreaming();
      pair.verifyReplica(pair.second);

      pair.createReplica(pair.createRequest().setRestartsCopy(true));
      pair.table.deleteRow("row-1");
      pair.verifyReplica(pair.second);
    }
  }

  @Test
  @Tag("full")
  void refusesInvalidCreations() throws IOException {
    try (TablePair pair = new TablePair(7)) {
      assertFailure(
          Code.INVALID_ARGUMENT,
          "HOST:PORT",
          () -> pair.createReplica(pair.createRequest().addSourceEndpoints("host")));
      assertFailure(
          Code.NOT_FOUND,
          "missing",
          () -> pair.createReplica(pair.createRequest().setTable("missing")));
      assertFailure(
          Code.ALREADY_EXISTS,
          "not the replica",
          () ->
              pair.callServer(
                  pair.first,
                  ReplicationServiceGrpc.getCreateReplicaMethod(),
                  pair.createRequest().build()));
      assertFailure(
          Code.FAILED_PRECONDITION, "not replicated", () -> pair.promoteReplica(pair.first, true));
    }
  }
}
