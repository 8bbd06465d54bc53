package io.froe.server.api.bigtable;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ServerCalls;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Binds ReadRows to a handler whose responses are already serialized. */
final class SerializedReadRows implements MethodDescriptor.Marshaller<ByteString> {
  private SerializedReadRows() {}

  /** Returns {@code service} with {@code handler} as its ReadRows method. */
  static ServerServiceDefinition replaceMethod(
      ServerServiceDefinition service,
      ServerCalls.ServerStreamingMethod<ReadRowsRequest, ByteString> handler) {
    MethodDescriptor<ReadRowsRequest, ?> original = BigtableGrpc.getReadRowsMethod();
    List<ServerMethodDefinition<?, ?>> methods = new ArrayList<>(service.getMethods());
    methods.remove(service.getMethod(original.getFullMethodName()));
    methods.add(
        ServerMethodDefinition.create(
            original.toBuilder(original.getRequestMarshaller(), new SerializedReadRows()).build(),
            ScannedKeyFilter.wrapHandler(
                RowKeyRepeater.wrapHandler(ServerCalls.asyncServerStreamingCall(handler)))));
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(BigtableGrpc.SERVICE_NAME)
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder result = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(result::addMethod);
    return result.build();
  }

  static ReadRowsResponse parseResponse(ByteString response) {
    try {
      return ReadRowsResponse.parseFrom(response);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a part of a page is not a ReadRowsResponse", e);
    }
  }

  @Override
  public InputStream stream(ByteString response) {
    return new ResponseStream(response);
  }

  @Override
  public ByteString parse(InputStream stream) {
    throw new UnsupportedOperationException("a server does not parse ReadRows responses");
  }

  /** Lets gRPC copy the bytes straight into its buffers. It is either read or drained. */
  private static final class ResponseStream extends FilterInputStream
      implements KnownLength, Drainable {
    private final ByteString bytes;

    ResponseStream(ByteString bytes) {
      super(bytes.newInput());
      this.bytes = bytes;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      // ByteString.writeTo would first copy the bytes to a new array.
      CodedOutputStream output = CodedOutputStream.newInstance(target, /* bufferSize= */ 0);
      output.writeRawBytes(bytes);
      output.flush();
      return bytes.size();
    }
  }
}
