package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import io.froe.cli.command.ConnectionOptions;
import io.froe.client.FroeClient;
import io.froe.client.RowScanner;
import io.froe.client.status.FroeException;
import io.froe.protocol.GetRoutesRequest;
import io.froe.protocol.GetRoutesResponse;
import io.froe.protocol.RoutingServiceGrpc;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Failures;
import io.froe.runtime.process.DaemonThreads;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** A client and the table that a command names. Methods block. */
public final class TableConnection implements AutoCloseable {

  /** Longer than the recovery of a server. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration MAX_ROUTE_DELAY = Duration.ofSeconds(5);
  private static final Duration ROUTE_CHECK_INTERVAL = Duration.ofMillis(10);

  /** Receives the rows of a scan in order. */
  public interface RowConsumer {
    void acceptRow(Row row) throws IOException;
  }

  private final FroeClient client;
  private final TableDescriptor table;

  private TableConnection(FroeClient client, TableDescriptor table) {
    this.client = client;
    this.table = table;
  }

  /** Connects to the one table whose full name, or the last part of it, is {@code name}. */
  public static TableConnection openTable(ConnectionOptions connection, String name)
      throws IOException {
    FroeClient client = createClient(connection);
    try {
      List<TableDescriptor> matches = findTables(client, name, /* needsConfirmation= */ false);
      if (matches.isEmpty()) {
        matches = findTables(client, name, /* needsConfirmation= */ true);
      }
      if (matches.isEmpty()) {
        throw new FroeException(Code.NOT_FOUND, "table " + name + " does not exist");
      }
      checkArgument(
          matches.size() == 1,
          "table %s is ambiguous; use one of %s",
          name,
          matches.stream().map(TableDescriptor::getName).toList());
      return new TableConnection(client, matches.get(0));
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }

  public static List<TableDescriptor> findTables(
      FroeClient client, String name, boolean needsConfirmation) throws IOException {
    return listTables(client, needsConfirmation).stream()
        .filter(
            table -> table.getName().equals(name) || table.getName().endsWith("/tables/" + name))
        .toList();
  }

  /** Asks a table server for its routes, so that data commands need no coordinator. */
  static List<TableDescriptor> listTables(FroeClient client, boolean needsConfirmation)
      throws IOException {
    GetRoutesRequest request =
        GetRoutesRequest.newBuilder()
            .setTimeoutMillis(1000)
            .setNeedsConfirmation(needsConfirmation)
            .build();
    GetRoutesResponse routes =
        Failures.joinFuture(
            client.callServer(
                RoutingServiceGrpc.getGetRoutesMethod(), request, /* isIdempotent= */ true));
    if (routes.getUpdatesCount() == 0) {
      throw new FroeException(Code.UNAVAILABLE, "the server has not yet reached a coordinator");
    }
    // The client's own first poll may still be unanswered when the caller checks the version.
    client.getRoutingTable().getClusterVersion().acceptNumber(routes.getClusterVersion());
    client.getRoutingTable().apply(routes.getUpdates(0));
    return routes.getUpdates(0).getTablesList();
  }

  /** Fails at once if nothing listens, whereas the client would retry until its timeout. */
  public static FroeClient createClient(ConnectionOptions connection) throws IOException {
    return createClient(connection, connection.getEndpoints());
  }

  /** Connects to {@code endpoints} instead of those of {@code connection}. */
  public static FroeClient createClient(ConnectionOptions connection, List<String> endpoints)
      throws IOException {
    if (!hasListeningEndpoint(
        endpoints.stream().map(HostAndPort::fromString).toList(), Ports::isListening)) {
      throw new FroeException(
          Code.UNAVAILABLE, "cannot connect to " + String.join(", ", endpoints));
    }
    Duration timeout = connection.getTimeout(DEFAULT_TIMEOUT);
    FroeClient client = FroeClient.create(endpoints, connection.readSettings());
    if (endpoints.size() > 1) {
      awaitRoutes(client, Comparators.min(timeout, MAX_ROUTE_DELAY));
    }
    return client.withTimeout(timeout);
  }

  /**
   * Until a client has routes, it sends calls to a random endpoint, which may be silent. After
   * {@code timeout}, the command's first call reports why it has none.
   */
  private static void awaitRoutes(FroeClient client, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (client.getRoutingTable().getVersion() == null
        && stopwatch.elapsed().compareTo(timeout) < 0) {
      Uninterruptibles.sleepUninterruptibly(ROUTE_CHECK_INTERVAL);
    }
  }

  /** Checks all but the first concurrently, because each silent host takes a connection timeout. */
  static boolean hasListeningEndpoint(
      List<HostAndPort> endpoints, Predicate<HostAndPort> isListening) {
    if (endpoints.stream().limit(1).anyMatch(isListening)) {
      return true;
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    CompletableFuture<?>[] checks =
        endpoints.stream()
            .skip(1)
            .map(
                endpoint ->
                    CompletableFuture.supplyAsync(
                        () -> isListening.test(endpoint) && result.complete(true),
                        task -> DaemonThreads.startThread("froe-connection-check", task)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(result, CompletableFuture.allOf(checks)).join();
    return result.isDone();
  }

  public FroeClient getClient() {
    return client;
  }

  public TableDescriptor getTable() {
    return table;
  }

  public String getTableName() {
    return table.getName();
  }

  @CanIgnoreReturnValue
  public <T> T callClient(Function<FroeClient, CompletableFuture<T>> call) throws IOException {
    return Failures.joinFuture(call.apply(client));
  }

  /** Returns the number of rows that {@code consumer} received. */
  @CanIgnoreReturnValue
  public long scanRows(ReadRowsRequest request, RowConsumer consumer) throws IOException {
    RowScanner scanner = client.scanRows(request.toBuilder().setTableName(getTableName()).build());
    long rowCount = 0;
    List<Row> rows = Failures.joinFuture(scanner.readNextRows());
    while (!rows.isEmpty()) {
      CompletableFuture<List<Row>> nextRows = scanner.readNextRows();
      for (Row row : rows) {
        consumer.acceptRow(row);
      }
      rowCount += rows.size();
      rows = Failures.joinFuture(nextRows);
    }
    return rowCount;
  }

  @Override
  public void close() {
    client.close();
  }
}
