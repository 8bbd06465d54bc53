package io.froe.client.dispatch;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.cells.CompactCellReader;

/**
 * Estimates the heap that a parsed request and its bookkeeping occupy. With small values that is
 * many times the serialized size, so memory budgets count this instead.
 */
public final class HeapSizes {
  private static final int ROW_OVERHEAD_BYTES = 200;
  private static final int MUTATION_OVERHEAD_BYTES = 200;

  private HeapSizes() {}

  public static long estimateBytes(WriteRowsRequest request) {
    return request.getEntriesList().stream().mapToLong(HeapSizes::estimateBytes).sum()
        + (long) CompactCellReader.MAX_EXPANSION * request.getCompactCells().size();
  }

  public static long estimateBytes(RangeRequest request) {
    CheckAndMutateRowRequest conditionalWrite = request.getCheckAndMutate();
    return addOverhead(
        request.getSerializedSize(),
        conditionalWrite.getTrueMutationsCount()
            + conditionalWrite.getFalseMutationsCount()
            + request.getReadModifyWrite().getRulesCount());
  }

  static long estimateBytes(MutateRowsRequest.Entry entry) {
    // Each mutation is stored with a copy of the row key.
    return addOverhead(entry.getSerializedSize(), entry.getMutationsCount())
        + (long) entry.getRowKey().size() * Math.max(0, entry.getMutationsCount() - 1);
  }

  private static long addOverhead(int serializedBytes, long mutationCount) {
    return serializedBytes
        + (ROW_OVERHEAD_BYTES + MUTATION_OVERHEAD_BYTES * Math.max(1, mutationCount));
  }
}
