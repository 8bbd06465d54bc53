package io.froe.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.froe.runtime.Cancellable;
import io.froe.transport.BulkStreams;
import io.froe.transport.FrameConsumer;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Bulk streams as streaming calls, so that they get the faults of the simulated network. */
final class SimulatedBulkStreams implements BulkStreams {
  private static final int HANDLER_THREAD_COUNT = 64;
  private static final MethodDescriptor<BytesValue, BytesValue> METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
          .setFullMethodName("froe.BulkStreams/ReadResponse")
          .build();

  private final SimulatedTransport transport;

  SimulatedBulkStreams(SimulatedTransport transport) {
    this.transport = transport;
  }

  @Override
  public void listen(String endpoint, BulkStreams.Handler handler) throws IOException {
    Executor threads = transport.process.createExecutor("bulk", HANDLER_THREAD_COUNT);
    transport.listen(
        endpoint,
        List.of(
            ServerServiceDefinition.builder("froe.BulkStreams")
                .addMethod(
                    METHOD,
                    ServerCalls.asyncServerStreamingCall(
                        (request, response) -> {
                          // With a handler, a response to a cancelled call is dropped without an
                          // exception.
                          ((ServerCallStreamObserver<BytesValue>) response)
                              .setOnCancelHandler(() -> {});
                          threads.execute(() -> serveRequest(handler, request, response));
                        }))
                .build()));
  }

  @Override
  public void readResponse(
      String endpoint,
      byte[] request,
      Duration timeout,
      CompletableFuture<?> cancellation,
      FrameConsumer consumer)
      throws IOException {
    FrameReader reader = new FrameReader(endpoint, timeout);
    reader.sendRequest(request);
    cancellation.thenRun(() -> reader.call.cancel("the reader was cancelled", null));
    try {
      for (ByteString frame = reader.readFrame(); !frame.isEmpty(); frame = reader.readFrame()) {
        consumer.acceptFrame(frame.toByteArray(), 0, frame.size());
      }
    } catch (IOException e) {
      reader.call.cancel("the reader failed", e);
      throw e;
    }
  }

  private static void serveRequest(
      BulkStreams.Handler handler, BytesValue request, StreamObserver<BytesValue> response) {
    try {
      handler.writeResponse(
          request.getValue().toByteArray(),
          (buffer, offset, length) ->
              response.onNext(BytesValue.of(ByteString.copyFrom(buffer, offset, length))));
      response.onCompleted();
    } catch (IOException e) {
      response.onError(Status.ABORTED.withDescription(e.toString()).asException());
    }
  }

  private final class FrameReader extends ClientCall.Listener<BytesValue> {
    private final ClientCall<BytesValue, BytesValue> call;
    private final Duration timeout;
    private CompletableFuture<ByteString> nextFrame = new CompletableFuture<>();
    private @Nullable Status finalStatus;

    FrameReader(String endpoint, Duration timeout) {
      this.timeout = timeout;
      call = transport.getChannel(endpoint).newCall(METHOD, CallOptions.DEFAULT);
    }

    void sendRequest(byte[] request) {
      call.start(this, new Metadata());
      call.sendMessage(BytesValue.of(ByteString.copyFrom(request)));
      call.halfClose();
    }

    /** Returns an empty frame at the end of the response. Blocks. */
    ByteString readFrame() throws IOException {
      CompletableFuture<ByteString> frame = new CompletableFuture<>();
      nextFrame = frame;
      if (finalStatus == null) {
        call.request(1);
      } else {
        onClose(finalStatus, new Metadata());
      }
      Cancellable timer =
          transport.process.schedule(
              timeout,
              () ->
                  frame.completeExceptionally(
                      new IOException("no frame within timeout=" + timeout)));
      try {
        return transport.process.await(frame);
      } finally {
        timer.cancel();
      }
    }

    @Override
    public void onMessage(BytesValue frame) {
      nextFrame.complete(frame.getValue());
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      finalStatus = status;
      if (status.isOk()) {
        nextFrame.complete(ByteString.EMPTY);
      } else {
        nextFrame.completeExceptionally(new IOException(status.getDescription()));
      }
    }
  }
}
