package io.froe.coordinator.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.bigtable.admin.v2.UpdateBackupRequest;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import com.google.common.base.Suppliers;
import io.froe.coordinator.catalog.ChangeStreamRules;
import io.froe.coordinator.catalog.RequestErrors;
import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.AcceptLossRequest;
import io.froe.protocol.AcceptTimeRequest;
import io.froe.protocol.AdminResponse;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.BackupManifest;
import io.froe.protocol.CheckReport;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.CoordinatorStatus;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ExportBackupRequest;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.ImportBackupRequest;
import io.froe.protocol.LossReport;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeList;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.RecoveryList;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.ReleaseReport;
import io.froe.protocol.ReplicatedTableList;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.ReplicationUpdate;
import io.froe.protocol.SavedTable;
import io.froe.protocol.SavedTableList;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.SplitRangeRequest;
import io.froe.protocol.TableChange;
import io.froe.protocol.TableCreation;
import io.froe.protocol.TableList;
import io.froe.protocol.TableOptionsUpdate;
import io.froe.protocol.TableQuery;
import io.froe.protocol.TableUsageList;
import io.froe.protocol.TimeReport;
import io.froe.protocol.VerificationReport;
import io.froe.protocol.VerificationRequest;
import io.froe.protocol.VersionQuery;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.rpc.server.lease.CallerConfirmer;
import io.froe.runtime.Environment;
import io.froe.transport.Refusals;
import io.froe.transport.UnaryCalls;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** The gRPC service for administration. It outlives terms; a standby answers UNAVAILABLE. */
public final class AdminService extends AdminServiceGrpc.AdminServiceImplBase {

  private static final int MAX_OPEN_QUERY_COUNT = 100;

  private final QueryQueue queryQueue;
  private final Executor queryThread;
  private final AtomicInteger openQueryCount = new AtomicInteger();
  private final ChangeOrder changeOrder = new ChangeOrder();
  private final String coordinatorName;
  private final Supplier<Optional<AdminHandlers>> activeHandlers;
  private final Supplier<Optional<String>> takeoverFailure;
  private final BooleanSupplier followsCatalog;

  public AdminService(
      Environment environment,
      Executor eventThread,
      String coordinatorName,
      Supplier<Optional<AdminHandlers>> activeHandlers,
      Supplier<Optional<String>> takeoverFailure,
      BooleanSupplier followsCatalog) {
    this.followsCatalog = followsCatalog;
    this.takeoverFailure = takeoverFailure;
    queryQueue = new QueryQueue(eventThread);
    queryThread = environment.createExecutor("admin-query", 1);
    this.coordinatorName = coordinatorName;
    this.activeHandlers = activeHandlers;
  }

  @Override
  public void getCoordinatorStatus(
      CoordinatorQuery request, StreamObserver<CoordinatorStatus> observer) {
    if (activeHandlers.get().isPresent()) {
      runQuery(observer, term -> term.queries().getCoordinatorStatus());
    } else {
      observer.onNext(
          CoordinatorStatus.newBuilder()
              .setName(coordinatorName)
              .setSupportedVersions(ProtocolVersion.SUPPORTED)
              .setFollowsCatalog(followsCatalog.getAsBoolean())
              .build());
      observer.onCompleted();
    }
  }

  @Override
  public void createTable(CreateTableRequest request, StreamObserver<TableChange> observer) {
    createTableWithOptions(TableCreation.newBuilder().setRequest(request).build(), observer);
  }

  @Override
  public void createTableWithOptions(TableCreation request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(
        observer,
        request.getRequest().getTableId(),
        term -> term.tables().createTable(request, hasEnded));
  }

  @Override
  public void updateTableOptions(TableOptionsUpdate request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(observer, request.getTable(), term -> term.tables().updateOptions(request, hasEnded));
  }

  @Override
  public void deleteTable(DeleteTableRequest request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(observer, request.getName(), term -> term.tables().deleteTable(request, hasEnded));
  }

  @Override
  public void modifyColumnFamilies(
      ModifyColumnFamiliesRequest request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(observer, request.getName(), term -> term.tables().modifyFamilies(request, hasEnded));
  }

  @Override
  public void updateTable(UpdateTableRequest request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(
        observer,
        request.getTable().getName(),
        term ->
            request.getUpdateMask().getPathsList().contains("row_key_schema")
                    || ChangeStreamRules.isStreamUpdate(request)
                ? term.tables().updateSchema(request, hasEnded)
                : completedFuture(term.tables().updateTable(request)));
  }

  @Override
  public void listTables(TableQuery request, StreamObserver<TableList> observer) {
    runQuery(observer, term -> term.tables().listTables());
  }

  @Override
  public void updateReplication(
      ReplicationUpdate request, StreamObserver<ReplicationStatus> observer) {
    BooleanSupplier hasEnded = watchCall();
    runOperation(observer, term -> term.replication().updateReplication(request, hasEnded));
  }

  @Override
  public void listReplicatedTables(
      TableQuery request, StreamObserver<ReplicatedTableList> observer) {
    runQuery(observer, term -> term.replication().listTables());
  }

  @Override
  public void createBackup(CreateBackupRequest request, StreamObserver<SavedTable> observer) {
    runChange(observer, request.getBackupId(), term -> term.backups().createBackup(request));
  }

  @Override
  public void updateBackup(UpdateBackupRequest request, StreamObserver<SavedTable> observer) {
    runChange(
        observer,
        request.getBackup().getName(),
        term -> completedFuture(term.backups().updateBackup(request)));
  }

  @Override
  public void deleteBackup(DeleteBackupRequest request, StreamObserver<SavedTable> observer) {
    runChange(
        observer, request.getName(), term -> completedFuture(term.backups().deleteBackup(request)));
  }

  @Override
  public void getBackup(GetBackupRequest request, StreamObserver<SavedTable> observer) {
    runOperation(observer, term -> term.backups().getBackup(request));
  }

  @Override
  public void listSavedTables(TableQuery request, StreamObserver<SavedTableList> observer) {
    runOperation(observer, term -> term.backups().listSavedTables());
  }

  @Override
  public void restoreTable(RestoreTableRequest request, StreamObserver<TableChange> observer) {
    runRestore(request, /* keepsMaxAge= */ false, observer);
  }

  @Override
  public void restoreTableWithMaxAge(
      RestoreTableRequest request, StreamObserver<TableChange> observer) {
    runRestore(request, /* keepsMaxAge= */ true, observer);
  }

  private void runRestore(
      RestoreTableRequest request, boolean keepsMaxAge, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(
        observer,
        request.getTableId(),
        term -> term.tables().restoreTable(request, keepsMaxAge, hasEnded));
  }

  @Override
  public void undeleteTable(DeletedTableSelection request, StreamObserver<TableChange> observer) {
    BooleanSupplier hasEnded = watchCall();
    runChange(observer, request.getTable(), term -> term.tables().undeleteTable(request, hasEnded));
  }

  @Override
  public void purgeTables(DeletedTableSelection request, StreamObserver<SavedTableList> observer) {
    runChange(
        observer, request.getTable(), term -> completedFuture(term.tables().purgeTables(request)));
  }

  @Override
  public void exportBackup(ExportBackupRequest request, StreamObserver<BackupManifest> observer) {
    runAsyncQuery(
        observer,
        term ->
            term.log()
                .submitOperation(() -> term.backups().exportBackup(request))
                .thenApply(Suppliers::ofInstance));
  }

  @Override
  public void importBackup(ImportBackupRequest request, StreamObserver<SavedTable> observer) {
    answerCall(observer, term -> term.backups().importBackup(request));
  }

  @Override
  public void listRanges(RangeQuery request, StreamObserver<RangeList> observer) {
    runDeferredQuery(observer, term -> term.queries().captureRanges(request));
  }

  @Override
  public void listTableUsage(TableQuery request, StreamObserver<TableUsageList> observer) {
    runDeferredQuery(observer, term -> term.queries().captureTableUsage());
  }

  @Override
  public void listServers(ServerQuery request, StreamObserver<ServerList> observer) {
    runQuery(observer, term -> term.queries().listServers());
  }

  @Override
  public void listRecoveries(RecoveryQuery request, StreamObserver<RecoveryList> observer) {
    runQuery(observer, term -> term.queries().listRecoveries(request));
  }

  @Override
  public void moveRange(MoveRangeRequest request, StreamObserver<AdminResponse> observer) {
    BooleanSupplier hasEnded = watchCall();
    runCommand(observer, term -> term.commands().moveRange(request, hasEnded));
  }

  @Override
  public void fenceServer(FenceServerRequest request, StreamObserver<AdminResponse> observer) {
    runCommand(observer, term -> term.commands().fenceServer(request));
  }

  @Override
  public void drainServer(DrainServerRequest request, StreamObserver<AdminResponse> observer) {
    runCommand(observer, term -> term.commands().drainServer(request));
  }

  @Override
  public void splitRange(SplitRangeRequest request, StreamObserver<AdminResponse> observer) {
    BooleanSupplier hasEnded = watchCall();
    runCommand(observer, term -> term.commands().splitRange(request, hasEnded));
  }

  @Override
  public void releaseRanges(RangeSelection request, StreamObserver<ReleaseReport> observer) {
    answerCall(
        observer, term -> term.log().submitRequest(() -> term.isolator().releaseRanges(request)));
  }

  @Override
  public void flushRanges(RangeSelection request, StreamObserver<AdminResponse> observer) {
    runCommand(observer, term -> term.maintenance().maintainRanges(request, false));
  }

  @Override
  public void compactRanges(RangeSelection request, StreamObserver<AdminResponse> observer) {
    runCommand(observer, term -> term.maintenance().maintainRanges(request, true));
  }

  @Override
  public void checkCatalog(CheckRequest request, StreamObserver<CheckReport> observer) {
    answerCall(observer, term -> term.storeCommands().checkCatalog());
  }

  @Override
  public void checkReplicas(CheckRequest request, StreamObserver<DurabilityReport> observer) {
    answerCall(observer, term -> term.replicas().checkReplicas());
  }

  @Override
  public void verifyReplicas(
      VerificationRequest request, StreamObserver<VerificationReport> observer) {
    answerCall(observer, term -> term.replicas().verifyReplicas(request));
  }

  @Override
  public void acceptLoss(AcceptLossRequest request, StreamObserver<LossReport> observer) {
    BooleanSupplier hasEnded = watchCall();
    answerCall(observer, term -> term.storeCommands().acceptLoss(request, hasEnded));
  }

  @Override
  public void acceptTime(AcceptTimeRequest request, StreamObserver<TimeReport> observer) {
    runQuery(observer, term -> term.tables().acceptTime(request));
  }

  @Override
  public void getVersions(VersionQuery request, StreamObserver<VersionReport> observer) {
    runOperation(observer, term -> term.versions().getVersions());
  }

  @Override
  public void finalizeVersion(
      FinalizeVersionRequest request, StreamObserver<VersionReport> observer) {
    BooleanSupplier hasEnded = watchCall();
    runMirroredOperation(observer, term -> term.versions().finalizeVersion(request, hasEnded));
  }

  /** Returns whether the current call has ended. After a pause, its timer may not have run yet. */
  private static BooleanSupplier watchCall() {
    Context context = Context.current();
    Deadline deadline = CallerConfirmer.findClientDeadline();
    return () -> context.isCancelled() || (deadline != null && deadline.isExpired());
  }

  private void runCommand(
      StreamObserver<AdminResponse> observer,
      Function<AdminHandlers, CompletableFuture<Void>> command) {
    runOperation(
        observer,
        term -> command.apply(term).thenApply(unused -> AdminResponse.getDefaultInstance()));
  }

  private <R> void runQuery(StreamObserver<R> observer, Function<AdminHandlers, R> query) {
    runDeferredQuery(observer, term -> Suppliers.ofInstance(query.apply(term)));
  }

  private <R> void runDeferredQuery(
      StreamObserver<R> observer, Function<AdminHandlers, Supplier<R>> query) {
    runAsyncQuery(observer, term -> term.log().submitRequest(() -> query.apply(term)));
  }

  /**
   * Finishes and serializes the answer off the event thread, so that polling delays no recovery.
   */
  private <R> void runAsyncQuery(
      StreamObserver<R> observer, Function<AdminHandlers, CompletableFuture<Supplier<R>>> query) {
    BooleanSupplier hasEnded = watchCall();
    answerCall(
        observer,
        term -> {
          if (openQueryCount.get() >= MAX_OPEN_QUERY_COUNT) {
            return CompletableFuture.failedFuture(
                RequestErrors.createError(
                    Status.UNAVAILABLE,
                    "%s status queries await their answers",
                    MAX_OPEN_QUERY_COUNT));
          }
          return queryQueue
              .submitQuery(hasEnded, () -> query.apply(term))
              .thenCompose(this::buildAnswer);
        });
  }

  private <R> CompletableFuture<R> buildAnswer(Supplier<R> answer) {
    openQueryCount.incrementAndGet();
    return Environment.submitTask(
        queryThread,
        () -> {
          openQueryCount.decrementAndGet();
          return answer.get();
        });
  }

  private <R> void runChange(
      StreamObserver<R> observer,
      String name,
      Function<AdminHandlers, CompletableFuture<R>> change) {
    long arrivalNumber = CallerConfirmer.getArrivalNumber();
    runMirroredOperation(
        observer,
        term -> {
          changeOrder.startChange(name, arrivalNumber);
          return change.apply(term);
        });
  }

  /** Answers once a restore of the catalog would keep the change. */
  private <R> void runMirroredOperation(
      StreamObserver<R> observer, Function<AdminHandlers, CompletableFuture<R>> change) {
    runOperation(
        observer,
        term -> {
          // The change would suspend its table until the mirror is written.
          RequestErrors.checkRequest(
              !term.log().isMirrorStalled(),
              Status.UNAVAILABLE,
              "nothing was changed, because the catalog's mirror cannot be written");
          return change
              .apply(term)
              .thenCompose(response -> term.log().awaitMirror().thenApply(unused -> response));
        });
  }

  private <R> void runOperation(
      StreamObserver<R> observer, Function<AdminHandlers, CompletableFuture<R>> operation) {
    BooleanSupplier hasEnded = watchCall();
    answerCall(
        observer,
        term ->
            term.log()
                .submitOperation(
                    () -> {
                      RequestErrors.checkNotEnded(hasEnded);
                      return operation.apply(term);
                    }));
  }

  private <R> void answerCall(
      StreamObserver<R> observer, Function<AdminHandlers, CompletableFuture<R>> call) {
    UnaryCalls.sendResponse(
        activeHandlers
            .get()
            .map(
                term ->
                    call.apply(term)
                        .exceptionallyCompose(
                            failure -> CompletableFuture.failedFuture(markRefusal(term, failure))))
            .orElseGet(
                () ->
                    CompletableFuture.failedFuture(
                        Refusals.createRefusal(createInactiveError().getStatus()))),
        observer);
  }

  /** Only the end of its term fails a call with UNAVAILABLE after its change is recorded. */
  private static Throwable markRefusal(AdminHandlers term, Throwable failure) {
    Status status = Status.fromThrowable(failure);
    return status.getCode() != Status.Code.UNAVAILABLE
            || Refusals.isRefusal(failure)
            || term.log().getLoop().isStopped()
        ? failure
        : Refusals.createRefusal(status);
  }

  private StatusRuntimeException createInactiveError() {
    return takeoverFailure
        .get()
        .map(failure -> Status.UNAVAILABLE.withDescription(failure).asRuntimeException())
        .orElseGet(EventLoop::createInactiveError);
  }
}
