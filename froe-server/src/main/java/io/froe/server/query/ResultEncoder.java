package io.froe.server.query;

import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.PartialResultSet;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.ProtoRowsBatch;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.froe.sql.api.ApiValues;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Converts result rows to the responses of one ExecuteQuery call. Not thread-safe. */
final class ResultEncoder {
  /** With a token, a response stays below the 4 MiB that Google's Python client accepts. */
  private static final int BATCH_BYTES = 512 << 10;

  /** An unknown field that changes a checksum of 0, which Google's Node client takes as absent. */
  private static final ByteString CHECKSUM_PADDING =
      UnknownFieldSet.newBuilder().mergeVarintField(1000, 1).build().toByteString();

  private final List<SqlType.Field> columns;
  private final QueryMeter meter;
  private final List<PartialResultSet.Builder> results = new ArrayList<>();
  private final ByteString.Output batch = ByteString.newOutput();
  private long bufferedBytes;
  private boolean isFirstResult = true;

  ResultEncoder(List<SqlType.Field> columns, QueryMeter meter) {
    this.columns = columns;
    this.meter = meter;
  }

  void addRow(Object[] row) {
    ProtoRows.Builder values = ProtoRows.newBuilder();
    for (int index = 0; index < row.length; index++) {
      values.addValues(ApiValues.encodeValue(columns.get(index).type(), row[index], meter));
    }
    // Concatenated messages are one message with all their values.
    byte[] bytes = values.build().toByteArray();
    meter.retainBytes(bytes.length);
    bufferedBytes += bytes.length;
    batch.write(bytes, 0, bytes.length);
    if (batch.size() >= BATCH_BYTES / 2) {
      finishBatch();
    }
  }

  /** Returns the size of the rows since the last token. */
  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the responses for the rows since the last token. The last has {@code token}. */
  List<ExecuteQueryResponse> commitRows(ByteString token) {
    finishBatch();
    if (results.isEmpty()) {
      results.add(PartialResultSet.newBuilder());
    }
    // Google's Java client keeps the uncommitted rows of a failed attempt until a reset.
    results.get(0).setReset(isFirstResult);
    isFirstResult = false;
    results.get(results.size() - 1).setResumeToken(token);
    List<ExecuteQueryResponse> responses =
        results.stream()
            .map(result -> ExecuteQueryResponse.newBuilder().setResults(result).build())
            .toList();
    results.clear();
    meter.retainBytes(-bufferedBytes);
    bufferedBytes = 0;
    return responses;
  }

  private void finishBatch() {
    ByteString data = batch.toByteString();
    if (data.isEmpty()) {
      return;
    }
    batch.reset();
    int checksum;
    while ((checksum = Hashing.crc32c().hashBytes(data.toByteArray()).asInt()) == 0) {
      data = data.concat(CHECKSUM_PADDING);
    }
    for (int offset = 0; offset < data.size(); offset += BATCH_BYTES) {
      results.add(
          PartialResultSet.newBuilder()
              .setProtoRowsBatch(
                  ProtoRowsBatch.newBuilder()
                      .setBatchData(
                          data.substring(offset, Math.min(data.size(), offset + BATCH_BYTES)))));
    }
    results.get(results.size() - 1).setBatchChecksum(checksum);
  }
}
