package io.froe.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.client.ChangeReader;
import io.froe.client.change.ChangeQuery;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.LocalMirror;
import io.froe.log.LogFileNames;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.RowChange;
import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.StorageNode;
import io.froe.storage.change.ChangeStreamException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A range's changes survive each kind of recovery, or else their reader gets an error. */
class ChangeRecoveryTest extends StandbyTestBase {
  private final List<String> expectedChanges = new ArrayList<>();
  private long startMicros;
  private RangeChangeReader reader;

  enum Recovery {
    WARM,
    COLD,
    SPILLED
  }

  @ParameterizedTest
  @CsvSource({
    "SPILLED, none",
    "WARM, changes.pieces-complete",
    "COLD, changes.recovered",
    "SPILLED, flush.committed",
    "WARM, changes.before-commit",
    "WARM, changes.committed"
  })
  @Tag("full")
  void recoversWritesAndTheRowsOfADrop(Recovery recovery, String secondCrashProbe)
      throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("standby.group-size", recovery == Recovery.WARM ? "2" : "0")
            .putSetting("split.task-size", "2KB")
            .putSetting(
                "split.replay-memory-fraction", recovery == Recovery.SPILLED ? "0.00001" : "0.5"));
    putRows("a", 20);
    table.flushRanges("");
    putRows("a", 40);
    verifyChanges();
    Cancellable flushFault = failFlushes();
    dropRows("a", 40);
    putRows("a", 30);
    simulation.runFor(FEED_TIME);
    CompletableFuture<?> secondCrash =
        simulation.triggerOnProbe(secondCrashProbe, SimulatedProcess::crash);

    cluster.getProcess(OWNER).crash();
    flushFault.cancel();
    putRows("a", 5);

    verifyChanges();
    cluster.getAdmin().awaitRecoveriesRetired();
    table.compactRanges("");
    table.verifyRowsAcrossPowerLoss();
    verifyChanges();
    assertThat(secondCrash.isDone()).isNotEqualTo(secondCrashProbe.equals("none"));
    assertThat(countProbe("replay.standby-used") > 0).isEqualTo(recovery == Recovery.WARM);
    assertThat(countProbe("replay.spill-written") > 0).isEqualTo(recovery == Recovery.SPILLED);
  }

  @ParameterizedTest
  @CsvSource({
    "2, none, 0",
    "2, range.early-writes-spilled, 20",
    "0, range.early-writes-appended-again, 20",
    "0, changes.recovered, 39"
  })
  @Tag("full")
  void keepsSpilledEarlyWritesInOrder(int standbyCount, String secondCrashProbe, int crashRound)
      throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("standby.group-size", Integer.toString(standbyCount))
            .putSetting("log.file-size", "32KB")
            .putSetting("log.max-files", "8")
            .putSetting("range.early-write-memory-fraction", "0.002"));
    SimulatedTable otherTable = cluster.createTable();
    putRows("a", 40);
    table.flushRanges("");
    putRows("a", 20);
    long incarnation = cluster.getAdmin().findIncarnation(OWNER);
    StorageNode absentNode =
        cluster
            .getHdfs()
            .getReplicaNodes(LogFileNames.getPath(StorePaths.getLogDirectory(incarnation), 1))
            .get(0);
    cluster.getProcess(OWNER).crash();
    cluster.getHdfs().getNodes().forEach(StorageNode::cutPower);
    cluster.getHdfs().getNodes().stream()
        .filter(node -> node != absentNode)
        .forEach(StorageNode::restart);
    cluster.getAdmin().awaitDeath(incarnation);
    otherTable.moveRange("", table.findOwner(""));
    CompletableFuture<?> secondCrash = new CompletableFuture<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();

    for (int round = 0; round < 40 && !secondCrash.isDone(); round++) {
      table.deleteRow("a-" + round % 30);
      expectedChanges.add("a-" + round % 30);
      if (round == crashRound) {
        simulation
            .triggerOnProbe(secondCrashProbe, SimulatedProcess::crash)
            .thenRun(() -> secondCrash.complete(null));
      }
      // The other table fills the log, so that the early writes are appended again between new
      // ones.
      writes.add(otherTable.startPut("z", round + "x".repeat(20_000)));
      for (int index = 0; index < 8; index++) {
        writes.add(table.startPut("a-" + index, "round " + round));
        expectedChanges.add("a-" + index + "=round " + round);
      }
      cluster.runUntil(
          () -> secondCrash.isDone() || writes.stream().allMatch(CompletableFuture::isDone));
    }
    assertThat(countProbe("range.early-writes-spilled")).isPositive();
    assertThat(countProbe("range.early-writes-appended-again")).isPositive();
    assertThat(reader.readChanges(0)).isEmpty();
    absentNode.restart();
    simulation.await(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)));

    table.verifyRows();
    table.dropRows("a-39");
    expectedChanges.add("a-39");
    verifyChanges();
    cluster.getAdmin().awaitRecoveriesRetired();
    table.compactRanges("");
    table.verifyRowsAcrossPowerLoss();
    otherTable.verifyRows();
    verifyChanges();
    assertThat(secondCrash.isDone()).isNotEqualTo(secondCrashProbe.equals("none"));
  }

  @Test
  void ordersEarlyWritesAfterADeadOwnerWhoseClockWasAhead() throws IOException {
    startWithStream(createBuilder());
    cluster.setClockOffset(OWNER, Duration.ofSeconds(9));
    putRows("a", 10);
    verifyChanges();
    Breakpoint replay = simulation.addBreakpoint("replay.pieces-complete");
    Breakpoint flush = simulation.addBreakpoint("flush.before-commit");
    cluster.getProcess(OWNER).crash();
    cluster.runUntil(replay::isReached);
    simulation.runFor(Duration.ofSeconds(2));

    putRows("a", 10);
    replay.resume();

    verifyChanges();
    assertThat(countProbe("range.early-write")).isEqualTo(10);
    assertThat(reader.getCommitMicrosByRow().get("a-0")).isGreaterThan(simulation.getWallMicros());
    cluster.runUntil(flush::isReached);
    flush.getProcess().crash();
    putRows("a", 1);
    verifyChanges();
  }

  @Test
  void servesButDoesNotFlushUntilItsChangesAreRecovered() throws IOException {
    startWithStream(createBuilder());
    putRows("a", 30);
    cluster.getHdfs().injectFault(FileOperation.CREATE_FILE, ".sst", FileFault.FAIL_BEFORE);
    cluster.getProcess(OWNER).crash();
    cluster.runUntilProbe("changes.recovery-failed");
    simulation.runFor(Duration.ofMillis(500));
    Breakpoint recovery = simulation.addBreakpoint("changes.pieces-complete");
    cluster.runUntil(recovery::isReached);
    long flushCount = countProbe("flush.committed");
    cluster
        .getAdmin()
        .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection(""));

    putRows("a", 5);
    table.verifyRows();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countProbe("flush.committed")).isEqualTo(flushCount);
    assertThat(reader.readChanges(0)).isEmpty();
    recovery.resume();
    verifyChanges();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/new-change-readers-wait-for-split.md",
      withExceptions = AssertionError.class)
  void flushesAndServesANewReaderAfterAWarmHealBeforeTheLogIsSplit() throws IOException {
    startWithStream(createBuilder());
    putRows("a", 30);
    awaitStandbys();
    Breakpoint recovery = simulation.addBreakpoint("changes.pieces-complete");
    cluster.getProcess(OWNER).crash();
    cluster.runUntil(recovery::isReached);

    CompletableFuture<?> flush =
        cluster
            .getAdmin()
            .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection(""));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(flush).isCompleted();
    verifyChanges();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "2, 0, 0", "2, 3, 1", "2, 12, 2"})
  @Tag("full")
  void continuesNearTheEndOfALogBeforeTheWholeLogIsRecovered(
      String standbyCount, int unreadCount, int minFetchCount) throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("standby.group-size", standbyCount)
            .putSetting("split.task-size", "2KB"));
    cluster.setClockOffset(OWNER, Duration.ofSeconds(9));
    putRows("a", 300);
    verifyChanges();
    putRows("b", unreadCount);
    Breakpoint recovery = simulation.addBreakpoint("changes.pieces-complete");

    cluster.getProcess(OWNER).crash();
    putRows("a", 5); // Their final times follow those of the dead owner, which were ahead.

    assertThat(reader.readChanges(expectedChanges.size())).isEqualTo(expectedChanges);
    putRows("a", 5);
    assertThat(reader.readChanges(expectedChanges.size())).isEqualTo(expectedChanges);
    assertThat(countProbe("changes.recent-fetched"))
        .isBetween(minFetchCount + 0L, 4L * minFetchCount);
    assertThat(openReader(startMicros).readChanges(1)).isEmpty();
    assertThat(countProbe("changes.recovered")).isZero();
    recovery.resume();
    verifyChanges();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "2, 3600"})
  @Tag("full")
  void reportsAnAcceptedLossAfterTheChangesBeforeIt(String standbyCount, int clockErrorSeconds)
      throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("standby.group-size", standbyCount)
            .putSetting("log.file-size", "1KB")
            .putSetting("log.max-files", "1000"));
    putRows("flushed", 1);
    table.flushRanges("");
    setAllClockOffsets(Duration.ofSeconds(clockErrorSeconds));
    table.moveAllRanges(OWNER); // A range leaves a server whose clock jumps.
    putRows("a", 60);
    simulation.runFor(FEED_TIME);
    verifyChanges();
    long incarnation = cluster.getAdmin().findIncarnation(OWNER);
    corruptAllReplicas(LogFileNames.getPath(StorePaths.getLogDirectory(incarnation), 5));
    cluster.getProcess(OWNER).crash();
    setAllClockOffsets(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(table.findRange("a").getReport().getBlockingError()).contains("0000000005.log");

    cluster.getAdmin().acceptLoss(incarnation);
    cluster.getAdmin().awaitRecoveriesRetired();
    putRows("new", 1);

    long resumeMicros = assertRefused(ChangeStreamException.Reason.DATA_LOSS);
    reader = openReader(startMicros);
    assertRefused(ChangeStreamException.Reason.DATA_LOSS);
    assertThat(reader.getCommitMicrosByRow()).containsOnlyKeys("flushed-0");
    assertThat(openReader(resumeMicros).readChanges(1))
        .isSubsetOf(expectedChanges)
        .hasSizeGreaterThan(40)
        .endsWith(Iterables.getLast(expectedChanges));
  }

  @Test
  void flushesAfterAWarmHealWhoseLogStaysUnreadable() throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("change-stream.failure-timeout", "10s")
            .putSetting("log.file-size", "1KB")
            .putSetting("log.max-files", "1000"));
    putRows("a", 60);
    awaitStandbys();
    verifyChanges();
    long incarnation = cluster.getAdmin().findIncarnation(OWNER);
    corruptAllReplicas(LogFileNames.getPath(StorePaths.getLogDirectory(incarnation), 5));

    cluster.getProcess(OWNER).crash();
    putRows("early", 1);
    assertThat(reader.readChanges(61)).hasSize(61);
    assertThat(countProbe("changes.recovery-abandoned")).isZero();
    cluster.getAdmin().awaitRecoveriesRetired();

    table.verifyRowsAcrossPowerLoss();
    long resumeMicros = assertRefused(ChangeStreamException.Reason.DATA_LOSS);
    assertThat(openReader(resumeMicros).readChanges(1)).isEqualTo(expectedChanges.subList(60, 61));
  }

  @Test
  void compactsAfterADropWhoseRowsCannotBeListed() throws IOException {
    startWithStream(createBuilder().putSetting("change-stream.failure-timeout", "10s"));
    putRows("a", 20);
    verifyChanges();
    Breakpoint flush = simulation.addBreakpoint("flush.before-commit");
    dropRows("a", 20);
    cluster.runUntil(flush::isReached);
    for (String path : cluster.getHdfs().listFiles(StorePaths.DATA_ROOT)) {
      if (new String(cluster.getHdfs().getFileBytes(path), ISO_8859_1).contains("FCHG")) {
        corruptAllReplicas(path);
      }
    }
    flush.resume();

    cluster.runUntilProbe("changes.expansion-abandoned");
    table.compactRanges("");

    putRows("b", 1);
    table.verifyRows();
    long resumeMicros = assertRefused(ChangeStreamException.Reason.EXPIRED);
    assertThat(openReader(resumeMicros).readChanges(1)).hasSize(1);
  }

  @Test
  void expandsADropThatIsUnexpandedAtASplitAndFollowsTheMerge() throws IOException {
    startWithStream(
        createBuilder()
            .putSetting("range.auto-merge", "true")
            .putSetting("range.merge-delay", "5s"));
    putRows("a", 20);
    verifyChanges();
    Breakpoint expansion = simulation.addBreakpoint("changes.before-commit");
    dropRows("a", 20);
    cluster.runUntil(expansion::isReached);

    table.splitRange("a-2");
    expansion.resume();
    putRows("a", 20);
    table.compactRanges("");
    cluster.runUntilProbe("assignment.ranges-merged");
    putRows("a", 20);

    verifyChanges();
    assertThat(cluster.getAdmin().findCatalogProblems()).isEmpty();
  }

  @Test
  void forgetsTheChangesOfADisabledStreamInLogsAndInARunningFlush() throws IOException {
    startWithStream(createBuilder());
    putRows("old", 5);
    table.flushRanges("");
    putRows("old", 5);
    verifyChanges();
    Breakpoint flush = simulation.addBreakpoint("flush.before-commit");
    CompletableFuture<?> flushEnd =
        cluster
            .getAdmin()
            .startCall(AdminServiceGrpc.getFlushRangesMethod(), table.createSelection(""));
    cluster.runUntil(flush::isReached);
    putRows("old", 5);

    setRetentionDays(0);
    putRows("none", 5);
    setRetentionDays(2);
    flush.resume();
    simulation.await(flushEnd);
    expectedChanges.clear();
    putRows("new", 5);
    setRetentionDays(7);
    awaitFileCount(2);
    cluster.getProcess(OWNER).crash();

    assertRefused(ChangeStreamException.Reason.DISABLED);
    reader = openReader(startMicros - 1);
    assertRefused(ChangeStreamException.Reason.EXPIRED);
    reader = openReader(startMicros);
    verifyChanges();
  }

  @Test
  void deletesTheChangeFilesOfADeletedTableAndUndeletesItWithoutAStream() throws IOException {
    startWithStream(createBuilder().putSetting("gc.deleted-table-retention", "1h"));
    putRows("a", 5);
    table.flushRanges("");
    awaitFileCount(2);

    simulation.await(cluster.getClient().deleteTable(table.getName()));
    awaitFileCount(1);
    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getUndeleteTableMethod(),
            DeletedTableSelection.newBuilder().setTable(table.getName()).build());

    table.verifyRows();
    assertRefused(ChangeStreamException.Reason.DISABLED);
  }

  @Test
  void startsARestoredTableWithoutItsSourcesStream() throws IOException {
    startWithStream(createBuilder());
    putRows("a", 5);
    String parent = table.getName().replaceFirst("/tables/.*", "");
    CreateBackupRequest.Builder request =
        CreateBackupRequest.newBuilder().setParent(parent + "/clusters/c").setBackupId("b");
    request
        .getBackupBuilder()
        .setSourceTable(table.getName())
        .getExpireTimeBuilder()
        .setSeconds(simulation.getWallMicros() / 1_000_000 + 86_400);
    String backup =
        cluster
            .getAdmin()
            .call(AdminServiceGrpc.getCreateBackupMethod(), request.build())
            .getBackupName();
    simulation.runFor(Duration.ofSeconds(3));

    cluster
        .getAdmin()
        .call(
            AdminServiceGrpc.getRestoreTableMethod(),
            RestoreTableRequest.newBuilder()
                .setParent(parent)
                .setTableId("copy")
                .setBackup(backup)
                .build());
    table = table.copyModel(parent + "/tables/copy");

    reader = openReader(0);
    assertRefused(ChangeStreamException.Reason.DISABLED);
    setRetentionDays(1);
    reader = openReader(startMicros);
    expectedChanges.clear();
    dropRows("a", 5);
    verifyChanges();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void continuesAfterACatalogRestoreUnlessThatMayLoseEdits(
      boolean losesMirror, boolean losesMirrorLog, @TempDir Path directory) throws IOException {
    startWithStream(createBuilder());
    FileStore store = cluster.getHdfs().connectDirectly();
    LocalMirror copy = new LocalMirror(directory);
    copy.updateFrom(store);
    table.moveAllRanges("server-1");
    putRows("a", 5);
    verifyChanges();
    cluster.getNodeNames().forEach(name -> cluster.getProcess(name).crash());
    if (losesMirror) {
      store.delete("/mirror");
    }
    if (losesMirrorLog) {
      store.delete("/mirror-log");
    }

    SimulatedProcess tool = simulation.createProcess("tool");
    new CatalogRestorer(tool, cluster.getHdfs().connect(tool), List.of(copy))
        .restoreCatalog("/evidence");
    cluster.startStoppedNodes();

    if (losesMirror) {
      assertRefused(ChangeStreamException.Reason.DATA_LOSS);
    } else {
      putRows("a", 5);
      verifyChanges();
    }
  }

  @Test
  void leavesMemoryForCallsBesideManyIdlePolls() throws IOException {
    startWithStream(createBuilder().putSetting("server.memory", "512KB"));
    List<CompletableFuture<List<RowChange>>> reads = new ArrayList<>();
    List<ChangeReader> readers = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      readers.add(
          simulation.await(
              cluster.getClient().openChangeReader(ChangeQuery.create(table.getName()))));
    }
    readers.forEach(idleReader -> reads.add(idleReader.readNextChanges()));
    simulation.runFor(Duration.ofMillis(300));

    MemoryBudget budget =
        cluster
            .getServer(OWNER)
            .getDataAccess()
            .join()
            .memory()
            .getBudget(MemoryUse.CHANGE_READERS);
    assertThat(budget.getUsedBytes()).isBetween(1L, budget.getMaxBytes() / 2);
    putRows("a", 1);
    for (CompletableFuture<List<RowChange>> read : reads) {
      assertThat(simulation.await(read)).hasSize(1);
    }
  }

  @Test
  void refusesAStreamBeforeFinalizationOrWithAnInvalidRetention() throws IOException {
    startCluster(createBuilder().usePreviousVersion());
    assertThatThrownBy(() -> setRetentionDays(1)).hasMessageContaining("finalize");
    cluster.getAdmin().finalizeVersion();
    assertThatThrownBy(() -> setRetentionDays(8)).hasMessageContaining("retention_period");
  }

  private void startWithStream(SimulatedCluster.Builder builder) throws IOException {
    startCluster(builder);
    setRetentionDays(1);
    reader = openReader(startMicros);
  }

  private void corruptAllReplicas(String path) throws IOException {
    int offset = cluster.getHdfs().getFileBytes(path).length / 2;
    for (int replica = 0; replica < cluster.getHdfs().getReplicaNodes(path).size(); replica++) {
      cluster.getHdfs().corruptReplica(path, replica, offset, /* isSilent= */ true);
    }
  }

  private void setAllClockOffsets(Duration offset) {
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, offset));
    cluster.getClientProcess().setClockOffset(offset);
    simulation.runFor(Duration.ofSeconds(5));
  }

  private RangeChangeReader openReader(long commitMicros) {
    return new RangeChangeReader(cluster, table.getName(), commitMicros);
  }

  /** 0 disables the stream. */
  private void setRetentionDays(int dayCount) {
    UpdateTableRequest.Builder request = UpdateTableRequest.newBuilder();
    request.getUpdateMaskBuilder().addPaths("change_stream_config");
    request.getTableBuilder().setName(table.getName());
    if (dayCount > 0) {
      request
          .getTableBuilder()
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(Duration.ofDays(dayCount).toSeconds());
    }
    startMicros =
        cluster
            .getAdmin()
            .call(AdminServiceGrpc.getUpdateTableMethod(), request.build())
            .getTable()
            .getChangeStream()
            .getStartMicros();
  }

  private void putRows(String prefix, int rowCount) throws IOException {
    for (int index = 0; index < rowCount; index++) {
      String value = Long.toHexString(simulation.getRandom().nextLong());
      table.putRow(prefix + "-" + index, value);
      expectedChanges.add(prefix + "-" + index + "=" + value);
    }
  }

  private void dropRows(String prefix, int rowCount) throws IOException {
    table.dropRows(prefix);
    IntStream.range(0, rowCount).forEach(index -> expectedChanges.add(prefix + "-" + index));
  }

  /** Checks the reader that continues, and one that starts again. */
  private void verifyChanges() throws IOException {
    RangeChangeReader newReader = openReader(startMicros);
    for (RangeChangeReader candidate : List.of(reader, newReader)) {
      assertThat(groupByRow(candidate.readChanges(expectedChanges.size())))
          .isEqualTo(groupByRow(expectedChanges));
    }
    assertThat(newReader.getCommitMicrosByRow()).isEqualTo(reader.getCommitMicrosByRow());
  }

  private static Map<String, List<String>> groupByRow(List<String> changes) {
    return changes.stream()
        .collect(Collectors.groupingBy(change -> change.replaceFirst("=.*", "")));
  }

  /** Returns the time from which the stream continues. */
  @CanIgnoreReturnValue
  private long assertRefused(ChangeStreamException.Reason reason) {
    ChangeStreamException failure =
        Assertions.assertThrows(
            ChangeStreamException.class, () -> reader.readChanges(Integer.MAX_VALUE));
    assertThat(failure.getReason()).isEqualTo(reason);
    return failure.getResumeMicros();
  }

  private void awaitFileCount(int fileCount) {
    cluster
        .getAdmin()
        .waitUntil(
            "fileCount=" + fileCount,
            () -> cluster.getHdfs().listFiles(StorePaths.DATA_ROOT).size() == fileCount);
  }
}
