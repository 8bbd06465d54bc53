package io.froe.logservice.client;

import static io.froe.transport.frames.AcceptedConnection.MAX_FRAME_LENGTH;

import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.protocol.SegmentResponse;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.PipelinedFile.ReplicaSyncs;
import io.froe.runtime.filestore.PipelinedFile.SyncListener;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the same bytes to all replicas of a segment at once, and completes each sync when a quorum
 * has flushed it. A replica that fails or lags is dropped for good, and the stream fails when no
 * quorum remains.
 *
 * <p>Thread-safe; no method blocks. Results complete on a network or timer thread, without the
 * lock.
 */
final class ReplicatedStream {
  private static final Logger logger = LoggerFactory.getLogger(ReplicatedStream.class);
  private static final ByteBuffer SYNC_FRAME = ByteBuffer.allocate(0);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final long SYNC_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  /** A replica may also lag this many times as long as the others took, if all disks are slow. */
  private static final int LAG_FACTOR = 4;

  private record Sync(
      long ordinal, long endLength, long startNanos, long transferNanos, SyncListener listener) {}

  /** A sync that a quorum has flushed, and some remaining replica has not. */
  private record LaggingSync(long ordinal, long endLength, long quorumNanos, long deadlineNanos) {}

  private final Environment environment;
  private final String path;
  private final int acknowledgmentCount;
  private final long maxLagBytes;
  private final Cancellable checkTimer;

  // Guarded by this.
  private final List<Replica> replicas = new ArrayList<>();
  // Those of dropped replicas stay until their last measurement is taken.
  private final List<ReplicaMeter> meters = new ArrayList<>();
  private final Deque<Sync> outstandingSyncs = new ArrayDeque<>();
  private final Deque<LaggingSync> laggingSyncs = new ArrayDeque<>();
  private List<ByteBuffer> unsentFrames = new ArrayList<>();
  private long length;
  private long sentLength;
  private long requestedLength;
  private long flushedLength;
  private long syncCount;
  private @Nullable Runnable catchUp;
  private @Nullable IOException failure;

  ReplicatedStream(
      Environment environment, String path, int acknowledgmentCount, long maxLagBytes) {
    this.maxLagBytes = maxLagBytes;
    this.environment = environment;
    this.path = path;
    this.acknowledgmentCount = acknowledgmentCount;
    checkTimer =
        environment.scheduleRepeatedly(CHECK_INTERVAL, () -> applyEvent(this::checkDeadlines));
  }

  /** Asks each of {@code nodes} to create its replica. Precedes all other calls. */
  synchronized void openReplicas(
      FrameClient network, List<SegmentNode> nodes, SegmentRequest request) {
    for (SegmentNode node : nodes) {
      Replica replica = new Replica(network, node);
      replica.connection.sendFrames(List.of(ByteBuffer.wrap(request.toByteArray())));
      replicas.add(replica);
      meters.add(replica.meter);
    }
  }

  /** Returns the nodes whose replicas have not been dropped. */
  synchronized List<SegmentNode> listNodes() {
    return replicas.stream().map(replica -> replica.node).toList();
  }

  synchronized int getReplicaCount() {
    return replicas.size();
  }

  synchronized boolean hasLaggingReplica(Duration minLag) {
    LaggingSync sync = laggingSyncs.peek();
    return sync != null && environment.getMonotonicNanos() - sync.quorumNanos >= minLag.toNanos();
  }

  synchronized boolean isStalledOnAllReplicas(Duration maxAge) {
    Sync sync = outstandingSyncs.peek();
    return sync != null
        && countFlushes(sync.ordinal) == 0
        && environment.getMonotonicNanos() - sync.startNanos < maxAge.toNanos();
  }

  synchronized List<ReplicaSyncs> takeReplicaSyncs() {
    List<ReplicaSyncs> syncs = meters.stream().map(ReplicaMeter::takeSyncs).toList();
    meters.removeIf(ReplicaMeter::hasEnded);
    return syncs;
  }

  synchronized long getLength() {
    return length;
  }

  /** Keeps {@code bytes} until every replica has received them. */
  synchronized void appendBytes(byte[] bytes, int offset, int count) throws IOException {
    checkUsable();
    for (int start = 0; start < count; start += MAX_FRAME_LENGTH) {
      unsentFrames.add(
          ByteBuffer.wrap(bytes, offset + start, Math.min(MAX_FRAME_LENGTH, count - start)));
    }
    length += count;
    if (length - sentLength >= MAX_FRAME_LENGTH) {
      sendFrames();
    }
  }

  synchronized void startSync(SyncListener listener) throws IOException {
    checkUsable();
    long unflushedLength = length - flushedLength;
    outstandingSyncs.add(
        new Sync(
            ++syncCount,
            length,
            environment.getMonotonicNanos(),
            unflushedLength * ReplicaClient.NANOS_PER_BYTE,
            listener));
    for (Replica replica : replicas) {
      replica.meter.recordStart(length - requestedLength);
    }
    requestedLength = length;
    unsentFrames.add(SYNC_FRAME);
    sendFrames();
  }

  /** Completes once no replica lags. Those that still do after {@code timeout} are dropped. */
  CompletableFuture<Void> awaitCatchUp(Duration timeout) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Cancellable timer =
        environment.schedule(
            timeout, () -> applyEvent(() -> dropReplicasBelow(catchUp == null ? 0 : syncCount)));
    result.thenRun(timer::cancel);
    applyEvent(() -> catchUp = () -> result.complete(null));
    return result;
  }

  /** Ends the connections, and fails the outstanding syncs. */
  void closeStream() {
    applyEvent(() -> failStream(new IOException("it is closed")));
  }

  synchronized void checkUsable() throws IOException {
    if (failure != null) {
      throw new IOException("logFile=" + path + " has failed: " + failure.getMessage(), failure);
    }
  }

  private void sendFrames() {
    for (Replica replica : replicas) {
      replica.connection.sendFrames(unsentFrames);
    }
    unsentFrames = new ArrayList<>();
    sentLength = length;
  }

  /** Runs {@code event} under the lock, and then completes the results that it has decided. */
  private void applyEvent(Runnable event) {
    List<Runnable> successes = new ArrayList<>();
    List<Sync> failedSyncs = List.of();
    IOException cause;
    synchronized (this) {
      event.run();
      removeFlushedSyncs(successes);
      cause = failure;
      if (cause != null) {
        failedSyncs = List.copyOf(outstandingSyncs);
        outstandingSyncs.clear();
      }
    }
    successes.forEach(Runnable::run);
    failedSyncs.forEach(sync -> sync.listener.handleOutcome(cause));
  }

  private void removeFlushedSyncs(List<Runnable> successes) {
    while (!outstandingSyncs.isEmpty()
        && countFlushes(outstandingSyncs.getFirst().ordinal) >= acknowledgmentCount) {
      Sync sync = outstandingSyncs.removeFirst();
      long nowNanos = environment.getMonotonicNanos();
      long lagNanos =
          Math.max(ReplicaClient.TIMEOUT.toNanos(), LAG_FACTOR * (nowNanos - sync.startNanos));
      laggingSyncs.add(
          new LaggingSync(sync.ordinal, sync.endLength, nowNanos, nowNanos + lagNanos));
      flushedLength = sync.endLength;
      successes.add(() -> sync.listener.handleOutcome(null));
    }
    for (LaggingSync sync = laggingSyncs.peek(); sync != null; sync = laggingSyncs.peek()) {
      if (flushedLength - sync.endLength > maxLagBytes) {
        dropReplicasBelow(sync.ordinal);
      }
      if (countFlushes(sync.ordinal) < replicas.size()) {
        return;
      }
      laggingSyncs.removeFirst();
    }
    if (catchUp != null) {
      successes.add(catchUp);
      catchUp = null;
    }
  }

  private int countFlushes(long ordinal) {
    int count = 0;
    for (Replica replica : replicas) {
      count += replica.flushedSyncCount >= ordinal ? 1 : 0;
    }
    return count;
  }

  private void checkDeadlines() {
    long nowNanos = environment.getMonotonicNanos();
    LaggingSync laggingSync = laggingSyncs.peek();
    if (laggingSync != null && nowNanos - laggingSync.deadlineNanos > 0) {
      dropReplicasBelow(laggingSync.ordinal);
    }
    Sync sync = outstandingSyncs.peek();
    if (sync != null && nowNanos - sync.startNanos > SYNC_TIMEOUT_NANOS + sync.transferNanos) {
      dropReplicasBelow(sync.ordinal);
    }
  }

  private void dropReplicasBelow(long ordinal) {
    for (Replica replica : List.copyOf(replicas)) {
      if (replica.flushedSyncCount < ordinal) {
        dropReplica(
            replica, "it has flushed syncCount=" + replica.flushedSyncCount + " of " + syncCount);
      }
    }
  }

  private void dropReplica(Replica replica, String cause) {
    if (!replicas.remove(replica)) {
      return;
    }
    replica.closeReplica(/* isFailure= */ true);
    if (replicas.size() < acknowledgmentCount) {
      failStream(
          new IOException(
              "no quorum remains without the log service at endpoint="
                  + replica.node.getEndpoint()
                  + ": "
                  + cause));
    } else {
      logger.info("logFile={} continues without node={}: {}", path, replica.node.getName(), cause);
    }
  }

  private void failStream(IOException cause) {
    if (failure == null) {
      failure = cause;
      checkTimer.cancel();
      replicas.forEach(replica -> replica.closeReplica(/* isFailure= */ false));
      replicas.clear();
      unsentFrames.clear();
    }
  }

  private final class Replica implements FrameClient.Listener {
    SegmentNode node;
    final FrameClient.Connection connection;
    final ReplicaMeter meter;
    long flushedSyncCount;

    Replica(FrameClient network, SegmentNode node) {
      this.node = node;
      meter = new ReplicaMeter(environment, node.getName());
      connection = network.openConnection(node.getEndpoint(), this);
    }

    void closeReplica(boolean isFailure) {
      connection.close();
      meter.recordEnd(isFailure);
    }

    @Override
    public void acceptFrame(byte[] frame) throws IOException {
      SegmentResponse response = SegmentResponse.parseFrom(frame);
      applyEvent(
          () -> {
            long count = response.getSyncCount();
            if (count > flushedSyncCount && count <= syncCount) {
              if (flushedSyncCount == 0) {
                node = node.toBuilder().setId(response.getNodeId()).build();
              }
              meter.recordFlushes(count - flushedSyncCount);
              flushedSyncCount = count;
            } else {
              dropReplica(
                  this,
                  response.hasError() ? response.getError() : "unexpected syncCount=" + count);
            }
          });
    }

    @Override
    public void handleFailure(IOException cause) {
      applyEvent(() -> dropReplica(this, cause.toString()));
    }
  }
}
