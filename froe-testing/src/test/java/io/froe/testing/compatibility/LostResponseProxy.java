package io.froe.testing.compatibility;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.HandlerRegistry;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Forwards calls without their headers, and replaces the response of the first MutateRows call with
 * UNAVAILABLE. Messages pass as the unknown fields of {@link Empty}.
 */
final class LostResponseProxy implements AutoCloseable {
  private final ManagedChannel channel;
  private final Runnable beforeRetry;
  private final AtomicBoolean hasLostResponse = new AtomicBoolean();
  private final Server server;

  /** Starts a proxy for {@code endpoint}, which runs {@code beforeRetry} between the attempts. */
  LostResponseProxy(String endpoint, Runnable beforeRetry) throws IOException {
    this.beforeRetry = beforeRetry;
    channel = ManagedChannelBuilder.forTarget(endpoint).usePlaintext().build();
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .fallbackHandlerRegistry(
                new HandlerRegistry() {
                  @Override
                  public ServerMethodDefinition<?, ?> lookupMethod(String name, String authority) {
                    return defineMethod(name);
                  }
                })
            .build()
            .start();
  }

  String getEndpoint() {
    return "127.0.0.1:" + server.getPort();
  }

  private ServerMethodDefinition<Empty, Empty> defineMethod(String name) {
    MethodDescriptor.Marshaller<Empty> marshaller =
        ProtoUtils.marshaller(Empty.getDefaultInstance());
    MethodDescriptor<Empty, Empty> method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setFullMethodName(name)
            .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
            .build();
    return ServerMethodDefinition.create(
        method,
        ServerCalls.asyncServerStreamingCall(
            (request, observer) -> forwardCall(method, request, observer)));
  }

  private void forwardCall(
      MethodDescriptor<Empty, Empty> method, Empty request, StreamObserver<Empty> observer) {
    try {
      List<Empty> responses =
          ImmutableList.copyOf(
              ClientCalls.blockingServerStreamingCall(
                  channel, method, CallOptions.DEFAULT, request));
      if (method.getFullMethodName().equals(BigtableGrpc.getMutateRowsMethod().getFullMethodName())
          && !hasLostResponse.getAndSet(true)) {
        beforeRetry.run();
        throw Status.UNAVAILABLE.asRuntimeException();
      }
      responses.forEach(observer::onNext);
      observer.onCompleted();
    } catch (StatusRuntimeException e) {
      observer.onError(e);
    }
  }

  @Override
  public void close() {
    server.shutdownNow();
    channel.shutdownNow();
  }
}
