package io.froe.client.dispatch;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.WriteRowsRequest;

/**
 * Estimates the heap that a parsed request and its bookkeeping occupy. With small values that is
 * many times the serialized size, so memory budgets count this instead.
 */
public final class HeapSizes {
  private static final int ROW_OVERHEAD_BYTES = 200;
  private static final int MUTATION_OVERHEAD_BYTES = 200;

  private HeapSizes() {}

  public static long estimateBytes(WriteRowsRequest request) {
    return request.getEntriesList().stream().mapToLong(HeapSizes::estimateBytes).sum();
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
    return addOverhead(entry.getSerializedSize(), entry.getMutationsCount());
  }

  private static long addOverhead(int serializedBytes, long mutationCount) {
    return serializedBytes
        + (ROW_OVERHEAD_BYTES + MUTATION_OVERHEAD_BYTES * Math.max(1, mutationCount));
  }
}
