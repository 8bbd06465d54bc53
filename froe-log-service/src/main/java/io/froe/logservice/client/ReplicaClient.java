package io.froe.logservice.client;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.protocol.SegmentResponse;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends single requests to log services, on connections that it reuses. It remembers which nodes
 * were slow, which only orders choices. Thread-safe; no method blocks.
 */
final class ReplicaClient {
  /** A large transfer is allowed the time for its bytes at 25 MB/s. */
  static final long NANOS_PER_BYTE = 40;

  static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Each connection occupies a thread of its node. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  private static final long SUSPICION_NANOS = Duration.ofSeconds(5).toNanos();

  /** A successful response, and the frames that follow that of a read. */
  record Reply(SegmentResponse response, List<byte[]> frames) {}

  /** The node has not answered. Any other failure is the node's response. */
  static final class NoResponseException extends IOException {
    private static final long serialVersionUID = 1;

    NoResponseException(SegmentNode node, String cause) {
      super("the log service at endpoint=" + node.getEndpoint() + " does not respond: " + cause);
    }
  }

  private record Call(
      SegmentNode node,
      SegmentRequest request,
      CompletableFuture<Reply> result,
      AtomicBoolean hasNewFrame) {}

  private final Environment environment;
  private final FrameClient network;
  private final Duration responseTimeout;
  private final Map<String, Long> suspicionNanosByEndpoint = new ConcurrentHashMap<>();

  // Guarded by this.
  private final ListMultimap<String, Channel> idleChannelsByEndpoint =
      MultimapBuilder.hashKeys().arrayListValues().build();

  ReplicaClient(Environment environment, FrameClient network, Duration responseTimeout) {
    this.responseTimeout = responseTimeout;
    this.environment = environment;
    this.network = network;
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns the time after which a caller should ask another replica too. */
  Duration getResponseTimeout() {
    return responseTimeout;
  }

  /**
   * Fails only after a timeout without any frame, so a read completes on a congested link too.
   * Cancelling the result closes its connection.
   */
  CompletableFuture<Reply> sendRequest(SegmentNode node, SegmentRequest request) {
    Call call = new Call(node, request, new CompletableFuture<>(), new AtomicBoolean());
    Duration timeout = TIMEOUT.plusNanos(request.getRead().getLength() * NANOS_PER_BYTE);
    Cancellable timer =
        environment.scheduleRepeatedly(
            timeout,
            () -> {
              if (!call.hasNewFrame.getAndSet(false)) {
                call.result.completeExceptionally(
                    new NoResponseException(node, "timeout=" + timeout));
              }
            });
    call.result.whenComplete((reply, failure) -> timer.cancel());
    takeChannel(node.getEndpoint()).startCall(call);
    return call.result;
  }

  void suspectNode(SegmentNode node) {
    suspicionNanosByEndpoint.put(node.getEndpoint(), environment.getMonotonicNanos());
  }

  boolean isSuspect(SegmentNode node) {
    Long nanos = suspicionNanosByEndpoint.get(node.getEndpoint());
    return nanos != null && environment.getMonotonicNanos() - nanos < SUSPICION_NANOS;
  }

  private synchronized Channel takeChannel(String endpoint) {
    List<Channel> channels = idleChannelsByEndpoint.get(endpoint);
    return channels.isEmpty() ? new Channel(endpoint) : channels.remove(channels.size() - 1);
  }

  /** A connection with at most one call. Guarded by the client; results complete outside of it. */
  private final class Channel implements FrameClient.Listener {
    private final String endpoint;
    private FrameClient.@Nullable Connection connection;
    private boolean isClosed;
    private long callCount;
    private @Nullable Call currentCall;
    private @Nullable Reply reply;
    private long missingLength;

    Channel(String endpoint) {
      this.endpoint = endpoint;
    }

    void startCall(Call call) {
      synchronized (ReplicaClient.this) {
        if (isClosed) {
          new Channel(endpoint).startCall(call);
          return;
        }
        callCount++;
        currentCall = call;
        reply = null;
        if (connection == null) {
          connection = network.openConnection(endpoint, this);
        }
        connection.sendFrames(List.of(ByteBuffer.wrap(call.request.toByteArray())));
        long ordinal = callCount;
        call.result.whenComplete((unused, failure) -> closeIfUnfinished(ordinal));
      }
    }

    @Override
    public void acceptFrame(byte[] frame) throws IOException {
      Call call;
      Reply finishedReply;
      synchronized (ReplicaClient.this) {
        call = currentCall;
        if (call == null) {
          throw new IOException("a frame has arrived without a request");
        }
        call.hasNewFrame.set(true);
        finishedReply = addFrame(call.request, frame);
        if (missingLength > 0) {
          return;
        }
        currentCall = null;
        idleChannelsByEndpoint.put(endpoint, this);
        long ordinal = callCount;
        environment.schedule(IDLE_TIMEOUT, () -> closeIfIdle(ordinal));
      }
      SegmentResponse response = finishedReply.response;
      if (response.getIsReplicaLost()) {
        call.result.completeExceptionally(new ReplicaLostException(call.node.getName()));
      } else if (call.request.hasRead() ? response.hasReadLength() : response.hasLengths()) {
        call.result.complete(finishedReply);
      } else {
        call.result.completeExceptionally(
            new IOException(
                "node="
                    + call.node.getName()
                    + " has refused the request: "
                    + response.getError()));
      }
    }

    /** The node may have restarted while the connection was idle, so a reused one is replaced. */
    @Override
    public void handleFailure(IOException failure) {
      Call call;
      synchronized (ReplicaClient.this) {
        call = currentCall;
        closeChannel();
      }
      if (call != null && callCount > 1) {
        new Channel(endpoint).startCall(call);
      } else if (call != null) {
        call.result.completeExceptionally(new NoResponseException(call.node, failure.toString()));
      }
    }

    private Reply addFrame(SegmentRequest request, byte[] frame) throws IOException {
      if (reply == null) {
        reply = new Reply(SegmentResponse.parseFrom(frame), new ArrayList<>());
        missingLength = reply.response.hasReadLength() ? request.getRead().getLength() : 0;
      } else if (frame.length == 0 || frame.length > missingLength) {
        throw new IOException("frameLength=" + frame.length + ", expected 1 to " + missingLength);
      } else {
        reply.frames.add(frame);
        missingLength -= frame.length;
      }
      return reply;
    }

    private void closeIfUnfinished(long ordinal) {
      synchronized (ReplicaClient.this) {
        if (callCount == ordinal && currentCall != null) {
          closeChannel();
        }
      }
    }

    private void closeIfIdle(long ordinal) {
      synchronized (ReplicaClient.this) {
        if (callCount == ordinal && idleChannelsByEndpoint.containsEntry(endpoint, this)) {
          closeChannel();
        }
      }
    }

    private void closeChannel() {
      isClosed = true;
      currentCall = null;
      idleChannelsByEndpoint.remove(endpoint, this);
      if (connection != null) {
        connection.close();
      }
    }
  }
}
