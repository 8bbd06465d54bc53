package io.froe.testing.history;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.froe.bench.load.Prober;
import io.froe.client.FroeClient;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and then reads one row, in rounds, and records each slow round as an {@link Outage}.
 *
 * <p>Thread-safe. At most one of its writes is in flight.
 */
final class AvailabilityProbe {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final long MIN_OUTAGE_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_FULLY_READ_SERVER_COUNT = 64;
  private static final int SAMPLED_SERVER_COUNT = 2;

  private final Environment environment;
  private final Prober prober;
  private final WorkloadOptions options;
  private final Recorder recorder;
  private final History history;
  private final DirectAccess access;
  private final List<? extends TableAccess> servers;
  private final RowSlot slot;
  private final Set<String> owners = new LinkedHashSet<>();
  private final Set<String> ownerEndpoints = new HashSet<>();
  private String lastOwner = "";
  private String lastOwnerEndpoint = "";
  private long sampleIndex;
  private long roundStartNanos;
  private long lastServedStartNanos = -1;
  private boolean isInRound;
  private boolean isStopped;

  AvailabilityProbe(
      Environment environment,
      WorkloadOptions options,
      Recorder recorder,
      History history,
      FroeClient client,
      List<? extends TableAccess> servers,
      int slotIndex) {
    this.environment = environment;
    prober = new Prober(environment::schedule);
    this.options = options;
    this.recorder = recorder;
    this.history = history;
    this.servers = servers;
    sampleIndex = slotIndex;
    access = new DirectAccess(client);
    slot = new RowSlot(WorkloadOptions.formatSlotKey(slotIndex) + "-probe");
    client.getRoutingTable().addListener(this::addCurrentOwner);
  }

  void startRound() {
    synchronized (this) {
      if (isStopped) {
        return;
      }
      isInRound = true;
      roundStartNanos = recorder.getNowNanos();
    }
    addCurrentOwner();
    prober.probeSequentially(RETRY_DELAY, this::sendWrite).thenRun(this::readAfterWrite);
  }

  /** Returns whether a round that started at or after {@code timeNanos} has succeeded. */
  synchronized boolean hasServedSince(long timeNanos) {
    return lastServedStartNanos >= timeNanos;
  }

  synchronized boolean isIdle() {
    return !isInRound;
  }

  /** Lets the current round finish, and starts no other. */
  synchronized void stop() {
    isStopped = true;
  }

  /** Records an unfinished round as an outage that ends now. */
  synchronized void recordUnfinishedRound() {
    if (isInRound) {
      recordOutage();
    }
  }

  private CompletableFuture<Boolean> sendWrite() {
    Recorder.Write write = recorder.beginWrite(slot, OperationKind.PUT);
    return write == null
        ? CompletableFuture.completedFuture(false)
        : recorder.sendWrite(access, write);
  }

  /** A stale read is likeliest on the old owner, just after the new owner's first write. */
  private void readAfterWrite() {
    if (isRoundSlow()) {
      for (TableAccess server : selectServersForReads()) {
        var unused = recorder.sendRead(server, recorder.getRowKey(slot));
      }
    }
    prober
        .probeSequentially(RETRY_DELAY, () -> recorder.sendRead(access, recorder.getRowKey(slot)))
        .thenRun(this::finishRound);
  }

  private synchronized List<? extends TableAccess> selectServersForReads() {
    return selectServers(servers, ownerEndpoints, sampleIndex++);
  }

  /**
   * Returns all servers of a small cluster. In a larger one, their reads would slow the next round
   * and so repeat, so it returns the owners and the sample with {@code sampleIndex}.
   */
  static <T extends TableAccess> List<T> selectServers(
      List<T> servers, Set<String> ownerEndpoints, long sampleIndex) {
    if (servers.size() <= MAX_FULLY_READ_SERVER_COUNT) {
      return servers;
    }
    long sampleStart = sampleIndex * SAMPLED_SERVER_COUNT;
    return IntStream.range(0, servers.size())
        .filter(
            index ->
                ownerEndpoints.contains(servers.get(index).getEndpoint())
                    || Math.floorMod(index - sampleStart, servers.size()) < SAMPLED_SERVER_COUNT)
        .mapToObj(servers::get)
        .toList();
  }

  private synchronized boolean isRoundSlow() {
    return recorder.getNowNanos() - roundStartNanos >= MIN_OUTAGE_NANOS;
  }

  private synchronized void finishRound() {
    isInRound = false;
    lastServedStartNanos = roundStartNanos;
    recordOutage();
    // The next round counts the owners from here: a range can be reassigned between two rounds.
    owners.clear();
    ownerEndpoints.clear();
    addLastOwner();
    environment.schedule(options.probeInterval(), this::startRound);
  }

  private void recordOutage() {
    if (isRoundSlow()) {
      long now = recorder.getNowNanos();
      history.addOutage(
          new Outage(recorder.getRowKey(slot), roundStartNanos, now, ImmutableSet.copyOf(owners)));
    }
  }

  private @Nullable RangeRoute findRoute() {
    TableRoutes table = access.client().getRoutingTable().findTable(options.tableName());
    return table == null
        ? null
        : table.findRoute(ByteString.copyFromUtf8(recorder.getRowKey(slot)));
  }

  /** A range without an owner counts as its last owner's. */
  private void addCurrentOwner() {
    RangeRoute route = findRoute();
    ServerAddress owner =
        route == null ? null : access.client().getRoutingTable().findServer(route.getOwner());
    synchronized (this) {
      if (owner != null) {
        lastOwner = owner.getName();
        lastOwnerEndpoint = owner.getEndpoint();
      }
      addLastOwner();
    }
  }

  private synchronized void addLastOwner() {
    if (!lastOwner.isEmpty()) {
      owners.add(lastOwner);
      ownerEndpoints.add(lastOwnerEndpoint);
    }
  }
}
