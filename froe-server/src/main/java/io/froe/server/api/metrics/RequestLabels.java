package io.froe.server.api.metrics;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.SampleRowKeysRequest;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.Rejection;
import io.froe.protocol.WriteRowsRequest;
import io.froe.protocol.WriteRowsResponse;
import io.grpc.Status;

/**
 * Finds the table of a request, and the status in a response. A batch has that of its first
 * failure.
 */
public final class RequestLabels {
  static final String OK = Status.Code.OK.name();

  private RequestLabels() {}

  public static String getStatus(Object response) {
    if (response instanceof WriteRowsResponse batch && batch.getRejectedCount() > 0) {
      return describeRejection(batch.getRejected(0).getRejection());
    }
    if (response instanceof RangeResponse rangeResponse && rangeResponse.hasRejection()) {
      return describeRejection(rangeResponse.getRejection());
    }
    if (response instanceof MutateRowsResponse batch) {
      for (int index = 0; index < batch.getEntriesCount(); index++) {
        int code = batch.getEntries(index).getStatus().getCode();
        if (code != 0) {
          return describeCode(code);
        }
      }
    }
    return OK;
  }

  static String getTableName(Object request) {
    if (request instanceof MutateRowRequest write) {
      return write.getTableName();
    }
    if (request instanceof MutateRowsRequest batch) {
      return batch.getTableName();
    }
    if (request instanceof ReadRowsRequest read) {
      return read.getTableName();
    }
    if (request instanceof WriteRowsRequest batch) {
      return batch.getTableName();
    }
    if (request instanceof RangeRequest rangeRequest) {
      return rangeRequest.getTableName();
    }
    if (request instanceof CheckAndMutateRowRequest write) {
      return write.getTableName();
    }
    if (request instanceof ReadModifyWriteRowRequest write) {
      return write.getTableName();
    }
    return request instanceof SampleRowKeysRequest sample ? sample.getTableName() : "";
  }

  private static String describeRejection(Rejection rejection) {
    if (rejection.hasDeferral()) {
      return "DEFERRED"; // A normal step of a write to a busy row, which no alert may count.
    }
    return rejection.getReason() == Rejection.Reason.PERMANENT
        ? describeCode(rejection.getCode())
        : rejection.getReason().name();
  }

  private static String describeCode(int code) {
    return Status.fromCodeValue(code).getCode().name();
  }
}
