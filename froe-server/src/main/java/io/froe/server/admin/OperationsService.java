package io.froe.server.admin;

import com.google.bigtable.admin.v2.Backup;
import com.google.bigtable.admin.v2.CreateBackupMetadata;
import com.google.bigtable.admin.v2.GetBackupRequest;
import com.google.longrunning.GetOperationRequest;
import com.google.longrunning.Operation;
import com.google.protobuf.Any;
import com.google.protobuf.Message;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.SavedTable;
import io.froe.transport.UnaryCalls;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCalls;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The API's long-running operations. Only the creation of a backup outlasts its call, and its state
 * is that of the backup, so no operation is stored.
 */
public final class OperationsService {
  private static final String SERVICE_NAME = "google.longrunning.Operations";
  private static final Pattern BACKUP_OPERATION_NAME =
      Pattern.compile("operations/(.+/backups/[^/]+)/create");

  public static final MethodDescriptor<GetOperationRequest, Operation> GET_OPERATION =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(GetOperationRequest.getDefaultInstance()),
              ProtoUtils.marshaller(Operation.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "GetOperation"))
          .build();

  private OperationsService() {}

  public static ServerServiceDefinition createService(AdminProxy proxy) {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(
            GET_OPERATION,
            ServerCalls.asyncUnaryCall(
                (request, observer) ->
                    UnaryCalls.sendResponse(fetchOperation(proxy, request), observer)))
        .build();
  }

  static Operation createDoneOperation(
      String resourceName, String action, Message metadata, Message response) {
    return Operation.newBuilder()
        .setName("operations/" + resourceName + "/" + action)
        .setDone(true)
        .setMetadata(Any.pack(metadata))
        .setResponse(Any.pack(response))
        .build();
  }

  static Operation createBackupOperation(SavedTable saved) {
    Backup backup = BackupMessages.convertBackup(saved);
    CreateBackupMetadata.Builder metadata =
        CreateBackupMetadata.newBuilder()
            .setName(backup.getName())
            .setSourceTable(backup.getSourceTable())
            .setStartTime(backup.getStartTime());
    if (backup.hasEndTime()) {
      metadata.setEndTime(backup.getEndTime());
    }
    Operation operation = createDoneOperation(backup.getName(), "create", metadata.build(), backup);
    return backup.hasEndTime()
        ? operation
        : operation.toBuilder().clearDone().clearResponse().build();
  }

  private static CompletableFuture<Operation> fetchOperation(
      AdminProxy proxy, GetOperationRequest request) {
    Matcher matcher = BACKUP_OPERATION_NAME.matcher(request.getName());
    if (!matcher.matches()) {
      return CompletableFuture.failedFuture(
          Status.NOT_FOUND
              .withDescription(
                  "name is not the operation of a CreateBackup call; all others are done when their call returns")
              .asRuntimeException());
    }
    return proxy
        .forwardCall(
            AdminServiceGrpc.getGetBackupMethod(),
            GetBackupRequest.newBuilder().setName(matcher.group(1)).build())
        .thenApply(OperationsService::createBackupOperation);
  }
}
