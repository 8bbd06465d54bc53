package io.froe.daemon.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.transport.security.AccessRole;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A read-only HTTP server with the same TLS and roles as the gRPC port. */
final class HttpEndpoints {
  private static final int BACKLOG = 1024;
  private static final String CONTENT_POLICY = "default-src 'self'; frame-ancestors 'none'";

  private final NodeCredentials credentials;
  private final InetSocketAddress address;
  private final ExchangeExecutor exchanges = new ExchangeExecutor();
  private final Map<String, Route> routesByPath = new ConcurrentHashMap<>();

  record Response(int status, String contentType, String body) {
    static Response createText(int status, String text) {
      return new Response(status, "text/plain", text + "\n");
    }

    static Response createOk(String contentType, String body) {
      return new Response(HTTP_OK, contentType, body);
    }
  }

  interface Handler {
    Response handleRequest(URI uri) throws IOException;
  }

  private record Route(AccessRole requiredRole, Handler handler) {}

  HttpEndpoints(NodeCredentials credentials, InetSocketAddress address) {
    this.credentials = credentials;
    this.address = address;
  }

  void addRoute(String path, AccessRole requiredRole, Handler handler) {
    routesByPath.put(path, new Route(requiredRole, handler));
  }

  HttpServer start() throws IOException {
    credentials.checkListenAddress(address);
    HttpServer server =
        credentials.isEnabled() ? createHttpsServer() : HttpServer.create(address, BACKLOG);
    server.createContext("/", this::handleExchange);
    server.setExecutor(exchanges);
    server.start();
    return server;
  }

  private HttpServer createHttpsServer() throws IOException {
    HttpsServer server = HttpsServer.create(address, BACKLOG);
    server.setHttpsConfigurator(
        new HttpsConfigurator(credentials.createSslContext()) {
          @Override
          public void configure(HttpsParameters parameters) {
            exchanges.setCallerHost(parameters.getClientAddress().getAddress().getHostAddress());
            SSLParameters tls = getSSLContext().getDefaultSSLParameters();
            tls.setWantClientAuth(true);
            parameters.setSSLParameters(tls);
          }
        });
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      byte[] body = response.body().getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", response.contentType() + "; charset=utf-8");
      exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_POLICY);
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    Route route = routesByPath.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return Response.createText(HTTP_NOT_FOUND, "no such path");
    }
    if (!exchange.getRequestMethod().equals("GET")) {
      return Response.createText(HTTP_BAD_METHOD, "only GET is supported");
    }
    if (exchange instanceof HttpsExchange https) {
      String authorization = exchange.getRequestHeaders().getFirst("Authorization");
      AccessRole role =
          credentials.getAuthenticator().findRole(https.getSSLSession(), authorization);
      if (!role.includes(route.requiredRole())) {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
        return Response.createText(
            HTTP_UNAUTHORIZED, "a certificate or a bearer token is required");
      }
    } else if (isForeignHost(exchange.getRequestHeaders().getFirst("Host"))) {
      return Response.createText(HTTP_FORBIDDEN, "the Host header must be localhost or an address");
    }
    if (route.requiredRole() != AccessRole.ANONYMOUS && !exchanges.tryAdmitCaller()) {
      return Response.createText(HTTP_UNAVAILABLE, "too many requests are in progress");
    }
    return route.handler().handleRequest(exchange.getRequestURI());
  }

  /** Detects a web page that reaches a loopback port by pointing its own DNS name at it. */
  private boolean isForeignHost(@Nullable String hostHeader) {
    if (hostHeader == null || !address.getAddress().isLoopbackAddress()) {
      return false;
    }
    String host = HostAndPort.fromString(hostHeader).getHost();
    return !InetAddresses.isInetAddress(host)
        && !host.equals("localhost")
        && !host.equals(address.getHostString());
  }
}
