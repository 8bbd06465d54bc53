package io.froe.testing.upgrade;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.Row;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import io.froe.client.FroeClient;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves Bigtable calls through the {@code froe-client} on its class path, so that another
 * release's client can take part in one checked history. It runs as a source file, so it uses only
 * the client's public API.
 *
 * <p>The arguments are the servers' endpoints. It prints its port, and exits at the end of its
 * input.
 */
final class ClientGateway {
  private ClientGateway() {}

  public static void main(String[] endpoints) throws IOException {
    FroeClient client = FroeClient.create(List.of(endpoints));
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(BigtableGrpc.bindService(new DataService(client)))
            .addService(BigtableTableAdminGrpc.bindService(new AdminService(client)))
            .build()
            .start();
    System.out.println("port=" + server.getPort());
    var unused = System.in.read();
    System.exit(0);
  }

  private record AdminService(FroeClient client) implements BigtableTableAdminGrpc.AsyncService {
    @Override
    public void dropRowRange(DropRowRangeRequest request, StreamObserver<Empty> observer) {
      sendResponse(
          client.dropRowRange(request).thenApply(unused -> Empty.getDefaultInstance()), observer);
    }
  }

  private record DataService(FroeClient client) implements BigtableGrpc.AsyncService {
    @Override
    public void mutateRow(MutateRowRequest request, StreamObserver<MutateRowResponse> observer) {
      sendResponse(
          client.mutateRow(request).thenApply(unused -> MutateRowResponse.getDefaultInstance()),
          observer);
    }

    @Override
    public void mutateRows(MutateRowsRequest request, StreamObserver<MutateRowsResponse> observer) {
      sendResponse(client.mutateRows(request).thenApply(ClientGateway::encodeStatuses), observer);
    }

    @Override
    public void checkAndMutateRow(
        CheckAndMutateRowRequest request, StreamObserver<CheckAndMutateRowResponse> observer) {
      sendResponse(client.checkAndMutateRow(request), observer);
    }

    @Override
    public void readModifyWriteRow(
        ReadModifyWriteRowRequest request, StreamObserver<ReadModifyWriteRowResponse> observer) {
      sendResponse(
          client
              .readModifyWriteRow(request)
              .thenApply(row -> ReadModifyWriteRowResponse.newBuilder().setRow(row).build()),
          observer);
    }

    @Override
    public void readRows(ReadRowsRequest request, StreamObserver<ReadRowsResponse> observer) {
      CompletableFuture<List<Row>> rows =
          request.getRows().getRowKeysCount() == 1
              ? client
                  .readRow(request.getTableName(), request.getRows().getRowKeys(0))
                  .thenApply(row -> row.stream().toList())
              : client.readRows(request);
      sendResponse(rows.thenApply(ClientGateway::encodeRows), observer);
    }
  }

  private static MutateRowsResponse encodeStatuses(List<com.google.rpc.Status> statuses) {
    MutateRowsResponse.Builder response = MutateRowsResponse.newBuilder();
    for (int index = 0; index < statuses.size(); index++) {
      response.addEntriesBuilder().setIndex(index).setStatus(statuses.get(index));
    }
    return response.build();
  }

  private static ReadRowsResponse encodeRows(List<Row> rows) {
    ReadRowsResponse.Builder response = ReadRowsResponse.newBuilder();
    for (Row row : rows) {
      ReadRowsResponse.CellChunk.Builder chunk =
          ReadRowsResponse.CellChunk.newBuilder().setRowKey(row.getKey());
      for (Family family : row.getFamiliesList()) {
        chunk.setFamilyName(StringValue.of(family.getName()));
        for (Column column : family.getColumnsList()) {
          chunk.setQualifier(BytesValue.of(column.getQualifier()));
          for (Cell cell : column.getCellsList()) {
            response.addChunks(
                chunk.setTimestampMicros(cell.getTimestampMicros()).setValue(cell.getValue()));
            chunk.clear();
          }
        }
      }
      response.getChunksBuilder(response.getChunksCount() - 1).setCommitRow(true);
    }
    return response.build();
  }

  private static <R> void sendResponse(CompletableFuture<R> result, StreamObserver<R> observer) {
    var unused =
        result.whenComplete(
            (response, failure) -> {
              if (failure == null) {
                observer.onNext(response);
                observer.onCompleted();
              } else {
                observer.onError(Status.UNKNOWN.withDescription(failure.toString()).asException());
              }
            });
  }
}
