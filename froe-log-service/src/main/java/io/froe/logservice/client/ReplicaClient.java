package io.froe.logservice.client;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.protocol.SegmentResponse;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaUnreadableException;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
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

  /** Takes the frames of a read on a network thread. After a reconnection they start again. */
  interface FrameConsumer {
    FrameConsumer NONE = (offset, frame) -> {};

    void acceptFrame(long offset, byte[] frame) throws IOException;
  }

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
      FrameConsumer consumer,
      CompletableFuture<SegmentResponse> result,
      AtomicBoolean hasNewFrame) {}

  private final Environment environment;
  private final FrameClient network;
  private final Duration responseTimeout;
  private final Predicate<SegmentNode> isKnownSuspect;
  private final Map<String, Long> suspicionNanosByEndpoint = new ConcurrentHashMap<>();

  // Guarded by this.
  private final ListMultimap<String, Channel> idleChannelsByEndpoint =
      MultimapBuilder.hashKeys().arrayListValues().build();

  ReplicaClient(
      Environment environment,
      FrameClient network,
      Duration responseTimeout,
      Predicate<SegmentNode> isKnownSuspect) {
    this.isKnownSuspect = isKnownSuspect;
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

  CompletableFuture<SegmentResponse> sendRequest(SegmentNode node, SegmentRequest request) {
    return sendRequest(node, request, FrameConsumer.NONE);
  }

  /**
   * Fails only after a timeout without any frame, so a read completes on a congested link too.
   * Cancelling the result closes its connection.
   */
  CompletableFuture<SegmentResponse> sendRequest(
      SegmentNode node, SegmentRequest request, FrameConsumer consumer) {
    Call call = new Call(node, request, consumer, new CompletableFuture<>(), new AtomicBoolean());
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
    return (nanos != null && environment.getMonotonicNanos() - nanos < SUSPICION_NANOS)
        || isKnownSuspect.test(node);
  }

  private static boolean isSuccess(SegmentRequest request, SegmentResponse response) {
    return switch (request.getOperationCase()) {
      case READ -> response.hasReadLength();
      case VERIFY -> response.hasVerifiedLength() || response.getIsCorrupt();
      case PING -> !response.getNodeId().isEmpty();
      default -> response.hasLengths();
    };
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
    private @Nullable SegmentResponse currentResponse;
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
        currentResponse = null;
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
      SegmentResponse response;
      boolean isData;
      long remainingLength;
      synchronized (ReplicaClient.this) {
        call = currentCall;
        if (call == null) {
          throw new IOException("a frame has arrived without a request");
        }
        call.hasNewFrame.set(true);
        isData = currentResponse != null;
        response = addFrame(call.request, frame);
        remainingLength = missingLength;
        if (remainingLength == 0) {
          currentCall = null;
          idleChannelsByEndpoint.put(endpoint, this);
          long ordinal = callCount;
          environment.schedule(IDLE_TIMEOUT, () -> closeIfIdle(ordinal));
        }
      }
      if (isData) {
        SegmentRequest.Read read = call.request.getRead();
        try {
          call.consumer.acceptFrame(
              read.getOffset() + read.getLength() - remainingLength - frame.length, frame);
        } catch (IOException e) {
          call.result.completeExceptionally(e);
        }
      }
      if (remainingLength == 0) {
        completeCall(call, response);
      }
    }

    private static void completeCall(Call call, SegmentResponse response) {
      if (response.getIsReplicaLost()) {
        call.result.completeExceptionally(new ReplicaLostException(call.node.getName()));
      } else if (isSuccess(call.request, response)) {
        call.result.complete(response);
      } else {
        String message =
            "node=" + call.node.getName() + " has refused the request: " + response.getError();
        call.result.completeExceptionally(
            response.getIsReplicaUnreadable()
                ? new ReplicaUnreadableException(message)
                : new IOException(message));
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

    private SegmentResponse addFrame(SegmentRequest request, byte[] frame) throws IOException {
      if (currentResponse == null) {
        currentResponse = SegmentResponse.parseFrom(frame);
        missingLength = currentResponse.hasReadLength() ? request.getRead().getLength() : 0;
      } else if (frame.length == 0 || frame.length > missingLength) {
        throw new IOException("frameLength=" + frame.length + ", expected 1 to " + missingLength);
      } else {

        missingLength -= frame.length;
      }
      return currentResponse;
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
