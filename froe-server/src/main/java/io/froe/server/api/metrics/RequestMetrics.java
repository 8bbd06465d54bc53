package io.froe.server.api.metrics;

import io.froe.protocol.DirectServiceGrpc;
import io.froe.runtime.Environment;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Measures the calls of a server's public services. Thread-safe. */
public final class RequestMetrics {
  public static final String DIRECT_API = "direct";

  private final Environment environment;
  private final Predicate<String> isExistingTable;
  private final Map<String, MethodMetrics> metricsByMethod = new ConcurrentSkipListMap<>();

  public RequestMetrics(Environment environment, Predicate<String> isExistingTable) {
    this.environment = environment;
    this.isExistingTable = isExistingTable;
  }

  public MethodMetrics getMethodMetrics(String api, String method) {
    return metricsByMethod.computeIfAbsent(
        api + "/" + method,
        unused ->
            new MethodMetrics(environment, isExistingTable, Tags.of("api", api, "method", method)));
  }

  public void removeDeletedTables() {
    metricsByMethod.values().forEach(MethodMetrics::removeDeletedTables);
  }

  /**
   * Returns {@code service} behind {@code guard}. Calls are measured in front of the guard, so that
   * its refusals count, and get their table behind it, where the request is parsed.
   */
  public ServerServiceDefinition measureService(
      String api, ServerServiceDefinition service, UnaryOperator<ServerServiceDefinition> guard) {
    Map<String, MethodMetrics> metricsByFullName = new HashMap<>();
    for (MethodDescriptor<?, ?> method : service.getServiceDescriptor().getMethods()) {
      // The duration of a shared stream or a long poll is no latency, and GetClock has no table.
      if (method.getType().clientSendsOneMessage()
          && !method.equals(DirectServiceGrpc.getAwaitRangeMethod())
          && !method.equals(DirectServiceGrpc.getGetClockMethod())) {
        metricsByFullName.put(
            method.getFullMethodName(),
            getMethodMetrics(api, String.valueOf(method.getBareMethodName())));
      }
    }
    return ServerInterceptors.intercept(
        guard.apply(ServerInterceptors.intercept(service, new TableInterceptor())),
        new CallInterceptor(metricsByFullName));
  }

  private record CallInterceptor(Map<String, MethodMetrics> metricsByFullName)
      implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      MethodMetrics metrics = metricsByFullName.get(call.getMethodDescriptor().getFullMethodName());
      return next.startCall(metrics == null ? call : new MeasuredCall<>(call, metrics), headers);
    }
  }

  private static final class TableInterceptor implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      ServerCall.Listener<Q> listener = next.startCall(call, headers);
      return call instanceof MeasuredCall<Q, R> measured
          ? measured.observeListener(listener)
          : listener;
    }
  }
}
