package io.froe.server.query;

import com.google.bigtable.v2.BigtableGrpc;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/** Makes the address of an ExecuteQuery call's client available to the slow-query log. */
public final class QueryCaller implements ServerInterceptor {
  static final Context.Key<String> ADDRESS = Context.keyWithDefault("query-caller", "unknown");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!call.getMethodDescriptor()
        .getFullMethodName()
        .equals(BigtableGrpc.getExecuteQueryMethod().getFullMethodName())) {
      return next.startCall(call, headers);
    }
    String address = String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return Contexts.interceptCall(
        Context.current().withValue(ADDRESS, address), call, headers, next);
  }
}
