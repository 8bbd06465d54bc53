package io.froe.server.scheduling;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeWork;
import io.froe.protocol.Rejection;
import io.froe.storage.range.context.WorkTracker;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32C;

/** Names a request so that every attempt of it, by any client, has the same name. */
public final class RequestWork {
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
    return createWork(request.getRequestCase().name(), getFirstKey(request), hasher.hash());
  }

  /**
   * Names a write by its row, columns and values. Its token and timestamps may differ in each
   * attempt.
   */
  public static RangeWork describeEntry(MutateRowsRequest.Entry entry) {
    Hasher hasher = Hashing.sipHash24().newHasher();
    hasher.putBytes(entry.getRowKey().asReadOnlyByteBuffer());
    // The caller must not block, and SipHash is too slow for values of 100 MiB.
    CRC32C checksum = new CRC32C();
    for (Mutation mutation : entry.getMutationsList()) {
      hasher.putInt(mutation.getMutationCase().getNumber());
      for (ByteString field : listFields(mutation)) {
        hasher.putInt(field.size());
        field.asReadOnlyByteBufferList().forEach(checksum::update);
      }
    }
    return createWork("WRITE", entry.getRowKey(), hasher.putLong(checksum.getValue()).hash());
  }

  /** Returns the family, the qualifier and the value of {@code mutation}, as far as it has them. */
  private static List<ByteString> listFields(Mutation mutation) {
    return switch (mutation.getMutationCase()) {
      case SET_CELL -> {
        Mutation.SetCell put = mutation.getSetCell();
        yield List.of(put.getFamilyNameBytes(), put.getColumnQualifier(), put.getValue());
      }
      case ADD_TO_CELL ->
          List.of(mutation.getAddToCell().toBuilder().clearTimestamp().build().toByteString());
      case MERGE_TO_CELL ->
          List.of(mutation.getMergeToCell().toBuilder().clearTimestamp().build().toByteString());
      case DELETE_FROM_COLUMN -> {
        Mutation.DeleteFromColumn delete = mutation.getDeleteFromColumn();
        yield List.of(delete.getFamilyNameBytes(), delete.getColumnQualifier());
      }
      case DELETE_FROM_FAMILY -> List.of(mutation.getDeleteFromFamily().getFamilyNameBytes());
      case DELETE_FROM_ROW, MUTATION_NOT_SET -> List.of();
    };
  }

  public static Rejection createRejection(RangeWork isolatedWork) {
    return Rejections.createPermanent(
        Code.FAILED_PRECONDITION_VALUE,
        "the request with "
            + isolatedWork.getDetail()
            + " is isolated, because successive owners of its range died while it ran; see `froe admin ranges`");
  }

  private static RangeWork createWork(String type, ByteString key, HashCode hash) {
    return WorkTracker.createWork(
        RangeWork.Kind.REQUEST,
        String.format(
            "type=%s rowKeyHex=%s hash=%s",
            type,
            BaseEncoding.base16()
                .lowerCase()
                .encode(key.substring(0, Math.min(key.size(), MAX_KEY_BYTES)).toByteArray()),
            hash));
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
