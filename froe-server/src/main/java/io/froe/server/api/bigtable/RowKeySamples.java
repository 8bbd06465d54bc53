package io.froe.server.api.bigtable;

import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.SampleRowKeysRequest;
import com.google.bigtable.v2.SampleRowKeysResponse;
import com.google.protobuf.ByteString;
import io.froe.client.dispatch.Dispatcher;
import io.froe.protocol.IntervalSize;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.ScanRequest;
import io.froe.protocol.keys.RowKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Answers SampleRowKeys: one sample at the end of each range, with the size that its owner reports.
 */
final class RowKeySamples {
  private RowKeySamples() {}

  static CompletableFuture<List<SampleRowKeysResponse>> collectSamples(
      Dispatcher dispatcher,
      SampleRowKeysRequest request,
      long deadlineNanos,
      RequestGroup requests) {
    RowRange bounds = request.getRowRange();
    KeyInterval interval =
        KeyInterval.newBuilder()
            .setStartKey(
                bounds.hasStartKeyOpen() ? bounds.getStartKeyOpen() : bounds.getStartKeyClosed())
            .setEndKey(bounds.hasEndKeyClosed() ? bounds.getEndKeyClosed() : bounds.getEndKeyOpen())
            .build();
    NavigableMap<ByteString, Long> sizesByStartKey =
        new ConcurrentSkipListMap<>(RowKeys::compareKeys);
    RangeFanOut.RequestSender sender =
        part ->
            requests
                .startRequest(
                    () ->
                        dispatcher.executeRequest(
                            createSizeRequest(request.getTableName(), part), deadlineNanos))
                .thenApply(
                    response -> {
                      IntervalSize size = response.getSize();
                      sizesByStartKey.put(part.getStartKey(), size.getByteCount());
                      return size.getRangeEndKey();
                    });
    return dispatcher
        .awaitTable(request.getTableName(), deadlineNanos)
        .thenCompose(table -> RangeFanOut.sendRequests(table, interval, sender))
        .thenApply(unused -> createSamples(sizesByStartKey, interval.getEndKey()));
  }

  private static RangeRequest createSizeRequest(String tableName, KeyInterval interval) {
    return RangeRequest.newBuilder()
        .setTableName(tableName)
        .setScan(ScanRequest.newBuilder().addIntervals(interval).setReturnsSize(true))
        .build();
  }

  private static List<SampleRowKeysResponse> createSamples(
      NavigableMap<ByteString, Long> sizesByStartKey, ByteString endKey) {
    List<SampleRowKeysResponse> samples = new ArrayList<>();
    long offsetBytes = 0;
    for (Map.Entry<ByteString, Long> part : sizesByStartKey.entrySet()) {
      // Callers divide by the size of a section.
      offsetBytes += Math.max(1, part.getValue());
      samples.add(
          SampleRowKeysResponse.newBuilder()
              .setRowKey(
                  Objects.requireNonNullElse(sizesByStartKey.higherKey(part.getKey()), endKey))
              .setOffsetBytes(offsetBytes)
              .build());
    }
    return samples.isEmpty()
        ? List.of(SampleRowKeysResponse.newBuilder().setRowKey(endKey).build())
        : samples;
  }
}
