package io.froe.server.scheduling;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeWork;
import io.froe.storage.range.context.WorkTracker;
import java.io.IOException;

/** Names a request so that every attempt of it, by any client, has the same name. */
final class RequestWork {
  private static final int MAX_KEY_BYTES = 64;

  private RequestWork() {}

  static RangeWork describeRequest(RangeRequest request) throws IOException {
    if (request.getScan().hasQuery()) {
      return WorkTracker.createQueryWork(request.getScan().getQuery().getText());
    }
    Hasher hasher = Hashing.sipHash24().newHasher();
    request.toBuilder()
        .clearToken()
        .clearTimeoutMillis()
        .clearRangeKey()
        .clearValidity()
        .clearTableId()
        .build()
        .writeTo(Funnels.asOutputStream(hasher));
    ByteString key = getFirstKey(request);
    return WorkTracker.createWork(
        RangeWork.Kind.REQUEST,
        String.format(
            "type=%s rowKeyHex=%s hash=%s",
            request.getRequestCase(),
            BaseEncoding.base16()
                .lowerCase()
                .encode(key.substring(0, Math.min(key.size(), MAX_KEY_BYTES)).toByteArray()),
            hasher.hash()));
  }

  private static ByteString getFirstKey(RangeRequest request) {
    return switch (request.getRequestCase()) {
      case SCAN -> request.getScan().getIntervals(0).getStartKey();
      case CHECK_AND_MUTATE -> request.getCheckAndMutate().getRowKey();
      case READ_MODIFY_WRITE -> request.getReadModifyWrite().getRowKey();
      case DROP_ROWS, REQUEST_NOT_SET -> request.getDropRows().getStartKey();
    };
  }
}
