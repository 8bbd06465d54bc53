package io.froe.server.standby;

import io.froe.protocol.AppendEditsRequest;
import io.froe.protocol.LogPosition;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.StandbyRange;
import io.froe.protocol.StandbyServiceGrpc;
import io.froe.protocol.StandbyUpdate;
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
 * The updates of one owner to one standby, sent in one call at a time and repeated until they are
 * confirmed. Confined to the thread of {@link StandbyFeed}, except for {@link #getConfirmedOffset}.
 */
final class FeedStream {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration KEEPALIVE_INTERVAL = StandbyStore.STREAM_EXPIRY.dividedBy(6);

  final ServerAddress standby;
  final BlockBundle bundle = new BlockBundle();
  final List<FedRange.Subscription> subscriptions = new ArrayList<>();

  private final Environment environment;
  private final Transport transport;
  private final Executor feedThread;
  private final StandbyUpdate template;
  private final long maxCallBytes;
  private final Deque<QueuedUpdate> updates = new ArrayDeque<>();
  private List<StandbyRange> lastRangeStates = List.of();
  private long lastOffset = -1;
  private long lastUpdateNanos;
  private long nextUpdateIndex;
  private long queuedBytes;
  private boolean isConfirmed;
  private @Nullable String failure;
  private volatile long confirmedOffset;

  private record QueuedUpdate(StandbyUpdate update, long endOffset, long queuedNanos) {}

  /** Creates a stream whose updates have the ids of {@code template}, from {@code startOffset}. */
  FeedStream(
      Environment environment,
      Transport transport,
      Executor feedThread,
      ServerAddress standby,
      StandbyUpdate template,
      long startOffset,
      long maxCallBytes) {
    this.maxCallBytes = maxCallBytes;
    this.environment = environment;
    this.transport = transport;
    this.feedThread = feedThread;
    this.standby = standby;
    this.template = template;
    confirmedOffset = startOffset;
  }

  /** Sends the bundle and the state of the ranges, unless the standby would learn nothing. */
  void finishRound(LogPosition position, long endOffset) {
    List<StandbyRange> rangeStates =
        subscriptions.stream().map(FedRange.Subscription::describeRange).toList();
    long nowNanos = environment.getMonotonicNanos();
    boolean hasChanges =
        nextUpdateIndex == 0
            || !rangeStates.equals(lastRangeStates)
            || (endOffset != lastOffset && !subscriptions.isEmpty());
    if (!hasChanges && nowNanos - lastUpdateNanos < KEEPALIVE_INTERVAL.toNanos()) {
      return;
    }
    lastRangeStates = rangeStates;
    lastOffset = endOffset;
    lastUpdateNanos = nowNanos;
    StandbyUpdate update =
        template.toBuilder()
            .setUpdateIndex(nextUpdateIndex++)
            .setPosition(position)
            .addAllRanges(rangeStates)
            .setBundle(bundle.finishBundle())
            .build();
    updates.add(new QueuedUpdate(update, endOffset, nowNanos));
    queuedBytes += update.getSerializedSize();
    if (updates.size() == 1) {
      sendQueuedUpdates();
    }
  }

  /** Returns the writer's position through which the standby has confirmed the edits. */
  long getConfirmedOffset() {
    return confirmedOffset;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns whether the stream has no range, and the standby knows that. */
  boolean isUnused() {
    return subscriptions.isEmpty() && lastRangeStates.isEmpty() && updates.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns why the stream cannot continue, or null. */
  @Nullable String findFailure() {
    boolean isLate =
        !updates.isEmpty()
            && environment.getMonotonicNanos() - updates.getFirst().queuedNanos
                > CONFIRMATION_TIMEOUT.toNanos();
    return failure == null && isLate
        ? "an update is unconfirmed after " + CONFIRMATION_TIMEOUT
        : failure;
  }

  void closeStream() {
    updates.clear();
    List.copyOf(subscriptions).forEach(FedRange.Subscription::leaveStream);
  }

  private void sendQueuedUpdates() {
    if (updates.isEmpty()) {
      return;
    }
    AppendEditsRequest.Builder request =
        AppendEditsRequest.newBuilder().setStandby(standby.getIncarnation());
    long byteCount = 0;
    for (QueuedUpdate queued : updates) {
      byteCount += queued.update.getSerializedSize();
      if (byteCount > maxCallBytes && request.getUpdatesCount() > 0) {
        break;
      }
      request.addUpdates(queued.update);
    }
    int updateCount = request.getUpdatesCount();
    UnaryCalls.startCall(
            transport.getChannel(standby.getEndpoint()),
            StandbyServiceGrpc.getAppendEditsMethod(),
            request.build(),
            transport.createDeadline(CALL_TIMEOUT))
        .whenCompleteAsync((response, error) -> finishCall(updateCount, error), feedThread);
  }

  private void finishCall(int updateCount, @Nullable Throwable error) {
    if (updates.isEmpty()) {
      return;
    }
    if (error == null) {
      for (int i = 0; i < updateCount; i++) {
        QueuedUpdate confirmed = updates.removeFirst();
        queuedBytes -= confirmed.update.getSerializedSize();
        confirmedOffset = confirmed.endOffset;
      }
      isConfirmed = true;
      sendQueuedUpdates();
    } else if (Status.fromThrowable(error).getCode() == Status.Code.FAILED_PRECONDITION) {
      failure = String.valueOf(error.getMessage());
    } else {
      environment.schedule(RETRY_DELAY, () -> feedThread.execute(this::sendQueuedUpdates));
    }
  }
}
