package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.Backup;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.bigtable.admin.v2.ListBackupsResponse;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import com.google.bigtable.v2.Mutation;
import com.google.longrunning.GetOperationRequest;
import com.google.longrunning.Operation;
import com.google.protobuf.ByteString;
import io.froe.log.LogSettings;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.ImportBackupRequest;
import io.froe.protocol.MaintenanceRequest;
import io.froe.protocol.MaintenanceServiceGrpc;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.SavedTable;
import io.froe.protocol.ServerState;
import io.froe.protocol.TableQuery;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.server.admin.OperationsService;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.Simulation;
import io.froe.testing.history.RowCodec;
import io.froe.transport.ApiTimes;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupTest {
  private static final String INSTANCE = "projects/p/instances/i";
  private static final String BACKUP_PREFIX = INSTANCE + "/clusters/c/backups/";

  private enum Event {
    NONE,
    OWNER_CRASH,
    SILENT_OWNER,
    TAKEOVER,
    POWER_LOSS,
    SPLIT,
    MOVE,
    TABLE_DELETION
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("catalog.snapshot-log-size", "2KB")
          .putSetting("backup.max-entries", "18")
          .startCluster();
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedAdmin admin = cluster.getAdmin();
  private SimulatedTable table;

  @BeforeEach
  void writeTable() throws IOException {
    table = cluster.createTable("m");
    table.putRows("a", 20);
    table.flushRanges("");
    table.putRows("a", 10);
    table.putRows("z", 10);
    table.deleteRow("a-15");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void holdsEveryEarlierWriteDespiteAnEventDuringItsFlush(Event event) throws IOException {
    SimulatedTable restored = table.copyModel(INSTANCE + "/tables/restored");
    String owner = table.findOwner("a");
    admin.startCall(
        AdminServiceGrpc.getCreateBackupMethod(), createRequest("b", table.getName()).build());
    cluster.runUntilProbe("flush.snapshot-taken");
    switch (event) {
      case NONE -> {}
      case OWNER_CRASH -> cluster.getProcess(owner).crash();
      case SILENT_OWNER -> cluster.getProcess(owner).pause();
      case TAKEOVER -> cluster.awaitActiveCoordinator().crash();
      case POWER_LOSS -> cluster.restartAfterPowerLoss();
      case SPLIT -> table.splitRange("a-3");
      case MOVE -> table.moveRange("a", "");
      case TABLE_DELETION -> simulation.await(cluster.getClient().deleteTable(table.getName()));
    }
    admin.waitUntil("the backup is complete", () -> getBackup("b").getPendingTableId() == 0);

    restoreTable("b", "restored");

    restored.verifyRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isReportedCompleteOnlyWhenTheMirrorHasThat(boolean hasTakeover) {
    Breakpoint flush = suspendFlush(table.findOwner("a"));
    createBackup("b", table.getName());
    Cancellable stall = cluster.stallMirror();
    flush.resume();
    simulation.runFor(Duration.ofSeconds(2));
    if (hasTakeover) {
      cluster.awaitActiveCoordinator().crash();
      cluster.awaitActiveCoordinator();
    }

    List<CompletableFuture<?>> queries =
        List.of(
            admin.startCall(
                AdminServiceGrpc.getGetBackupMethod(),
                GetBackupRequest.newBuilder().setName("b").build()),
            admin.startCall(
                AdminServiceGrpc.getExportBackupMethod(),
                ExportBackupRequest.newBuilder()
                    .setSupportedVersions(ProtocolVersion.SUPPORTED)
                    .setName("b")
                    .build()),
            admin.startCall(
                AdminServiceGrpc.getListSavedTablesMethod(), TableQuery.getDefaultInstance()));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(queries).noneMatch(query -> query.isDone() && !query.isCompletedExceptionally());
    stall.cancel();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getBackup("b").getPendingTableId()).isZero();
  }

  @Test
  void confirmsAnImportOnlyWhenTheMirrorHasIt() throws IOException {
    createBackup("empty", cluster.createTable().getName());
    byte[] manifest =
        admin
            .call(
                AdminServiceGrpc.getExportBackupMethod(),
                ExportBackupRequest.newBuilder()
                    .setSupportedVersions(ProtocolVersion.SUPPORTED)
                    .setName("empty")
                    .build())
            .toByteArray();
    String uploadId = "1";
    String directory = StorePaths.IMPORT_ROOT + "/" + uploadId;
    FileStore store = cluster.getHdfs().connectDirectly();
    store.createDirectories(directory);
    WritableFile file = store.createDataFile(directory + "/" + StorePaths.IMPORT_MANIFEST_NAME);
    file.write(manifest, 0, manifest.length);
    file.close();
    Cancellable stall = cluster.stallMirror();

    CompletableFuture<SavedTable> imported =
        admin.startCall(
            AdminServiceGrpc.getImportBackupMethod(),
            ImportBackupRequest.newBuilder()
                .setUploadId(uploadId)
                .setBackupName(BACKUP_PREFIX + "imported")
                .setExpireMicros(getBackup("empty").getExpireMicros())
                .build());
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(imported).isNotDone();
    stall.cancel();
    assertThat(simulation.await(imported).getBackupName()).endsWith("/imported");
  }

  @Test
  void outlastsItsTableAndFreesItsFilesWhenDeleted() throws IOException {
    createBackup("b", table.getName());
    SimulatedTable first = table.copyModel(INSTANCE + "/tables/first");
    SimulatedTable second = table.copyModel(INSTANCE + "/tables/second");
    restoreTable("b", "first");
    for (SimulatedTable changed : List.of(table, first)) {
      changed.putRows("a", 30);
      changed.deleteRow("z-1");
      changed.splitRange("a-3");
      changed.compactRanges("");
      changed.verifyRowsAcrossPowerLoss();
      purgeTable(changed.getName());
    }
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(simulation.getProbeCount("catalog.snapshot-loaded")).isPositive();
    assertThat(admin.findCatalogProblems()).isEmpty();

    restoreTable("b", "second");
    admin.call(
        AdminServiceGrpc.getDeleteBackupMethod(),
        DeleteBackupRequest.newBuilder().setName("b").build());
    simulation.runFor(Duration.ofSeconds(10));
    second.verifyRows();
    purgeTable(second.getName());

    cluster.runUntil(() -> cluster.getHdfs().listFiles("/data").isEmpty());
  }

  @Test
  void restoresTheCellsThatHaveExpiredSinceButNoEarlierOnes() throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(11));
    aged.writeCell("server-1", "z", AgedTable.FAMILY);
    createBackup("b", AgedTable.NAME);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(aged.readPresence("server-1", "z")).contains(false);
    purgeTable(AgedTable.NAME);

    restoreTable("b", "aged");
    assertThat(aged.readPresence("server-1", "a")).contains(false);
    aged.compactRanges();

    assertThat(aged.readPresence("server-1", "a")).contains(false);
    assertThat(aged.readPresence("server-1", "z")).contains(true);
  }

  @Test
  void reportsASlowCreationThroughItsOperation() throws IOException {
    Breakpoint flush = simulation.addBreakpoint("flush.before-commit");
    Operation operation =
        callServer(
            BigtableTableAdminGrpc.getCreateBackupMethod(),
            createRequest("b", table.getName()).build());
    GetOperationRequest poll =
        GetOperationRequest.newBuilder().setName(operation.getName()).build();
    assertThat(callServer(OperationsService.GET_OPERATION, poll).getDone()).isFalse();
    assertThatThrownBy(() -> restoreTable("b", "early"))
        .hasMessageContaining("still being created");

    flush.resume();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(
            callServer(OperationsService.GET_OPERATION, poll)
                .getResponse()
                .unpack(Backup.class)
                .getSizeBytes())
        .isPositive();
  }

  @Test
  void expiresAtItsUpdatedTime() {
    createBackup("b", table.getName());
    UpdateBackupRequest.Builder update = UpdateBackupRequest.newBuilder();
    update.getUpdateMaskBuilder().addPaths("expire_time");
    update
        .getBackupBuilder()
        .setName("b")
        .setExpireTime(ApiTimes.convertToTimestamp(simulation.getWallMicros() + 10_000_000));
    admin.call(AdminServiceGrpc.getUpdateBackupMethod(), update.build());

    simulation.runFor(Duration.ofSeconds(9));
    assertThat(getBackup("b").getSizeBytes()).isPositive();
    simulation.runFor(Duration.ofSeconds(3));

    assertThatThrownBy(() -> getBackup("b")).hasMessageContaining("NOT_FOUND");
  }

  @Test
  void listsTheNewestFirstInPages() throws IOException {
    List.of("b", "c", "a").forEach(id -> createBackup(id, table.getName()));
    ListBackupsRequest.Builder request =
        ListBackupsRequest.newBuilder().setParent(INSTANCE + "/clusters/-").setPageSize(2);

    ListBackupsResponse first =
        callServer(BigtableTableAdminGrpc.getListBackupsMethod(), request.build());
    ListBackupsResponse last =
        callServer(
            BigtableTableAdminGrpc.getListBackupsMethod(),
            request.setPageToken(first.getNextPageToken()).build());

    assertThat(first.getBackupsList())
        .map(Backup::getName)
        .containsExactly(BACKUP_PREFIX + "a", BACKUP_PREFIX + "c");
    assertThat(last.getBackupsList()).map(Backup::getName).containsExactly(BACKUP_PREFIX + "b");
    assertThat(last.getNextPageToken()).isEmpty();
  }

  @Test
  void refusesInvalidRequestsAndBackupsAboveTheLimit() {
    createBackup("b", table.getName());

    assertThatThrownBy(() -> createBackup("b", table.getName()))
        .hasMessageContaining("ALREADY_EXISTS");
    assertThatThrownBy(() -> createBackup("a/b", table.getName()))
        .hasMessageContaining("INVALID_ARGUMENT");
    assertThatThrownBy(() -> createBackup("c", "missing")).hasMessageContaining("NOT_FOUND");
    CreateBackupRequest.Builder request = createRequest("c", table.getName());
    request.getBackupBuilder().clearExpireTime();
    assertThatThrownBy(() -> admin.call(AdminServiceGrpc.getCreateBackupMethod(), request.build()))
        .hasMessageContaining("expire_time");
    createBackup("c", table.getName());
    createBackup("d", table.getName());
    assertThatThrownBy(() -> createBackup("e", table.getName()))
        .hasMessageContaining("backup.max-entries=18");
  }

  @Test
  void checkReportsAMissingFileOfABackup() throws IOException {
    createBackup("b", table.getName());
    purgeTable(table.getName());
    String path = cluster.getHdfs().listFiles("/data").get(0);

    cluster.getHdfs().connectDirectly().delete(path);

    assertThat(admin.findCatalogProblems()).anyMatch(problem -> problem.contains(path));
  }

  @Test
  void refusesToRemoveCellsOrThePurgeOfTheTableWhileItIsPending() throws IOException {
    SimulatedTable restored = table.copyModel(INSTANCE + "/tables/restored");
    Breakpoint flush = simulation.addBreakpoint("flush.before-commit");
    createBackup("b", table.getName());
    Modification.Builder drop = Modification.newBuilder().setDrop(true);
    Modification.Builder update = Modification.newBuilder();
    update.getUpdateBuilder().getGcRuleBuilder().getMaxAgeBuilder().setSeconds(1);

    for (Modification.Builder modification : List.of(drop, update)) {
      ModifyColumnFamiliesRequest request =
          ModifyColumnFamiliesRequest.newBuilder()
              .setName(table.getName())
              .addModifications(modification.setId(RowCodec.SUM_FAMILY))
              .build();
      assertThatThrownBy(
              () -> admin.call(AdminServiceGrpc.getModifyColumnFamiliesMethod(), request))
          .hasMessageContaining("still being created");
    }
    assertThatThrownBy(() -> purgeTable(table.getName()))
        .hasMessageContaining("still being created");

    flush.resume();
    admin.waitUntil("the backup is complete", () -> getBackup("b").getPendingTableId() == 0);
    restoreTable("b", "restored");
    restored.verifyRows();
  }

  @Test
  void refusesAnExpiryFromClocksThatAreBehind() {
    createBackup("b", table.getName());
    simulation.runFor(Duration.ofSeconds(15));
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ofDays(-30)));
    simulation.runFor(Duration.ofSeconds(15));
    CreateBackupRequest.Builder request = createRequest("c", table.getName());
    request
        .getBackupBuilder()
        .setExpireTime(
            ApiTimes.convertToTimestamp(simulation.getWallMicros() - TimeUnit.DAYS.toMicros(23)));
    UpdateBackupRequest.Builder update =
        UpdateBackupRequest.newBuilder().setBackup(request.getBackup().toBuilder().setName("b"));
    update.getUpdateMaskBuilder().addPaths("expire_time");

    assertThatThrownBy(() -> admin.call(AdminServiceGrpc.getCreateBackupMethod(), request.build()))
        .hasMessageContaining("behind the retention time");
    assertThatThrownBy(() -> admin.call(AdminServiceGrpc.getUpdateBackupMethod(), update.build()))
        .hasMessageContaining("behind the retention time");

    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(getBackup("b").getSizeBytes()).isPositive();
  }

  @Test
  void countsDeletedTablesAgainstTheEntryLimit() throws IOException {
    String[] splitKeys =
        IntStream.range(0, 20).mapToObj(index -> "key-" + index).toArray(String[]::new);
    simulation.await(cluster.getClient().deleteTable(cluster.createTable(splitKeys).getName()));

    assertThatThrownBy(() -> simulation.await(cluster.getClient().deleteTable(table.getName())))
        .hasMessageContaining("backup.max-entries=18");
    table.verifyRows();
  }

  @Test
  void restoresWhileALogCannotBeSealed() throws IOException {
    createBackup("b", table.getName());
    String owner = table.findOwner("a");
    String sealedDirectory = StorePaths.getSealedLogDirectory(admin.findIncarnation(owner));
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation != FileOperation.RENAME && path.startsWith(sealedDirectory)
                    ? FileFault.FAIL_BEFORE
                    : null);
    cluster.getProcess(owner).crash();
    long crashNanos = simulation.getNowNanos();

    restoreTable("b", "restored");

    assertThat(Duration.ofNanos(simulation.getNowNanos() - crashNanos))
        .isGreaterThan(cluster.getSettings().get(LogSettings.DIRECTORY_CHECK_VALIDITY));
    table.copyModel(INSTANCE + "/tables/restored").verifyRows();
    assertThat(admin.listServers()).anyMatch(server -> server.getState() == ServerState.FENCING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCellsThatExpireWhileItIsPending(boolean isOwnerDisconnected) throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofSeconds(2));
    admin.call(
        AdminServiceGrpc.getFlushRangesMethod(),
        RangeSelection.newBuilder()
            .setTable(AgedTable.NAME)
            .setRowKey(ByteString.copyFromUtf8("a"))
            .build());
    MaintenanceRequest compaction =
        MaintenanceRequest.newBuilder()
            .addEpochs(admin.listRanges(AgedTable.NAME).get(0).getRoute().getEpoch())
            .setShouldCompact(true)
            .build();
    Breakpoint otherFlush = suspendFlush("server-1");
    String coordinator = cluster.awaitActiveCoordinator().getHost();
    cluster.setLinkOpen(coordinator, "server-0", !isOwnerDisconnected);
    createBackup("b", AgedTable.NAME);

    CompletableFuture<?> compacted =
        aged.startCall(
            "server-0",
            MaintenanceServiceGrpc.getMaintainRangesMethod(),
            compaction,
            Duration.ofMinutes(1));
    simulation.runFor(Duration.ofMillis(500));
    assertThat(compacted.isDone()).isNotEqualTo(isOwnerDisconnected);
    cluster.setLinkOpen(coordinator, "server-0", true);
    simulation.runFor(Duration.ofSeconds(5));
    otherFlush.resume();
    simulation.await(compacted);
    admin.waitUntil("the backup is complete", () -> getBackup("b").getPendingTableId() == 0);
    purgeTable(AgedTable.NAME);
    restoreTable("b", "aged");

    assertThat(aged.readPresence("server-1", "a")).contains(true);
  }

  @Test
  void completesDuringAnOperatorsCompaction() {
    simulation.addBreakpoint("compaction.before-commit");
    admin.startCall(AdminServiceGrpc.getCompactRangesMethod(), table.createSelection("a"));
    cluster.runUntilProbe("compaction.before-commit");

    createBackup("b", table.getName());

    assertThat(getBackup("b").getPendingTableId()).isZero();
  }

  @Test
  void keepsUnexpiredCellsIfAllClocksAreLessThanAMinuteAheadAtItsStart() throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofSeconds(30));
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ofSeconds(50)));
    simulation.runFor(Duration.ofSeconds(2));

    createBackup("b", AgedTable.NAME);
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(aged.readPresence("server-1", "a")).as("source table").contains(true);
    simulation.runFor(Duration.ofMinutes(1));
    purgeTable(AgedTable.NAME);
    restoreTable("b", "aged");

    assertThat(aged.readPresence("server-1", "a")).as("restored table").contains(true);
  }

  @Test
  void keepsUnexpiredCellsIfAllClocksAreAheadAtItsStart() throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofMinutes(1));
    cluster.getNodeNames().forEach(name -> cluster.setClockOffset(name, Duration.ofMinutes(5)));
    simulation.runFor(Duration.ofSeconds(2));

    createBackup("b", AgedTable.NAME);
    purgeTable(AgedTable.NAME);
    restoreTable("b", "aged");

    assertThat(aged.readPresence("server-1", "a")).contains(true);
  }

  @Test
  void restoresNoVersionThatWasCollectedBeforeADeleteDuringACoordinatorOutage() throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofDays(1));
    Modification.Builder change = Modification.newBuilder().setId(AgedTable.FAMILY);
    var rule = change.getUpdateBuilder().getGcRuleBuilder().getIntersectionBuilder();
    rule.addRulesBuilder().setMaxNumVersions(1);
    rule.addRulesBuilder().getMaxAgeBuilder().setSeconds(2);
    simulation.await(aged.startModification(change));
    cluster.getNodeNames().stream()
        .filter(name -> name.startsWith("coordinator"))
        .forEach(name -> cluster.getProcess(name).crash());
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(aged.writeCell("server-0", "b", AgedTable.FAMILY)).isEqualTo(Status.Code.OK);
    simulation.runFor(Duration.ofSeconds(4));
    Mutation.Builder delete = Mutation.newBuilder();
    delete
        .getDeleteFromColumnBuilder()
        .setFamilyName(AgedTable.FAMILY)
        .getTimeRangeBuilder()
        .setStartTimestampMicros(simulation.getWallMicros() / 1000 * 1000 - 1_000_000);
    assertThat(aged.writeCell("server-0", "b", AgedTable.FAMILY)).isEqualTo(Status.Code.OK);
    assertThat(aged.mutateRow("server-0", "b", delete)).isEqualTo(Status.Code.OK);
    assertThat(aged.readPresence("server-0", "b")).contains(false);
    cluster.startStoppedNodes();
    cluster.getAdmin().awaitServing();
    simulation.runFor(Duration.ofSeconds(2));

    createBackup("b", AgedTable.NAME);
    purgeTable(AgedTable.NAME);
    restoreTable("b", "aged");

    assertThat(aged.readPresence("server-1", "b")).contains(false);
  }

  @Test
  void keepsCellsThatExpireBeforeATimeRangeDeleteWhileItIsPending() throws IOException {
    assertThat(restoreAfterALaterDelete(/* compactsRange= */ false)).contains(true);
  }

  @Test
  void keepsThoseCellsIfACompactionFollowsTheDelete() throws IOException {
    assertThat(restoreAfterALaterDelete(/* compactsRange= */ true).orElseThrow()).isTrue();
  }

  /** Returns whether the restored table has a cell that expired while the backup was pending. */
  private Optional<Boolean> restoreAfterALaterDelete(boolean compactsRange) throws IOException {
    AgedTable aged = new AgedTable(cluster);
    aged.createWithRows(Duration.ofSeconds(2));
    Breakpoint otherFlush = suspendFlush("server-1");
    createBackup("b", AgedTable.NAME);
    Mutation.Builder delete = Mutation.newBuilder();
    delete
        .getDeleteFromColumnBuilder()
        .setFamilyName(AgedTable.FAMILY)
        .getTimeRangeBuilder()
        .setEndTimestampMicros(1000);

    checkState(aged.mutateRow("server-0", "a", delete) == Status.Code.OK);
    aged.moveRange("a", "server-2");
    if (compactsRange) {
      admin.call(
          AdminServiceGrpc.getCompactRangesMethod(),
          RangeSelection.newBuilder()
              .setTable(AgedTable.NAME)
              .setRowKey(ByteString.copyFromUtf8("a"))
              .build());
    }
    otherFlush.resume();
    simulation.runFor(Duration.ofSeconds(2));
    purgeTable(AgedTable.NAME);
    restoreTable("b", "aged");

    return aged.readPresence("server-1", "a");
  }

  private Breakpoint suspendFlush(String server) {
    return cluster
        .getHdfs()
        .addBreakpoint(FileOperation.CLOSE, "/data/" + admin.findIncarnation(server) + "/");
  }

  private CreateBackupRequest.Builder createRequest(String id, String tableName) {
    return CreateBackupRequest.newBuilder()
        .setParent(INSTANCE + "/clusters/c")
        .setBackupId(id)
        .setBackup(
            Backup.newBuilder()
                .setSourceTable(tableName)
                .setExpireTime(
                    ApiTimes.convertToTimestamp(
                        simulation.getWallMicros() + TimeUnit.DAYS.toMicros(1))));
  }

  private void createBackup(String id, String tableName) {
    admin.call(AdminServiceGrpc.getCreateBackupMethod(), createRequest(id, tableName).build());
  }

  private SavedTable getBackup(String id) {
    return admin.call(
        AdminServiceGrpc.getGetBackupMethod(), GetBackupRequest.newBuilder().setName(id).build());
  }

  private void restoreTable(String backupId, String tableId) {
    admin.call(
        AdminServiceGrpc.getRestoreTableMethod(),
        RestoreTableRequest.newBuilder()
            .setParent(INSTANCE)
            .setTableId(tableId)
            .setBackup(BACKUP_PREFIX + backupId)
            .build());
  }

  private void purgeTable(String name) {
    admin.call(
        AdminServiceGrpc.getDeleteTableMethod(),
        DeleteTableRequest.newBuilder().setName(name).build());
    admin.call(
        AdminServiceGrpc.getPurgeTablesMethod(),
        DeletedTableSelection.newBuilder().setTable(name).build());
  }

  private <Q, R> R callServer(MethodDescriptor<Q, R> method, Q request) throws IOException {
    return simulation.await(
        cluster.getClient().callServer(method, request, /* isIdempotent= */ true));
  }
}
