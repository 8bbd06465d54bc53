package io.froe.server.api.bigtable;

import com.google.protobuf.ByteString;
import io.froe.client.routing.TableRoutes;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends one request to each range of a key interval, with a bounded number in flight. */
final class RangeFanOut {
  private static final int MAX_CONCURRENT_RANGES = 256;

  interface RequestSender {
    /** Addresses the range in which {@code interval} starts, and returns that range's end key. */
    CompletableFuture<ByteString> sendRequest(KeyInterval interval);
  }

  private RangeFanOut() {}

  /** Completes only when no request is in flight, also after a failure. */
  static CompletableFuture<Void> sendRequests(
      TableRoutes table, KeyInterval interval, RequestSender sender) {
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    for (RangeRoute route : table.getRoutes()) {
      KeyInterval part =
          KeyIntervals.clipInterval(interval, route.getStartKey(), route.getEndKey());
      if (part != null) {
        requests.add(
            requests.size() < MAX_CONCURRENT_RANGES
                ? coverInterval(part, sender)
                : requests
                    .get(requests.size() - MAX_CONCURRENT_RANGES)
                    .thenCompose(unused -> coverInterval(part, sender)));
      }
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Void> coverInterval(KeyInterval interval, RequestSender sender) {
    return sender
        .sendRequest(interval)
        .thenCompose(
            endKey -> {
              // The range ends earlier than its route said if it has split since.
              KeyInterval remainder =
                  endKey.isEmpty()
                      ? null
                      : KeyIntervals.clipRemainder(interval, endKey, /* isReversed= */ false);
              return remainder == null
                  ? CompletableFuture.completedFuture(null)
                  : coverInterval(remainder, sender);
            });
  }
}
