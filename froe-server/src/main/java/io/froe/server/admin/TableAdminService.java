package io.froe.server.admin;

import static io.froe.transport.UnaryCalls.sendResponse;

import com.google.bigtable.admin.v2.Backup;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.CheckConsistencyRequest;
import com.google.bigtable.admin.v2.CheckConsistencyResponse;
import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenResponse;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListBackupsRequest;
import com.google.bigtable.admin.v2.ListBackupsResponse;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ListTablesResponse;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.RestoreTableMetadata;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.UndeleteTableMetadata;
import com.google.bigtable.admin.v2.UndeleteTableRequest;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import com.google.bigtable.admin.v2.UpdateTableMetadata;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.longrunning.Operation;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.TableList;
import io.froe.protocol.TableQuery;
import io.froe.protocol.version.VersionGate;
import io.froe.runtime.ClusterVersion;
import io.froe.server.api.bigtable.RowDropper;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The Bigtable table admin API. The coordinator validates and decides every change. */
public final class TableAdminService extends BigtableTableAdminGrpc.BigtableTableAdminImplBase {
  private final AdminProxy proxy;
  private final RowDropper rowDropper;
  private final ClusterVersion clusterVersion;

  public TableAdminService(AdminProxy proxy, RowDropper rowDropper, ClusterVersion clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.rowDropper = rowDropper;
    this.proxy = proxy;
  }

  @Override
  public void createTable(CreateTableRequest request, StreamObserver<Table> observer) {
    try {
      if (request.getTable().hasChangeStreamConfig()) {
        // A coordinator of the previous release would ignore the field.
        VersionGate.checkFinalized(clusterVersion, "change_stream_config");
      }
    } catch (StatusRuntimeException e) {
      observer.onError(e);
      return;
    }
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getCreateTableMethod(), request)
            .thenApply(change -> convertTable(change.getTable(), Table.View.SCHEMA_VIEW)),
        observer);
  }

  @Override
  public void deleteTable(DeleteTableRequest request, StreamObserver<Empty> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getDeleteTableMethod(), request)
            .thenApply(change -> Empty.getDefaultInstance()),
        observer);
  }

  @Override
  public void modifyColumnFamilies(
      ModifyColumnFamiliesRequest request, StreamObserver<Table> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getModifyColumnFamiliesMethod(), request)
            .thenApply(change -> convertTable(change.getTable(), Table.View.SCHEMA_VIEW)),
        observer);
  }

  /** Returns an operation that is already done. */
  @Override
  public void updateTable(UpdateTableRequest request, StreamObserver<Operation> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getUpdateTableMethod(), request)
            .thenApply(
                change ->
                    createOperation(
                        change,
                        "update",
                        UpdateTableMetadata.newBuilder().setName(change.getTable().getName()))),
        observer);
  }

  @Override
  public void undeleteTable(UndeleteTableRequest request, StreamObserver<Operation> observer) {
    sendResponse(
        proxy
            .forwardCall(
                AdminServiceGrpc.getUndeleteTableMethod(),
                DeletedTableSelection.newBuilder().setTable(request.getName()).build())
            .thenApply(
                change ->
                    createOperation(
                        change,
                        "undelete",
                        UndeleteTableMetadata.newBuilder().setName(change.getTable().getName()))),
        observer);
  }

  @Override
  public void restoreTable(RestoreTableRequest request, StreamObserver<Operation> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getRestoreTableMethod(), request)
            .thenApply(
                change ->
                    createOperation(change, "restore", createRestoreMetadata(change.getTable()))),
        observer);
  }

  @Override
  public void createBackup(CreateBackupRequest request, StreamObserver<Operation> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getCreateBackupMethod(), request)
            .thenApply(OperationsService::createBackupOperation),
        observer);
  }

  @Override
  public void getBackup(GetBackupRequest request, StreamObserver<Backup> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getGetBackupMethod(), request)
            .thenApply(BackupMessages::convertBackup),
        observer);
  }

  @Override
  public void updateBackup(UpdateBackupRequest request, StreamObserver<Backup> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getUpdateBackupMethod(), request)
            .thenApply(BackupMessages::convertBackup),
        observer);
  }

  @Override
  public void deleteBackup(DeleteBackupRequest request, StreamObserver<Empty> observer) {
    sendResponse(
        proxy
            .forwardCall(AdminServiceGrpc.getDeleteBackupMethod(), request)
            .thenApply(backup -> Empty.getDefaultInstance()),
        observer);
  }

  @Override
  public void listBackups(
      ListBackupsRequest request, StreamObserver<ListBackupsResponse> observer) {
    sendResponse(
        proxy
            .forwardCall(
                AdminServiceGrpc.getListSavedTablesMethod(), TableQuery.getDefaultInstance())
            .thenApply(list -> BackupMessages.createPage(request, list.getTablesList())),
        observer);
  }

  @Override
  public void dropRowRange(DropRowRangeRequest request, StreamObserver<Empty> observer) {
    sendResponse(
        rowDropper
            .dropRows(request, new MetricTableDropper(proxy))
            .thenApply(unused -> Empty.getDefaultInstance()),
        observer);
  }

  @Override
  public void getTable(GetTableRequest request, StreamObserver<Table> observer) {
    sendResponse(
        fetchTable(request.getName()).thenApply(table -> convertTable(table, request.getView())),
        observer);
  }

  @Override
  public void listTables(ListTablesRequest request, StreamObserver<ListTablesResponse> observer) {
    sendResponse(fetchTables().thenApply(tables -> createPage(request, tables)), observer);
  }

  /** Froe has one copy of each table, so it is consistent at once. */
  @Override
  public void generateConsistencyToken(
      GenerateConsistencyTokenRequest request,
      StreamObserver<GenerateConsistencyTokenResponse> observer) {
    sendResponse(
        fetchTable(request.getName())
            .thenApply(
                table ->
                    GenerateConsistencyTokenResponse.newBuilder()
                        .setConsistencyToken(createConsistencyToken(table))
                        .build()),
        observer);
  }

  @Override
  public void checkConsistency(
      CheckConsistencyRequest request, StreamObserver<CheckConsistencyResponse> observer) {
    sendResponse(
        fetchTable(request.getName())
            .thenApply(
                table -> {
                  if (!request.getConsistencyToken().equals(createConsistencyToken(table))) {
                    throw Status.INVALID_ARGUMENT
                        .withDescription("consistency_token is not from table " + table.getName())
                        .asRuntimeException();
                  }
                  return CheckConsistencyResponse.newBuilder().setConsistent(true).build();
                }),
        observer);
  }

  private CompletableFuture<List<TableDescriptor>> fetchTables() {
    return proxy
        .forwardCall(AdminServiceGrpc.getListTablesMethod(), TableQuery.getDefaultInstance())
        .thenApply(TableList::getTablesList);
  }

  private CompletableFuture<TableDescriptor> fetchTable(String name) {
    return fetchTables()
        .thenApply(
            tables ->
                tables.stream()
                    .filter(table -> table.getName().equals(name))
                    .findFirst()
                    .orElseThrow(
                        Status.NOT_FOUND.withDescription("table " + name + " does not exist")
                            ::asRuntimeException));
  }

  /** A page token is the name of the previous page's last table. */
  private static ListTablesResponse createPage(
      ListTablesRequest request, List<TableDescriptor> tables) {
    if (request.getPageSize() < 0) {
      throw Status.INVALID_ARGUMENT
          .withDescription("page_size=" + request.getPageSize() + " is negative")
          .asRuntimeException();
    }
    Table.View view =
        request.getView() == Table.View.VIEW_UNSPECIFIED ? Table.View.NAME_ONLY : request.getView();
    List<Table> remaining =
        tables.stream()
            .filter(table -> table.getName().startsWith(request.getParent() + "/tables/"))
            .filter(table -> table.getName().compareTo(request.getPageToken()) > 0)
            .sorted(Comparator.comparing(TableDescriptor::getName))
            .map(table -> convertTable(table, view))
            .toList();
    int pageSize = request.getPageSize();
    if (pageSize == 0 || pageSize >= remaining.size()) {
      return ListTablesResponse.newBuilder().addAllTables(remaining).build();
    }
    return ListTablesResponse.newBuilder()
        .addAllTables(remaining.subList(0, pageSize))
        .setNextPageToken(remaining.get(pageSize - 1).getName())
        .build();
  }

  private static Table convertTable(TableDescriptor descriptor, Table.View view) {
    Table.Builder table = Table.newBuilder().setName(descriptor.getName());
    if (view != Table.View.VIEW_UNSPECIFIED
        && view != Table.View.SCHEMA_VIEW
        && view != Table.View.FULL) {
      return table.build();
    }
    for (FamilyDescriptor family : descriptor.getFamiliesList()) {
      ColumnFamily.Builder columnFamily = ColumnFamily.newBuilder();
      if (family.hasGcRule()) {
        columnFamily.setGcRule(family.getGcRule());
      }
      if (family.hasValueType()) {
        columnFamily.setValueType(family.getValueType());
      }
      table.putColumnFamilies(family.getName(), columnFamily.build());
    }
    if (descriptor.hasRowKeySchema()) {
      table.setRowKeySchema(descriptor.getRowKeySchema());
    }
    if (descriptor.hasChangeStream()) {
      Duration retention =
          Duration.of(descriptor.getChangeStream().getRetentionMicros(), ChronoUnit.MICROS);
      table
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(retention.toSeconds())
          .setNanos(retention.toNanosPart());
    }
    if (descriptor.hasRestoreInfo()) {
      table.setRestoreInfo(descriptor.getRestoreInfo());
    }
    return table
        .setGranularity(descriptor.getGranularity())
        .setDeletionProtection(descriptor.getDeletionProtection())
        .build();
  }

  private static Operation createOperation(
      TableChange change, String action, Message.Builder metadata) {
    return OperationsService.createDoneOperation(
        change.getTable().getName(),
        action,
        metadata.build(),
        convertTable(change.getTable(), Table.View.SCHEMA_VIEW));
  }

  private static RestoreTableMetadata.Builder createRestoreMetadata(TableDescriptor table) {
    return RestoreTableMetadata.newBuilder()
        .setName(table.getName())
        .setSourceType(table.getRestoreInfo().getSourceType())
        .setBackupInfo(table.getRestoreInfo().getBackupInfo());
  }

  private static String createConsistencyToken(TableDescriptor table) {
    return "table-" + table.getId();
  }
}
