package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.froe.rpc.server.http.Exchange;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.rpc.server.http.HttpPort;
import io.froe.rpc.server.http.Response;
import io.froe.rpc.server.http.Route;
import io.froe.runtime.Environment;
import io.froe.server.TableServer;
import io.froe.transport.security.AccessRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The paths through which collectors write to a table server, and Prometheus reads from it. */
public final class CollectorApi {
  private static final List<String> POST = List.of("POST");
  private static final List<String> GET_AND_POST = List.of("GET", "POST");
  private static final Duration MEMORY_RETRY_DELAY = Duration.ofMillis(100);

  private final Environment environment;
  private final HttpPort port;
  private final CompletableFuture<Backend> backend;

  // A queued task holds a memory reservation, which bounds the queues.
  private final Executor writeThreads;
  private final Executor readThreads;

  /** Repeats the reads that lacked memory, one at a time. Together, each would fail again. */
  private final Executor largeReadThread;

  /** The memory of the reads that wait for {@link #largeReadThread}. */
  private final AtomicLong queuedReadBytes = new AtomicLong();

  /** Runs on a pool once the body has arrived, and may block. */
  private interface Endpoint {
    CompletableFuture<Response> handleRequest(CollectorRequest request) throws IOException;
  }

  private interface BlockingEndpoint {
    Response handleRequest(CollectorRequest request) throws IOException;
  }

  private CollectorApi(Environment environment, HttpPort port, CompletableFuture<Backend> backend) {
    this.environment = environment;
    this.port = port;
    this.backend = backend;
    // A write of several batches occupies its thread while it waits for all but the last.
    writeThreads = environment.createExecutor("ingest", 2 * environment.getProcessorCount());
    readThreads = environment.createExecutor("metric-read", 4 * environment.getProcessorCount());
    largeReadThread = environment.createExecutor("large-metric-read", 1);
  }

  /** Adds the paths. They answer 503 until {@code dataAccess} has completed. */
  public static void addRoutes(
      Environment environment,
      HttpPort port,
      CompletableFuture<TableServer.DataAccess> dataAccess) {
    CollectorApi api =
        new CollectorApi(
            environment, port, dataAccess.thenApply(access -> Backend.create(environment, access)));
    api.addWrite("/api/v1/write", Protocol.REMOTE_WRITE, WriteEndpoints::writeSeries);
    api.addWrite("/write", Protocol.INFLUX, WriteEndpoints::writeLines);
    api.addWrite("/api/v2/write", Protocol.INFLUX, WriteEndpoints::writeLines);
    api.addWrite("/v1/metrics", Protocol.OTLP, OtlpEndpoint::writeMetrics);
    api.addRead("/api/v1/read", POST, Protocol.REMOTE_READ, RemoteReadEndpoint::readSamples);
    api.addRead("/api/v1/series", GET_AND_POST, Protocol.LABELS, LabelEndpoints::listSeries);
    api.addRead("/api/v1/labels", GET_AND_POST, Protocol.LABELS, LabelEndpoints::listNames);
    api.addRead(
        "/api/v1/label/*/values", GET_AND_POST, Protocol.LABELS, LabelEndpoints::listValues);
    api.addRead("/query", GET_AND_POST, Protocol.INFLUX, InfluxQueryEndpoint::runQuery);
    Response pong = Protocol.INFLUX.addHeaders(Response.NO_CONTENT);
    port.addRoute(
        "/ping",
        new Route(
            List.of("GET", "HEAD"),
            AccessRole.ANONYMOUS,
            exchange -> CompletableFuture.completedFuture(pong)));
  }

  private void addWrite(String path, Protocol protocol, Endpoint endpoint) {
    port.addRoute(
        path,
        new Route(
            POST,
            AccessRole.WRITE,
            exchange -> serveRequest(exchange, protocol, writeThreads, endpoint)));
  }

  private void addRead(
      String path, List<String> methods, Protocol protocol, BlockingEndpoint blocking) {
    Endpoint endpoint = request -> startRead(request, blocking);
    port.addRoute(
        path,
        new Route(
            methods,
            AccessRole.READ,
            exchange -> serveRequest(exchange, protocol, readThreads, endpoint)));
  }

  private CompletableFuture<Response> startRead(CollectorRequest request, BlockingEndpoint endpoint)
      throws IOException {
    long deadlineNanos = request.computeDeadline();
    Response response = tryRead(request, endpoint, deadlineNanos);
    if (response != null) {
      return CompletableFuture.completedFuture(response);
    }
    long bodyBytes = request.memory.getReservedBytes();
    queuedReadBytes.addAndGet(bodyBytes);
    return Environment.submitTask(
        largeReadThread,
        () -> {
          queuedReadBytes.addAndGet(-bodyBytes);
          request.setQueuedBytes(queuedReadBytes::get);
          while (true) {
            request.checkSenderWaits();
            Response repeated = tryRead(request, endpoint, deadlineNanos);
            if (repeated != null) {
              return repeated;
            }
            environment.sleep(MEMORY_RETRY_DELAY);
          }
        });
  }

  /** Returns null if other work holds the memory, and the deadline has not passed. */
  private @Nullable Response tryRead(
      CollectorRequest request, BlockingEndpoint endpoint, long deadlineNanos) throws IOException {
    long bodyBytes = request.memory.getReservedBytes();
    try {
      return endpoint.handleRequest(request);
    } catch (IOException | RuntimeException e) {
      if (!request.hasLackedMemory() || environment.getMonotonicNanos() - deadlineNanos >= 0) {
        throw e;
      }
      request.resetAttempt(bodyBytes);
      return null;
    }
  }

  private CompletableFuture<Response> serveRequest(
      Exchange exchange, Protocol protocol, Executor threads, Endpoint endpoint) {
    if (!backend.isDone()) {
      throw new HttpFailure(HTTP_UNAVAILABLE, "no coordinator has accepted this server");
    }
    long startNanos = environment.getMonotonicNanos();
    CollectorRequest request = new CollectorRequest(backend.join(), protocol, exchange, threads);
    Callable<CompletableFuture<Response>> task =
        () -> {
          request.checkSenderWaits();
          return endpoint.handleRequest(request);
        };
    return request
        .body
        .receiveBody()
        .thenCompose(unused -> Environment.submitTask(threads, task))
        .thenCompose(response -> response)
        .whenComplete((response, failure) -> request.endAttempt(/* isSuccess= */ failure == null))
        .exceptionally(failure -> protocol.describeFailure(failure, request.isJson()))
        .thenApply(
            response -> {
              environment
                  .getMeterRegistry()
                  .timer(
                      "froe.ingest.requests",
                      "protocol",
                      protocol.toString(),
                      "status",
                      Integer.toString(response.status()))
                  .record(environment.getMonotonicNanos() - startNanos, NANOSECONDS);
              return protocol.addHeaders(response);
            });
  }
}
