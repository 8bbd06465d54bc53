package io.froe.server.api.bigtable;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;

/**
 * Replaces each {@code last_scanned_row_key} that is not valid UTF-8 with an empty response.
 *
 * <p>Google's Node client decodes that key as text, with replacement characters. The result can
 * sort after later rows, which the client then rejects, or skips when it resumes the scan.
 */
final class ScannedKeyFilter extends SimpleForwardingServerCall<ReadRowsRequest, ByteString> {
  private ScannedKeyFilter(ServerCall<ReadRowsRequest, ByteString> call) {
    super(call);
  }

  /** Returns a handler that filters the keys for the Node client, and for no other. */
  static ServerCallHandler<ReadRowsRequest, ByteString> wrapHandler(
      ServerCallHandler<ReadRowsRequest, ByteString> handler) {
    return (call, headers) ->
        handler.startCall(
            ClientLibrary.findLibrary(headers) == ClientLibrary.NODE
                ? new ScannedKeyFilter(call)
                : call,
            headers);
  }

  @Override
  public void sendMessage(ByteString response) {
    super.sendMessage(hasBinaryScannedKey(response) ? ByteString.EMPTY : response);
  }

  /** {@link ReadRowsSource} sends the key as the only field of a response. */
  private static boolean hasBinaryScannedKey(ByteString response) {
    return !response.isEmpty()
        && WireFormat.getTagFieldNumber(response.byteAt(0))
            == ReadRowsResponse.LAST_SCANNED_ROW_KEY_FIELD_NUMBER
        && !SerializedReadRows.parseResponse(response).getLastScannedRowKey().isValidUtf8();
  }
}
