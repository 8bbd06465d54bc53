package io.froe.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.runtime.Cancellable;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.net.ConnectException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of one simulated call. As in gRPC, it inherits the deadline and cancellation of
 * the context in which it was created, and its listener is never called from one of its methods.
 */
final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
  private static final long MAX_FAULT_DELAY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MAX_SILENT_KEEPALIVE_TICKS = 4;

  /** Each of its messages stands for a unary call, so each is counted and may get a fault. */
  private static final String WRITE_STREAM_METHOD = "froe.DirectService/StreamWriteRows";

  final Pipe requests;
  final Pipe responses;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final String endpoint;
  private final String serverHost;
  private final MethodDescriptor<Q, R> method;
  private final Context context = Context.current();
  private final Context.CancellationListener cancellationListener = this::handleContextCancelled;
  private final @Nullable Deadline deadline;
  private Listener<R> listener = new Listener<>() {};
  private @Nullable NetworkFault fault;
  private @Nullable SimulatedServerCall<?, ?> serverCall;
  private Cancellable deadlineTimer = () -> {};
  private int silentTickCount;
  private boolean isStarted;
  private boolean hasSentMessage;
  private boolean isHalfClosed;
  private boolean isCancelled;
  private boolean isClosed;

  SimulatedCall(
      SimulatedNetwork network,
      SimulatedProcess process,
      String endpoint,
      MethodDescriptor<Q, R> method,
      CallOptions options) {
    this.network = network;
    this.process = process;
    this.endpoint = endpoint;
    this.method = method;
    serverHost = network.getHost(endpoint);
    requests = new Pipe(network, process.getHost(), serverHost);
    responses = new Pipe(network, serverHost, process.getHost());
    Deadline own = options.getDeadline();
    Deadline inherited = context.getDeadline();
    deadline = own == null ? inherited : inherited == null ? own : own.minimum(inherited);
  }

  @Override
  public void start(Listener<R> responseListener, Metadata headers) {
    fault = network.chooseFault(process, endpoint, method.getFullMethodName());
    startWithFault(responseListener, headers);
  }

  @Override
  public void request(int count) {
    responses.requestMessages(count);
  }

  @Override
  public void sendMessage(Q message) {
    checkState(isStarted && !isCancelled && !isHalfClosed, "the call is not open for messages");
    boolean isWriteStream = method.getFullMethodName().equals(WRITE_STREAM_METHOD);
    if (isWriteStream && hasSentMessage) {
      drawMessageFault();
    }
    hasSentMessage = true;
    reportMessage(process, message);
    byte[] bytes = Pipe.serializeMessage(method.getRequestMarshaller(), message);
    process.runOrDefer(() -> requests.sendMessage(bytes));
    if (fault == NetworkFault.REPEAT_REQUEST
        && (isWriteStream || method.getType() == MethodDescriptor.MethodType.UNARY)) {
      fault = null;
      repeatRequest(message);
    }
  }

  void reportMessage(SimulatedProcess sender, Object message) {
    network.messageObserver.observeMessage(sender, method, message);
  }

  @Override
  public void halfClose() {
    checkState(isStarted && !isCancelled && !isHalfClosed, "the call cannot be half-closed");
    isHalfClosed = true;
    process.runOrDefer(() -> requests.sendEndOfStream(this::deliverHalfClose));
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    if (!isCancelled) {
      isCancelled = true;
      abort(Status.CANCELLED.withDescription(message).withCause(cause));
    }
  }

  @Override
  public boolean isReady() {
    return isStarted && !isHalfClosed && !isClosed && requests.isReady();
  }

  boolean involvesHost(String host) {
    return process.getHost().equals(host) || serverHost.equals(host);
  }

  /** Fails both sides at once, and drops everything in transit. */
  void reset(String reason) {
    requests.discardMessages();
    responses.discardMessages();
    network.openCalls.remove(this);
    process.schedule(Duration.ZERO, () -> close(createUnavailable(reason), new Metadata()));
    if (serverCall != null) {
      serverCall.process.schedule(Duration.ZERO, serverCall::cancel);
    }
  }

  void handleCrash(SimulatedProcess crashed) {
    if (crashed == process) {
      network.openCalls.remove(this);
      requests.sendPacket(this::deliverCancellation);
    } else if (serverCall != null && serverCall.process == crashed) {
      responses.sendPacket(() -> close(createUnavailable("connection closed"), new Metadata()));
    }
  }

  void checkKeepalive() {
    boolean isSilent =
        !network.isRoundTripOpen(process.getHost(), serverHost)
            || (serverCall != null && serverCall.process.isPaused());
    silentTickCount = isSilent ? silentTickCount + 1 : 0;
    if (silentTickCount > MAX_SILENT_KEEPALIVE_TICKS) {
      reset("keepalive timeout");
    }
  }

  /** Applies the call's response fault. Called before the server sends anything. */
  void prepareResponse() {
    if (fault == NetworkFault.DROP_RESPONSE) {
      reset("injected loss of the response");
    } else if (fault == NetworkFault.DELAY_RESPONSE) {
      responses.delayNextPacket(drawFaultDelay());
    }
    fault = null;
  }

  void deliverHeaders(Metadata headers) {
    notifyListener(() -> listener.onHeaders(headers));
  }

  /** Runs in the client. Only the first status counts. */
  void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      network.openCalls.remove(this);
      responses.discardMessages();
      deadlineTimer.cancel();
      context.removeListener(cancellationListener);
      if (!status.isOk()) {
        network.simulation.writeTrace(
            () -> "failed " + this + ": " + status.getCode() + " " + status.getDescription());
      }
      context.run(() -> listener.onClose(status, trailers));
    }
  }

  @Override
  public String toString() {
    return method.getBareMethodName() + " to " + endpoint;
  }

  private void startWithFault(Listener<R> responseListener, Metadata headers) {
    checkState(!isStarted, "the call has already started");
    isStarted = true;
    listener = responseListener;
    if (!process.isAlive()) {
      return;
    }
    network.simulation.writeTrace(() -> "call " + this + (fault == null ? "" : " " + fault));
    if (fault != null) {
      network.simulation.countProbe("network.fault." + fault);
    }
    network.openCalls.add(this);
    responses.setReceiver(process, this::deliverMessage);
    requests.setReadyListener(this::scheduleReady);
    if (deadline != null) {
      deadlineTimer =
          process.schedule(
              Duration.ofNanos(deadline.timeRemaining(NANOSECONDS)),
              () -> abort(Status.DEADLINE_EXCEEDED.withDescription("deadline exceeded: " + this)));
    }
    context.addListener(cancellationListener, Runnable::run);
    if (!method.getType().clientSendsOneMessage()) {
      scheduleReady();
    }
    process.runOrDefer(() -> connect(headers));
  }

  private void connect(Metadata headers) {
    SimulatedNetwork.Listener server = network.findLiveListener(endpoint);
    ServerMethodDefinition<?, ?> definition =
        server == null ? null : server.methods().get(method.getFullMethodName());
    if (fault == NetworkFault.DROP_REQUEST) {
      reset("injected loss of the request");
    } else if (server == null || definition == null) {
      Status status =
          server == null
              ? createUnavailable("io exception")
                  .withCause(new ConnectException("Connection refused: " + endpoint))
              : Status.UNIMPLEMENTED.withDescription("Method not found: " + this);
      requests.discardMessages();
      requests.sendPacket(() -> responses.sendPacket(() -> close(status, new Metadata())));
    } else {
      if (fault == NetworkFault.DELAY_REQUEST) {
        requests.delayNextPacket(drawFaultDelay());
      }
      SimulatedServerCall<?, ?> call =
          new SimulatedServerCall<>(this, server.transport(), definition);
      serverCall = call;
      Duration timeout =
          deadline == null ? null : Duration.ofNanos(deadline.timeRemaining(NANOSECONDS));
      requests.sendPacket(() -> call.start(headers, timeout));
    }
  }

  private void drawMessageFault() {
    NetworkFault drawnFault = network.chooseFault(process, endpoint, method.getFullMethodName());
    if (drawnFault == null) {
      return;
    }
    network.simulation.writeTrace(() -> "message of " + this + " " + drawnFault);
    network.simulation.countProbe("network.fault." + drawnFault);
    switch (drawnFault) {
      case DROP_REQUEST -> reset("injected loss of the request");
      case DELAY_REQUEST -> requests.delayNextPacket(drawFaultDelay());
      default -> fault = drawnFault;
    }
  }

  private void repeatRequest(Q message) {
    process.schedule(
        Duration.ofNanos(drawFaultDelay()),
        () -> {
          SimulatedCall<Q, R> copy =
              new SimulatedCall<>(network, process, endpoint, method, CallOptions.DEFAULT);
          copy.startWithFault(new Listener<>() {}, new Metadata());
          copy.request(2);
          copy.sendMessage(message);
          copy.halfClose();
        });
  }

  private void abort(Status status) {
    responses.discardMessages();
    process.schedule(Duration.ZERO, () -> close(status, new Metadata()));
    process.runOrDefer(() -> requests.sendPacket(this::deliverCancellation));
  }

  private void handleContextCancelled(Context cancelled) {
    abort(Contexts.statusFromCancelled(cancelled));
  }

  private void scheduleReady() {
    process.schedule(
        Duration.ofNanos(network.drawLatencyNanos()), () -> notifyListener(listener::onReady));
  }

  private void deliverMessage(byte[] bytes) {
    notifyListener(
        () -> listener.onMessage(Pipe.parseMessage(method.getResponseMarshaller(), bytes)));
  }

  private void deliverHalfClose() {
    if (serverCall != null) {
      serverCall.deliverHalfClose();
    }
  }

  private void deliverCancellation() {
    if (serverCall != null) {
      serverCall.cancel();
    }
  }

  private void notifyListener(Runnable notification) {
    if (!isClosed) {
      context.run(notification);
    }
  }

  private long drawFaultDelay() {
    return network.simulation.drawLogUniform(5_000_000, MAX_FAULT_DELAY_NANOS);
  }

  private Status createUnavailable(String reason) {
    return Status.UNAVAILABLE.withDescription(reason + ": " + this);
  }
}
