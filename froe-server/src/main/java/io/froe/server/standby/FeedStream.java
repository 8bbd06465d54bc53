package io.froe.server.standby;

import io.froe.protocol.AppendEditsRequest;
import io.froe.protocol.LogPosition;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.StandbyRange;
import io.froe.protocol.StandbyServiceGrpc;
import io.froe.runtime.Environment;
import io.froe.storage.standby.BlockBundle;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one owner to one standby, sent one at a time and repeated until they are
 * confirmed. Confined to the thread of {@link StandbyFeed}, except for {@link #getConfirmedOffset}.
 */
final class FeedStream {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration KEEPALIVE_INTERVAL = StandbyStore.STREAM_EXPIRY.dividedBy(6);

  final ServerAddress standby;
  final BlockBundle bundle = new BlockBundle();
  final List<FedRange> ranges = new ArrayList<>();

  private final Environment environment;
  private final Transport transport;
  private final Executor feedThread;
  private final AppendEditsRequest template;
  private final Deque<QueuedRequest> requests = new ArrayDeque<>();
  private List<StandbyRange> lastUpdates = List.of();
  private long lastOffset = -1;
  private long lastRequestNanos;
  private long nextRequestIndex;
  private long queuedBytes;
  private boolean isConfirmed;
  private @Nullable String failure;
  private volatile long confirmedOffset;

  private record QueuedRequest(AppendEditsRequest request, long endOffset, long queuedNanos) {}

  /** Creates a stream whose requests have the ids of {@code template}, from {@code startOffset}. */
  FeedStream(
      Environment environment,
      Transport transport,
      Executor feedThread,
      ServerAddress standby,
      AppendEditsRequest template,
      long startOffset) {
    this.environment = environment;
    this.transport = transport;
    this.feedThread = feedThread;
    this.standby = standby;
    this.template = template;
    confirmedOffset = startOffset;
  }

  /** Sends the bundle and the state of the ranges, unless the standby would learn nothing. */
  void finishRound(LogPosition position, long endOffset) {
    List<StandbyRange> updates = ranges.stream().map(FedRange::createUpdate).toList();
    long nowNanos = environment.getMonotonicNanos();
    boolean hasNews =
        nextRequestIndex == 0
            || !updates.equals(lastUpdates)
            || (endOffset != lastOffset && !ranges.isEmpty());
    if (!hasNews && nowNanos - lastRequestNanos < KEEPALIVE_INTERVAL.toNanos()) {
      return;
    }
    lastUpdates = updates;
    lastOffset = endOffset;
    lastRequestNanos = nowNanos;
    AppendEditsRequest request =
        template.toBuilder()
            .setRequestIndex(nextRequestIndex++)
            .setPosition(position)
            .addAllRanges(updates)
            .setBundle(bundle.finishBundle())
            .build();
    requests.add(new QueuedRequest(request, endOffset, nowNanos));
    queuedBytes += request.getSerializedSize();
    if (requests.size() == 1) {
      sendOldestRequest();
    }
  }

  /** Returns the writer's position through which the standby has confirmed the edits. */
  long getConfirmedOffset() {
    return confirmedOffset;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns why the stream cannot continue, or null. */
  @Nullable String findFailure() {
    boolean isLate =
        !requests.isEmpty()
            && environment.getMonotonicNanos() - requests.getFirst().queuedNanos
                > CONFIRMATION_TIMEOUT.toNanos();
    return failure == null && isLate
        ? "a request is unconfirmed after " + CONFIRMATION_TIMEOUT
        : failure;
  }

  void closeStream() {
    requests.clear();
    ranges.forEach(FedRange::leaveStream);
  }

  private void sendOldestRequest() {
    if (!requests.isEmpty()) {
      UnaryCalls.startCall(
              transport.getChannel(standby.getEndpoint()),
              StandbyServiceGrpc.getAppendEditsMethod(),
              requests.getFirst().request,
              transport.createDeadline(CALL_TIMEOUT))
          .whenCompleteAsync((response, error) -> finishCall(error), feedThread);
    }
  }

  private void finishCall(@Nullable Throwable error) {
    if (requests.isEmpty()) {
      return;
    }
    if (error == null) {
      QueuedRequest confirmed = requests.removeFirst();
      queuedBytes -= confirmed.request.getSerializedSize();
      confirmedOffset = confirmed.endOffset;
      isConfirmed = true;
      sendOldestRequest();
    } else if (Status.fromThrowable(error).getCode() == Status.Code.FAILED_PRECONDITION) {
      failure = String.valueOf(error.getMessage());
    } else {
      environment.schedule(RETRY_DELAY, () -> feedThread.execute(this::sendOldestRequest));
    }
  }
}
