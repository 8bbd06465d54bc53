package io.froe.server.api.admission;

import com.google.protobuf.MessageLite;
import io.froe.rpc.server.security.AnonymousConnections;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.transport.security.AccessPolicy;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;

/**
 * Puts a check in front of services: a request is parsed only once its memory is reserved, and is
 * otherwise refused before its service sees it. Small requests are parsed first. The calls between
 * nodes, which clients must not starve, pass unchecked. A method keeps its first guard.
 * Thread-safe.
 */
public final class RequestAdmission {
  /** Parsing more objects than this would pause the collector for seconds. */
  private static final long MAX_DATA_OBJECT_BYTES = 512 << 20;

  /** The coordinator parses these requests again, and may have a far smaller heap. */
  private static final long MAX_ADMIN_OBJECT_BYTES = 32 << 20;

  private static final long MAX_ADMIN_SERIALIZED_BYTES = 16 << 20;

  /** Whatever such a request holds, it takes a few megabytes on one network thread. */
  private static final int MAX_UNCHECKED_BYTES = 16 << 10;

  private static final Set<String> BATCH_METHODS = Set.of("WriteRows", "MutateRows", "MutateRow");

  private final Environment environment;
  private final MemoryPool memory;
  private final AdmittingListener.Pools pools;

  public RequestAdmission(Environment environment, MemoryPool memory) {
    this.environment = environment;
    this.memory = memory;
    pools =
        new AdmittingListener.Pools(
            environment.createExecutor("request", environment.getProcessorCount()),
            environment.createExecutor(
                "large-request", Math.max(2, environment.getProcessorCount() / 2)));
  }

  /** Returns the heap of a batch that no budget counts after its handler has returned. */
  public static long estimateUnreservedBytes(MessageLite batch) {
    return (long) AdmittingListener.PARSED_SIZE_FACTOR
        * Math.min(batch.getSerializedSize(), LargeRequest.MAX_INLINE_BYTES);
  }

  public ServerServiceDefinition guardDataService(ServerServiceDefinition service) {
    return guardService(service, Long.MAX_VALUE, MAX_DATA_OBJECT_BYTES);
  }

  public ServerServiceDefinition guardAdminService(ServerServiceDefinition service) {
    return guardService(service, MAX_ADMIN_SERIALIZED_BYTES, MAX_ADMIN_OBJECT_BYTES);
  }

  private ServerServiceDefinition guardService(
      ServerServiceDefinition service, long maxSerializedBytes, long maxObjectBytes) {
    long maxBytes = Math.min(maxSerializedBytes, memory.getPlan().getMaxRequestBytes());
    List<ServerMethodDefinition<?, ?>> methods =
        service.getMethods().stream()
            .<ServerMethodDefinition<?, ?>>map(
                method ->
                    switch (AccessPolicy.getRequiredRole(
                        method.getMethodDescriptor().getFullMethodName())) {
                      case NODE -> method;
                      case ANONYMOUS ->
                          guardMethod(
                              method, AnonymousConnections.MAX_REQUEST_BYTES, maxObjectBytes);
                      default -> guardMethod(method, maxBytes, maxObjectBytes);
                    })
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder guarded = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(guarded::addMethod);
    return guarded.build();
  }

  // A call uses its request type only for the marshaller, which no handler calls.
  @SuppressWarnings("unchecked")
  private <Q, R> ServerMethodDefinition<?, R> guardMethod(
      ServerMethodDefinition<Q, R> definition, long maxSerializedBytes, long maxObjectBytes) {
    MethodDescriptor<Q, R> method = definition.getMethodDescriptor();
    if (method.getRequestMarshaller() instanceof LazyMarshaller) {
      return definition;
    }
    PrototypeMarshaller<Q> marshaller = (PrototypeMarshaller<Q>) method.getRequestMarshaller();
    LargeRequest.Limits limits =
        new LargeRequest.Limits(
            environment,
            memory,
            BATCH_METHODS.contains(method.getBareMethodName()),
            maxSerializedBytes,
            maxObjectBytes);
    return ServerMethodDefinition.create(
        method.toBuilder(
                new LazyMarshaller(
                    marshaller,
                    limits,
                    method.getType().clientSendsOneMessage() && !limits.isBatch()),
                method.getResponseMarshaller())
            .build(),
        (call, headers) ->
            new AdmittingListener<>(
                environment,
                pools,
                memory.getBudget(MemoryUse.BATCHES),
                call,
                marshaller,
                definition.getServerCallHandler().startCall((ServerCall<Q, R>) call, headers)));
  }

  /**
   * Yields a message, a {@link SmallRequest}, a {@link LargeRequest}, or the exception that refuses
   * it.
   *
   * @param isRetained false for a batch or a stream, whose service bounds the requests that it
   *     retains
   */
  private record LazyMarshaller(
      PrototypeMarshaller<?> parser, LargeRequest.Limits limits, boolean isRetained)
      implements Marshaller<Object> {
    @Override
    public Object parse(InputStream stream) {
      LargeRequest request = null;
      try {
        if (stream instanceof KnownLength && stream.available() <= MAX_UNCHECKED_BYTES) {
          return isRetained
              ? SmallRequest.parseRequest(
                  stream, parser, limits.memory().getBudget(MemoryUse.SMALL_REQUESTS))
              : parser.parse(stream);
        }
        request = new LargeRequest(limits);
        request.takeContent(stream);
        return request;
      } catch (StatusException | IOException | RuntimeException e) {
        if (request != null) {
          request.close();
        }
        return e;
      }
    }

    @Override
    public InputStream stream(Object request) {
      throw new UnsupportedOperationException("a server does not serialize its requests");
    }
  }
}
