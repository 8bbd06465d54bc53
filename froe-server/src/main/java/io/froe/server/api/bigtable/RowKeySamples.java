package io.froe.server.api.bigtable;

import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.SampleRowKeysRequest;
import com.google.bigtable.v2.SampleRowKeysResponse;
import com.google.protobuf.ByteString;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.keys.RowKeys;
import java.util.ArrayList;
import java.util.List;

/** Answers SampleRowKeys from the routes: one sample at the end of each range. */
final class RowKeySamples {
  /** Routes carry no sizes. Callers use offsets to weigh sections, so all ranges weigh the same. */
  private static final long NOMINAL_RANGE_BYTES = 64 << 20;

  private RowKeySamples() {}

  static List<SampleRowKeysResponse> createSamples(
      TableRoutes table, SampleRowKeysRequest request) {
    RowRange bounds = request.getRowRange();
    ByteString startKey =
        bounds.hasStartKeyOpen() ? bounds.getStartKeyOpen() : bounds.getStartKeyClosed();
    ByteString endKey =
        bounds.hasEndKeyClosed() ? bounds.getEndKeyClosed() : bounds.getEndKeyOpen();
    List<SampleRowKeysResponse> samples = new ArrayList<>();
    for (RangeRoute route : table.getRoutes()) {
      ByteString boundary = route.getStartKey();
      if (RowKeys.compareKeys(boundary, startKey) > 0 && RowKeys.isBeforeEnd(boundary, endKey)) {
        addSample(samples, boundary);
      }
    }
    addSample(samples, endKey);
    return samples;
  }

  private static void addSample(List<SampleRowKeysResponse> samples, ByteString rowKey) {
    samples.add(
        SampleRowKeysResponse.newBuilder()
            .setRowKey(rowKey)
            .setOffsetBytes((samples.size() + 1) * NOMINAL_RANGE_BYTES)
            .build());
  }
}
