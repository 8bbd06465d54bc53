package io.froe.testing.cluster;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.froe.daemon.monitor.Monitor;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.RangeList;
import io.froe.protocol.RangeQuery;
import io.froe.protocol.RangeState;
import io.froe.protocol.RecoveryEvent.Phase;
import io.froe.protocol.RecoveryList;
import io.froe.protocol.RecoveryStatus;
import io.froe.protocol.ReplicatedTableList;
import io.froe.protocol.ServerList;
import io.froe.protocol.TableUsage;
import io.froe.protocol.TableUsageList;
import io.froe.protocol.VersionReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLConnection;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Serves the files of the status page with scripted answers. The owner of a row key is named {@code
 * owner-of-TABLE-KEY}. Thread-safe.
 */
final class FakeStatusNode implements AutoCloseable {
  /** Its lookups wait for {@link #slowResponse}. */
  static final String SLOW_KEY = "slow";

  final CompletableFuture<Void> serverRequest = new CompletableFuture<>();
  final CompletableFuture<Void> slowRequest = new CompletableFuture<>();
  final CompletableFuture<Void> slowResponse = new CompletableFuture<>();
  volatile ClusterVerdict.Level level = ClusterVerdict.Level.HEALTHY;
  volatile boolean isCoordinatorSilent;
  volatile boolean isCoordinatorActive = true;
  volatile ServerList servers = ServerList.getDefaultInstance();
  volatile int unavailableRangeCount;
  volatile VersionReport versions = VersionReport.getDefaultInstance();
  volatile ReplicatedTableList replicatedTables = ReplicatedTableList.getDefaultInstance();

  private final List<TableUsage> tables = new CopyOnWriteArrayList<>();
  private final List<RecoveryStatus> recoveries = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpServer server;

  FakeStatusNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(executor);
    server.createContext("/", FakeStatusNode::serveFile);
    server.createContext("/api/", this::serveCall);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  void addTable(String name) {
    tables.add(TableUsage.newBuilder().setName(name).setTableId(tables.size()).build());
  }

  void addRecovery(String serverName, long incarnation, Instant start) {
    RecoveryStatus.Builder recovery = RecoveryStatus.newBuilder();
    recovery.getServerBuilder().setName(serverName).setIncarnation(incarnation);
    for (Phase phase : List.of(Phase.DECLARED_DEAD, Phase.REPLAYED)) {
      recovery.addEventsBuilder().setPhase(phase).setTimeMicros(start.toEpochMilli() * 1000);
    }
    recoveries.add(recovery.build());
  }

  @Override
  public void close() {
    slowResponse.complete(null);
    server.stop(0);
    executor.shutdown();
  }

  private static void serveFile(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String name = path.equals("/") ? "index.html" : path.substring(1);
    URL resource = Monitor.class.getResource(name);
    if (resource == null) {
      sendResponse(exchange, HTTP_NOT_FOUND, "no such path");
      return;
    }
    exchange.getResponseHeaders().set("Content-Type", URLConnection.guessContentTypeFromName(name));
    sendResponse(exchange, HTTP_OK, Resources.toString(resource, UTF_8));
  }

  private void serveCall(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (isCoordinatorSilent && !path.equals("/api/GetVerdict")) {
      sendResponse(exchange, HTTP_UNAVAILABLE, "the coordinator does not answer");
      return;
    }
    Message response =
        switch (path) {
          case "/api/GetVerdict" -> createVerdict();
          case "/api/GetVersions" -> versions;
          case "/api/ListReplicatedTables" -> replicatedTables;
          case "/api/ListServers" -> {
            serverRequest.complete(null);
            yield servers;
          }
          case "/api/ListTableUsage" -> TableUsageList.newBuilder().addAllTables(tables).build();
          case "/api/ListRecoveries" ->
              RecoveryList.newBuilder().addAllRecoveries(recoveries).build();
          default -> listRanges(exchange.getRequestURI().getQuery());
        };
    sendResponse(
        exchange, HTTP_OK, JsonFormat.printer().alwaysPrintFieldsWithNoPresence().print(response));
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private ClusterVerdict createVerdict() {
    ClusterVerdict.Builder verdict = ClusterVerdict.newBuilder().setLevel(level);
    if (isCoordinatorActive) {
      verdict.getCoordinatorBuilder().getVersionBuilder().setTerm(1);
    }
    return verdict.build();
  }

  private RangeList listRanges(String queryJson) throws IOException {
    RangeQuery.Builder query = RangeQuery.newBuilder();
    JsonFormat.parser().merge(queryJson, query);
    String rowKey = query.getRowKey().toStringUtf8();
    if (rowKey.equals(SLOW_KEY)) {
      slowRequest.complete(null);
      slowResponse.join();
    }
    RangeList.Builder list = RangeList.newBuilder();
    for (int index = 0; index < (query.getIsUnavailable() ? unavailableRangeCount : 1); index++) {
      list.addRangesBuilder()
          .setState(query.getIsUnavailable() ? RangeState.RECOVERING : RangeState.SERVING)
          .setServer("owner-of-" + query.getTable() + "-" + rowKey)
          .getRouteBuilder()
          .setRangeId(index);
    }
    return list.build();
  }
}
