package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.cli.data.TableConnection;
import io.froe.client.status.FroeException;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Writes rows in batches. One batch is in flight while the next is filled, and rows with the same
 * key in a batch become one entry, so the lines of a file apply in their order.
 */
final class ImportWriter {
  private static final int MAX_MUTATION_COUNT = 20_000;
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private final TableConnection connection;
  private final Map<ByteString, Integer> indexesByKey = new HashMap<>();
  private MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder();
  private List<Long> lineNumbers = new ArrayList<>();
  private int mutationCount;
  private long byteCount;
  private CompletableFuture<List<Status>> sentStatuses =
      CompletableFuture.completedFuture(List.of());
  private List<Long> sentLineNumbers = List.of();

  ImportWriter(TableConnection connection) {
    this.connection = connection;
  }

  /** Adds a row of any size. One that exceeds a batch is written in several, and not atomically. */
  void addRow(MutateRowsRequest.Entry row, long lineNumber) throws IOException {
    List<Mutation> mutations = row.getMutationsList();
    int start = 0;
    long partBytes = 0;
    for (int index = 0; index < mutations.size(); index++) {
      int mutationBytes = mutations.get(index).getSerializedSize();
      if (index > start
          && (index - start == MAX_MUTATION_COUNT || partBytes + mutationBytes > MAX_BATCH_BYTES)) {
        addEntry(sliceRow(row, start, index), lineNumber);
        start = index;
        partBytes = 0;
      }
      partBytes += mutationBytes;
    }
    addEntry(start == 0 ? row : sliceRow(row, start, mutations.size()), lineNumber);
  }

  private static MutateRowsRequest.Entry sliceRow(MutateRowsRequest.Entry row, int start, int end) {
    return MutateRowsRequest.Entry.newBuilder()
        .setRowKey(row.getRowKey())
        .addAllMutations(row.getMutationsList().subList(start, end))
        .build();
  }

  private void addEntry(MutateRowsRequest.Entry row, long lineNumber) throws IOException {
    if (mutationCount + row.getMutationsCount() > MAX_MUTATION_COUNT
        || byteCount + row.getSerializedSize() > MAX_BATCH_BYTES) {
      sendBatch();
    }
    Integer index = indexesByKey.putIfAbsent(row.getRowKey(), batch.getEntriesCount());
    if (index == null) {
      batch.addEntries(row);
      lineNumbers.add(lineNumber);
    } else {
      batch.getEntriesBuilder(index).addAllMutations(row.getMutationsList());
    }
    mutationCount += row.getMutationsCount();
    byteCount += row.getSerializedSize();
  }

  /** Returns when every row is acknowledged. */
  void finishWrites() throws IOException {
    sendBatch();
    awaitSentBatch();
  }

  private void sendBatch() throws IOException {
    if (lineNumbers.isEmpty()) {
      return;
    }
    awaitSentBatch();
    sentStatuses =
        connection.getClient().mutateRows(batch.setTableName(connection.getTableName()).build());
    sentLineNumbers = lineNumbers;
    batch = MutateRowsRequest.newBuilder();
    lineNumbers = new ArrayList<>();
    indexesByKey.clear();
    mutationCount = 0;
    byteCount = 0;
  }

  private void awaitSentBatch() throws IOException {
    List<Status> statuses = Failures.joinFuture(sentStatuses);
    for (int index = 0; index < statuses.size(); index++) {
      Status status = statuses.get(index);
      if (status.getCode() != Code.OK_VALUE) {
        String message =
            "line %d: %s. Every row before it is imported, and some after it may be"
                .formatted(sentLineNumbers.get(index), status.getMessage());
        throw new FroeException(status.toBuilder().setMessage(message).build());
      }
    }
  }
}
