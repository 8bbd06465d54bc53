package io.froe.client;

import com.google.bigtable.v2.ColumnMetadata;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.PartialResultSet;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.Value;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Assembles the responses of all attempts of a query into the rows that their tokens commit. Not
 * thread-safe.
 */
final class QueryResultDecoder {
  private List<ColumnMetadata> columns = List.of();
  private ByteString uncommittedBytes = ByteString.EMPTY;
  private ByteString resumeToken = ByteString.EMPTY;

  List<ColumnMetadata> getColumns() {
    return columns;
  }

  ByteString getResumeToken() {
    return resumeToken;
  }

  /** Returns the rows that {@code response} commits. */
  List<List<Object>> addResponse(ExecuteQueryResponse response) {
    if (response.hasMetadata()) {
      columns = response.getMetadata().getProtoSchema().getColumnsList();
    }
    PartialResultSet result = response.getResults();
    uncommittedBytes =
        (result.getReset() ? ByteString.EMPTY : uncommittedBytes)
            .concat(result.getProtoRowsBatch().getBatchData());
    if (result.getResumeToken().isEmpty()) {
      return List.of();
    }
    try {
      List<Value> values = ProtoRows.parseFrom(uncommittedBytes).getValuesList();
      uncommittedBytes = ByteString.EMPTY;
      resumeToken = result.getResumeToken();
      return Lists.partition(values, columns.size()).stream().map(this::decodeRow).toList();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Object> decodeRow(List<Value> values) {
    List<Object> row = new ArrayList<>(values.size());
    for (Value value : values) {
      row.add(QueryValues.decodeValue(columns.get(row.size()).getType(), value));
    }
    return row;
  }
}
