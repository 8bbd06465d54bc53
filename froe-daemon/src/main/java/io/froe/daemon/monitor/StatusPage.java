package io.froe.daemon.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.froe.daemon.monitor.HttpEndpoints.Response;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CoordinatorQuery;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RecoveryQuery;
import io.froe.protocol.ServerQuery;
import io.froe.protocol.TableQuery;
import io.froe.runtime.Failures;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.froe.transport.security.AccessRole;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The coordinator's web page: static files, and its read-only admin calls as JSON. The query string
 * of a call is its request in JSON.
 */
final class StatusPage {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final String coordinatorEndpoint;

  StatusPage(Transport transport, String coordinatorEndpoint) {
    this.transport = transport;
    this.coordinatorEndpoint = coordinatorEndpoint;
  }

  void addRoutes(HttpEndpoints endpoints) {
    addFile(endpoints, "/", "index.html", "text/html");
    addFile(endpoints, "/status.css", "status.css", "text/css");
    for (String script : new String[] {"status.js", "elements.js", "timeline.js"}) {
      addFile(endpoints, "/" + script, script, "text/javascript");
    }
    addCall(
        endpoints, AdminServiceGrpc.getGetCoordinatorStatusMethod(), CoordinatorQuery::newBuilder);
    addCall(endpoints, AdminServiceGrpc.getListTablesMethod(), TableQuery::newBuilder);
    addCall(endpoints, AdminServiceGrpc.getListServersMethod(), ServerQuery::newBuilder);
    addCall(endpoints, AdminServiceGrpc.getListRangesMethod(), RangeQuery::newBuilder);
    addCall(endpoints, AdminServiceGrpc.getListRecoveriesMethod(), RecoveryQuery::newBuilder);
  }

  boolean isCoordinatorActive() {
    try {
      return callCoordinator(
              AdminServiceGrpc.getGetCoordinatorStatusMethod(),
              CoordinatorQuery.getDefaultInstance())
          .getIsActive();
    } catch (IOException | StatusRuntimeException e) {
      return false;
    }
  }

  /** The files hold no cluster data, so a browser can load them before it has a token. */
  private static void addFile(
      HttpEndpoints endpoints, String path, String name, String contentType) {
    endpoints.addRoute(
        path,
        AccessRole.ANONYMOUS,
        uri ->
            Response.createOk(
                contentType,
                Resources.toString(Resources.getResource(StatusPage.class, name), UTF_8)));
  }

  @SuppressWarnings("unchecked") // Each caller passes the builder of the method's request type.
  private <Q extends Message, R extends Message> void addCall(
      HttpEndpoints endpoints,
      MethodDescriptor<Q, R> method,
      Supplier<Message.Builder> createBuilder) {
    endpoints.addRoute(
        "/api/" + method.getBareMethodName(),
        AccessRole.READ,
        uri -> {
          try {
            Message.Builder request = createBuilder.get();
            JsonFormat.parser().merge(uri.getQuery() == null ? "{}" : uri.getQuery(), request);
            return Response.createOk(
                "application/json",
                JsonFormat.printer()
                    .alwaysPrintFieldsWithNoPresence()
                    .omittingInsignificantWhitespace()
                    .print(callCoordinator(method, (Q) request.build())));
          } catch (InvalidProtocolBufferException e) {
            return Response.createText(HTTP_BAD_REQUEST, "invalid query: " + e.getMessage());
          } catch (StatusRuntimeException e) {
            return Response.createText(HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
          }
        });
  }

  private <Q, R> R callCoordinator(MethodDescriptor<Q, R> method, Q request) throws IOException {
    return Failures.joinFuture(
        UnaryCalls.startCall(
            transport.getChannel(coordinatorEndpoint),
            method,
            request,
            transport.createDeadline(CALL_TIMEOUT)));
  }
}
