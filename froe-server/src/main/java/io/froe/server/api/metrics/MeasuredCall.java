package io.froe.server.api.metrics;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Records one call, once: at its close or at its cancellation, which may race. */
final class MeasuredCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  /** A client cancels at its own deadline, which precedes the server's by the network's delay. */
  private static final long DEADLINE_MARGIN_MILLIS = 50;

  private final MethodMetrics metrics;
  private final long startNanos;
  private final AtomicBoolean isRecorded = new AtomicBoolean();
  private volatile String tableName = "";
  private volatile @Nullable String firstFailure;

  MeasuredCall(ServerCall<Q, R> call, MethodMetrics metrics) {
    super(call);
    this.metrics = metrics;
    startNanos = metrics.getStartNanos();
  }

  ServerCall.Listener<Q> observeListener(ServerCall.Listener<Q> listener) {
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q request) {
        tableName = RequestLabels.getTableName(request);
        super.onMessage(request);
      }

      @Override
      public void onCancel() {
        Deadline deadline = Context.current().getDeadline();
        boolean isLate =
            deadline != null
                && deadline.timeRemaining(TimeUnit.MILLISECONDS) < DEADLINE_MARGIN_MILLIS;
        recordCall((isLate ? Status.Code.DEADLINE_EXCEEDED : Status.Code.CANCELLED).name());
        super.onCancel();
      }
    };
  }

  @Override
  public void sendMessage(R response) {
    String status = RequestLabels.getStatus(response);
    if (!status.equals(RequestLabels.OK) && firstFailure == null) {
      firstFailure = status;
    }
    super.sendMessage(response);
  }

  @Override
  public void close(Status status, Metadata trailers) {
    String failure = firstFailure;
    recordCall(status.isOk() && failure != null ? failure : status.getCode().name());
    super.close(status, trailers);
  }

  private void recordCall(String status) {
    if (!isRecorded.getAndSet(true)) {
      metrics.recordRequest(tableName, status, startNanos);
    }
  }
}
