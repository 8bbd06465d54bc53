package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.jspecify.annotations.Nullable;

/**
 * Makes the concurrent calls to one HDFS daemon share the result of one connection attempt.
 *
 * <p>Hadoop connects while it holds the connection's monitor. After a failure, each call that was
 * blocked on that monitor makes an attempt of its own, so the last of N calls to a silent host
 * fails after N timeouts. Here, unless the daemon has just responded, one call is sent as a probe.
 * The others are sent after its response, or fail with it. Thread-safe.
 */
class ProbingCallHandler implements RpcInvocationHandler {
  /** Below the RPC timeout and the idle timeout, after which Hadoop closes a connection. */
  private static final long RESPONSE_VALIDITY_NANOS = SECONDS.toNanos(1);

  private final Object target;
  private final String address;
  private final SilentHostGuard guard;

  /** Completes with null if the daemon has responded to the probe, or else with the failure. */
  private final AtomicReference<@Nullable CompletableFuture<@Nullable Throwable>> runningProbe =
      new AtomicReference<>();

  private volatile long responseExpiryNanos = System.nanoTime();

  ProbingCallHandler(Object target, String address) {
    this(target, address, /* callTimeout= */ Duration.ZERO, /* maxCallTimeout= */ Duration.ZERO);
  }

  ProbingCallHandler(Object target, String address, Duration callTimeout, Duration maxCallTimeout) {
    this.target = target;
    this.address = address;
    guard = new SilentHostGuard(address, callTimeout, maxCallTimeout);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return method.invoke(target, arguments);
    }
    if (System.nanoTime() - responseExpiryNanos >= 0) {
      CompletableFuture<@Nullable Throwable> probe = new CompletableFuture<>();
      CompletableFuture<@Nullable Throwable> other = runningProbe.compareAndExchange(null, probe);
      if (other == null) {
        return sendProbe(probe, method, arguments);
      }
      awaitProbe(other);
    }
    return sendCall(method, arguments);
  }

  @Override
  public Client.ConnectionId getConnectionId() {
    return RPC.getConnectionIdForProxy(target);
  }

  @Override
  public void close() {
    closeGuard();
    RPC.stopProxy(target);
  }

  /** Closes a handler whose {@code target} another handler stops. */
  void closeGuard() {
    guard.close();
  }

  private @Nullable Object sendProbe(
      CompletableFuture<@Nullable Throwable> probe, Method method, Object[] arguments)
      throws Throwable {
    Throwable failure = null;
    try {
      return sendCall(method, arguments);
    } catch (Throwable e) {
      failure = isResponse(e) ? null : e;
      throw e;
    } finally {
      runningProbe.set(null);
      probe.complete(failure);
    }
  }

  private void awaitProbe(CompletableFuture<@Nullable Throwable> probe) throws Throwable {
    Throwable failure = probe.join();
    if (failure != null) {
      throw abandonCall("did not respond to a concurrent call").initCause(failure);
    }
  }

  /** Only a sent call consumes the thread's call id, and the next one requires it to be unset. */
  static void releaseCallId() {
    Client.setCallIdAndRetryCountUnprotected(null, 0, null);
  }

  private ConnectException abandonCall(String reason) {
    releaseCallId();
    return new ConnectException("address=" + address + " " + reason);
  }

  private static boolean isResponse(Throwable failure) {
    return failure instanceof RemoteException || failure.getCause() instanceof RemoteException;
  }

  private @Nullable Object sendCall(Method method, Object[] arguments) throws Throwable {
    if (!guard.tryStartCall()) {
      throw abandonCall("is silent");
    }
    Object result = null;
    Throwable failure = null;
    try {
      result = method.invoke(target, arguments);
    } catch (Throwable e) {
      failure = e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
    }
    boolean hasResponded = failure == null || isResponse(failure);
    responseExpiryNanos = System.nanoTime() + (hasResponded ? RESPONSE_VALIDITY_NANOS : 0);
    if (guard.finishCall(hasResponded) && !hasResponded) {
      // As after a timeout, the call may have been executed, and its retry keeps the call id.
      throw new SocketTimeoutException("address=" + address + " fell silent during the call");
    }
    if (failure != null) {
      throw failure;
    }
    return result;
  }
}
