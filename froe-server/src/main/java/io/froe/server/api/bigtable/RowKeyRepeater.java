package io.froe.server.api.bigtable;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;

/**
 * Repeats the row key in the first chunk of each ReadRows response that continues a row.
 *
 * <p>Google's Python data client needs this, because it resets its current row key for each
 * response. No chunk sequence suits all clients: Google's Java client and its classic Python client
 * reject a row key inside a split value. Not thread-safe.
 */
final class RowKeyRepeater extends SimpleForwardingServerCall<ReadRowsRequest, ByteString> {
  private ByteString rowKey = ByteString.EMPTY;

  private RowKeyRepeater(ServerCall<ReadRowsRequest, ByteString> call) {
    super(call);
  }

  /** Returns a handler that repeats row keys for the Python data client, and for no other. */
  static ServerCallHandler<ReadRowsRequest, ByteString> wrapHandler(
      ServerCallHandler<ReadRowsRequest, ByteString> handler) {
    return (call, headers) ->
        handler.startCall(
            ClientLibrary.findLibrary(headers) == ClientLibrary.PYTHON_DATA
                ? new RowKeyRepeater(call)
                : call,
            headers);
  }

  @Override
  public void sendMessage(ByteString serializedResponse) {
    ReadRowsResponse response = SerializedReadRows.parseResponse(serializedResponse);
    ByteString message = serializedResponse;
    if (response.getChunksCount() > 0 && response.getChunks(0).getRowKey().isEmpty()) {
      ReadRowsResponse.Builder continuation = response.toBuilder();
      continuation.getChunksBuilder(0).setRowKey(rowKey);
      message = continuation.build().toByteString();
    }
    for (CellChunk chunk : response.getChunksList()) {
      if (!chunk.getRowKey().isEmpty()) {
        rowKey = chunk.getRowKey();
      }
    }
    super.sendMessage(message);
  }
}
