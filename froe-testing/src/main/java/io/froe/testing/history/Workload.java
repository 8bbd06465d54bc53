package io.froe.testing.history;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.rpc.Code;
import io.froe.client.ClientSettings;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.ServerQuery;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the load, the availability probes and the listing of servers against one cluster, and
 * records them in a {@link History}.
 *
 * <p>The load reaches the cluster through Froe's client with tokens, through the same without
 * tokens, and through plain Bigtable calls to each server. One thread calls the methods of this
 * class, and may block in them.
 */
public final class Workload implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration LISTING_TIMEOUT = Duration.ofMillis(500);
  private static final int SLOTS_PER_FINAL_SCAN = 2000;

  private final Environment environment;
  private final Transport transport;
  private final List<String> endpoints;
  private final WorkloadOptions options;
  private final History history = new History();
  private final Recorder recorder;
  private final FroeClient client;
  private final FroeClient tokenlessClient;
  private final RequestGenerator generator;
  private final List<ForwardedAccess> servers;
  private final List<AvailabilityProbe> probes = new ArrayList<>();
  private Cancellable loadTimer = () -> {};
  private @Nullable ChangeReaders changeReaders;
  private volatile boolean isClosed;

  /**
   * Creates the clients, and sends nothing but their routing polls.
   *
   * @param originNanos the monotonic time at which the history's clock is zero
   * @param clientSettings of Froe's client, apart from its use of tokens
   */
  public Workload(
      Environment environment,
      Transport transport,
      Settings clientSettings,
      List<String> endpoints,
      WorkloadOptions options,
      long originNanos) {
    this(
        environment,
        transport,
        clientSettings,
        endpoints,
        endpoints.stream()
            .map(endpoint -> new ForwardedAccess(transport, endpoint, options.requestTimeout()))
            .toList(),
        options,
        originNanos);
  }

  /** Sends the plain Bigtable calls to {@code servers}, instead of to each of {@code endpoints}. */
  public Workload(
      Environment environment,
      Transport transport,
      Settings clientSettings,
      List<String> endpoints,
      List<ForwardedAccess> servers,
      WorkloadOptions options,
      long originNanos) {
    this.environment = environment;
    this.transport = transport;
    this.endpoints = List.copyOf(endpoints);
    this.options = options;
    this.servers = servers;
    recorder = new Recorder(environment, originNanos, options, history);
    client = FroeClient.create(environment, clientSettings, transport, endpoints);
    Settings tokenless = clientSettings.withValue(ClientSettings.IDEMPOTENCY_TOKENS, "false");
    tokenlessClient = FroeClient.create(environment, tokenless, transport, endpoints);
    Duration timeout = options.requestTimeout();
    generator =
        new RequestGenerator(
            environment,
            options,
            recorder,
            List.of(
                new DirectAccess(client.withTimeout(timeout)),
                new DirectAccess(client.withTimeout(timeout.multipliedBy(3))),
                new DirectAccess(tokenlessClient.withTimeout(timeout), /* scansWithSql= */ true)),
            servers);
    for (int index = 0; index < options.rangeCount(); index++) {
      probes.add(
          new AvailabilityProbe(
              environment,
              options,
              recorder,
              history,
              client,
              servers,
              options.getFirstSlot(index)));
    }
  }

  public History getHistory() {
    return history;
  }

  /** Returns the time on the history's clock. */
  public long getNowNanos() {
    return recorder.getNowNanos();
  }

  /**
   * Gives the table a change stream, which readers follow. Must precede {@link #createTable}.
   *
   * @param hasEqualClocks whether the servers' clocks have always agreed, which makes watermarks
   *     exact
   */
  public void enableChangeStream(BooleanSupplier hasEqualClocks) {
    changeReaders = new ChangeReaders(environment, recorder, client, options, hasEqualClocks);
  }

  /** Creates the table, which must not hold rows. An attempt of unknown outcome is repeated. */
  public void createTable() throws IOException {
    CreateTableRequest.Builder request =
        RowCodec.createTableRequest(options.tableName(), options.getSplitKeys()).toBuilder();
    if (changeReaders != null) {
      request
          .getTableBuilder()
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(Duration.ofDays(1).toSeconds());
    }
    for (int attempt = 1; ; attempt++) {
      try {
        environment.await(client.createTable(request.build()));
        return;
      } catch (FroeException e) {
        if (e.getCode() == Code.ALREADY_EXISTS && attempt > 1) {
          return;
        }
        if (attempt == 10 || (e.getCode() != Code.UNAVAILABLE && !e.isOutcomeUnknown())) {
          throw e;
        }
        environment.sleep(Duration.ofSeconds(1));
      }
    }
  }

  /** Starts the probes, the listing and the load, and returns at once. */
  public void start() {
    probes.forEach(AvailabilityProbe::startRound);
    listServers(0);
    if (changeReaders != null) {
      changeReaders.startReaders(servers);
    }
    setRequestRate(options.requestsPerSecond());
  }

  /** Changes the rate of the load. Zero leaves only the probes. */
  public void setRequestRate(double requestsPerSecond) {
    loadTimer.cancel();
    if (requestsPerSecond > 0) {
      long tickNanos = Math.max(TICK.toNanos(), (long) (2e9 / requestsPerSecond));
      loadTimer =
          environment.scheduleRepeatedly(
              Duration.ofNanos(tickNanos),
              () -> generator.sendRequests(requestsPerSecond * tickNanos / 1e9));
    }
  }

  /** Returns whether every probe wrote and read its row, from now on, within {@code timeout}. */
  public boolean awaitServing(Duration timeout) {
    long startNanos = getNowNanos();
    return waitUntil(
        () -> probes.stream().allMatch(probe -> probe.hasServedSince(startNanos)), timeout);
  }

  /**
   * Stops the load and the probes, and waits for their responses. A refusal for lack of a cluster
   * time restarts {@code timeout}: it is a correct response, and the batch's retry is a new call.
   */
  public void stop(Duration timeout) {
    loadTimer.cancel();
    probes.forEach(AvailabilityProbe::stop);
    BooleanSupplier isIdle =
        () -> generator.isIdle() && probes.stream().allMatch(AvailabilityProbe::isIdle);
    long startNanos = getNowNanos();
    while (!waitUntil(isIdle, timeout.minusNanos(getNowNanos() - startNanos))) {
      if (recorder.getLastTimeRefusalNanos() <= startNanos) {
        probes.forEach(AvailabilityProbe::recordUnfinishedRound);
        history.addViolation(
            Violation.Kind.HEAL_TIME,
            "requests are unanswered at the end, after timeout=" + timeout);
        return;
      }
      startNanos = recorder.getLastTimeRefusalNanos();
    }
  }

  /** Reads every row, so that the checks cover each write that no other read has followed. */
  public void readAllRows(Duration timeout) throws IOException {
    long deadlineNanos = getNowNanos() + timeout.toNanos();
    for (int slot = 0; slot < options.slotCount(); slot += SLOTS_PER_FINAL_SCAN) {
      String startKey = WorkloadOptions.formatSlotKey(slot);
      String endKey = WorkloadOptions.formatSlotKey(slot + SLOTS_PER_FINAL_SCAN);
      while (!environment.await(
          recorder.sendScan(new DirectAccess(client), startKey, endKey, false))) {
        if (getNowNanos() > deadlineNanos) {
          history.addViolation(
              Violation.Kind.HEAL_TIME,
              "the final scan from key=" + startKey + " failed for timeout=" + timeout);
          return;
        }
        environment.sleep(POLL_INTERVAL);
      }
    }
  }

  /**
   * Compares the change stream, if there is one, with the history. Follows {@link #readAllRows}.
   */
  public void checkChangeStream(Duration timeout) {
    if (changeReaders != null) {
      recorder.recordUnansweredWrites();
      changeReaders.checkChanges(history, timeout);
    }
  }

  /** Ends the history: the writes that are still in flight have an unknown outcome. */
  public void recordUnansweredWrites() {
    recorder.recordUnansweredWrites();
  }

  @Override
  public void close() {
    isClosed = true;
    recorder.stopRetries();
    if (changeReaders != null) {
      changeReaders.close();
    }
    loadTimer.cancel();
    probes.forEach(AvailabilityProbe::stop);
    client.close();
    tokenlessClient.close();
  }

  private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (getNowNanos() > deadlineNanos) {
        return false;
      }
      environment.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /** Asks one server repeatedly, and the next one after each failure. */
  private void listServers(int endpointIndex) {
    if (isClosed) {
      return;
    }
    long startNanos = getNowNanos();
    var unused =
        UnaryCalls.startCall(
                transport.getChannel(endpoints.get(endpointIndex)),
                AdminServiceGrpc.getListServersMethod(),
                ServerQuery.getDefaultInstance(),
                transport.createDeadline(LISTING_TIMEOUT))
            .whenComplete(
                (servers, failure) -> {
                  if (failure == null) {
                    history.addListing(new ServerListing(startNanos, getNowNanos(), servers));
                  }
                  int nextIndex = (endpointIndex + (failure == null ? 0 : 1)) % endpoints.size();
                  environment.schedule(options.probeInterval(), () -> listServers(nextIndex));
                });
  }
}
