package io.froe.transport;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.UnknownHostException;

/** The ends of calls whose request the service never saw. */
public final class Refusals {
  private static final Metadata.Key<String> NOT_EXECUTED_KEY =
      Metadata.Key.of("froe-not-executed", Metadata.ASCII_STRING_MARSHALLER);

  private static final Metadata.Key<String> OUT_OF_ORDER_KEY =
      Metadata.Key.of("froe-out-of-order", Metadata.ASCII_STRING_MARSHALLER);

  private Refusals() {}

  /** Refuses a change that a later one has overtaken. A caller that still waits repeats it. */
  public static StatusRuntimeException createOutOfOrder() {
    Metadata trailers = new Metadata();
    trailers.put(NOT_EXECUTED_KEY, "true");
    trailers.put(OUT_OF_ORDER_KEY, "true");
    return Status.UNAVAILABLE
        .withDescription(
            "a later change of the same name has started; this request was not executed")
        .asRuntimeException(trailers);
  }

  public static boolean isOutOfOrder(Throwable failure) {
    return hasTrailer(failure, OUT_OF_ORDER_KEY);
  }

  public static Status createTooLarge(long maxRequestBytes) {
    return Status.INVALID_ARGUMENT.withDescription(
        "the request exceeds maxRequestBytes="
            + maxRequestBytes
            + ", the limit at this server.memory");
  }

  public static Status createOverloaded(String cause) {
    return Status.UNAVAILABLE.withDescription(
        "the server is overloaded: " + cause + "; this request was not executed");
  }

  /** A stream's earlier requests may have been executed, so its trailers promise nothing. */
  public static Metadata createTrailers(MethodDescriptor<?, ?> method) {
    Metadata trailers = new Metadata();
    if (method.getType().clientSendsOneMessage()) {
      trailers.put(NOT_EXECUTED_KEY, "true");
    }
    return trailers;
  }

  /** Returns whether {@code failure} proves that its request never left this process. */
  public static boolean isConnectFailure(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof ConnectException
                    || cause instanceof NoRouteToHostException
                    || cause instanceof UnknownHostException);
  }

  /** Returns {@code status} with the statement that its call changed nothing. */
  public static StatusRuntimeException createRefusal(Status status) {
    Metadata trailers = new Metadata();
    trailers.put(NOT_EXECUTED_KEY, "true");
    return status.asRuntimeException(trailers);
  }

  /** Returns whether the server stated that it did not execute the call that failed. */
  public static boolean isRefusal(Throwable failure) {
    return hasTrailer(failure, NOT_EXECUTED_KEY);
  }

  private static boolean hasTrailer(Throwable failure, Metadata.Key<?> key) {
    Metadata trailers = Status.trailersFromThrowable(failure);
    return trailers != null && trailers.containsKey(key);
  }
}
