package io.froe.coordinator.assignment;

import com.google.common.primitives.Ints;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.ServerState;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves ranges off servers that drain or have a wrong clock, and from heavy servers to light ones
 * (see {@link LoadScale}).
 *
 * <p>Each move narrows the gap between its two servers, so a steady load ends in no moves. A round
 * reads the totals of every server, and the ranges of only those that shed one. Confined to the
 * event loop.
 */
public final class Balancer {
  private static final Logger logger = LoggerFactory.getLogger(Balancer.class);

  /** With a load factor of 4, a server within this bound has at most 1.44 times the mean load. */
  private static final double START_TOLERANCE = 0.15;

  private static final double STOP_TOLERANCE = 0.05;
  private static final double MAX_GAP_FRACTION = 0.75;
  private static final int ROUNDS_PER_DELAY = 10;
  private static final int DELAYS_BETWEEN_MOVES = 4;
  private static final int MAX_MOVES_PER_ROUND = 200;

  /** Each such difference of range counts allows a source `maxOperationCount` moves at once. */
  private static final int BULK_GAP_COUNT = 250;

  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(50);

  private record Move(long source, long destination, RangeLoad load) {}

  private record WeighedServer(CatalogServer server, double weight) {}

  private final Environment environment;
  private final Catalog catalog;
  private final EventLoop loop;
  private final ServerPool pool;
  private final LoadTracker loads;
  private final RangeOperations operations;
  private final boolean isEnabled;
  private final Duration delay;
  private final int minLoad;
  private final int maxOperationCount;
  private final Map<Long, Move> movesByRangeId = new HashMap<>();
  private int imbalancedRoundCount;

  public Balancer(
      Environment environment,
      Settings settings,
      CatalogLog log,
      ServerPool pool,
      LoadTracker loads,
      RangeOperations operations) {
    this.environment = environment;
    this.pool = pool;
    this.loads = loads;
    this.operations = operations;
    catalog = log.getCatalog();
    loop = log.getLoop();
    isEnabled = settings.get(AssignmentSettings.BALANCER_ENABLED);
    delay = settings.get(AssignmentSettings.BALANCER_DELAY);
    minLoad = settings.get(AssignmentSettings.MIN_LOAD);
    maxOperationCount = settings.get(AssignmentSettings.MAX_OPERATIONS_PER_SERVER);
  }

  public void startRounds() {
    loop.scheduleRepeatedly(
        delay.dividedBy(ROUNDS_PER_DELAY).plus(MIN_ROUND_INTERVAL), this::runRound);
  }

  /** Starts moving the ranges of a draining server; each finished move starts the next. */
  public void drainServer(CatalogServer server) {
    if (!pool.shouldDrain(server)) {
      return;
    }
    int maxMoveCount = computeDrainLimit(server);
    for (long rangeId : server.getRangeIds()) {
      if (operations.getOperationCount(server.getIncarnation()) >= maxMoveCount) {
        return;
      }
      RangeDescriptor range = catalog.getRange(rangeId);
      if (operations.canStartOperation(range)) {
        operations.moveRange(range, 0).thenRunAsync(() -> drainServer(server), loop);
      }
    }
  }

  /**
   * The emptiest server gets the next range. In a rolling restart it has just started and runs cold
   * code, so an operator's drain moves at most as many ranges at once as that server has.
   */
  private int computeDrainLimit(CatalogServer source) {
    return pool.getHealthyServers().stream()
        .mapToInt(server -> source.isDraining() ? server.getRangeIds().size() : maxOperationCount)
        .map(count -> Ints.constrainToRange(count, 1, maxOperationCount))
        .min()
        .orElse(0);
  }

  /** Keeps the balancer from undoing an operator's move at once. */
  public void deferMove(long rangeId) {
    loads.getLoad(rangeId).nextMoveNanos =
        environment.getMonotonicNanos() + delay.toNanos() * DELAYS_BETWEEN_MOVES;
  }

  private void runRound() {
    pool.checkClocks();
    boolean isFencing = false;
    for (CatalogServer server : catalog.getServers()) {
      isFencing |= server.getState() == ServerState.FENCING && !isSealOverdue(server);
      if (server.isLive()) {
        drainServer(server);
      }
    }
    List<CatalogServer> servers = pool.getHealthyServers();
    if (isEnabled && !isFencing && servers.size() > 1) {
      balanceServers(servers);
    } else {
      imbalancedRoundCount = 0;
    }
  }

  /** A log that cannot be sealed must not stop balancing indefinitely. */
  private boolean isSealOverdue(CatalogServer server) {
    return environment.getWallMicros() - server.getFencing().getTimeMicros()
        > Duration.ofMinutes(1).toNanos() / 1000;
  }

  private void balanceServers(List<CatalogServer> servers) {
    LoadScale scale = LoadScale.createScale(servers, loads, minLoad);
    NavigableSet<WeighedServer> ranking = rankServers(servers, scale);
    double mean = ranking.stream().mapToDouble(WeighedServer::weight).average().orElseThrow();
    double tolerance = imbalancedRoundCount >= ROUNDS_PER_DELAY ? STOP_TOLERANCE : START_TOLERANCE;
    if (isBalanced(ranking.first(), ranking.last(), mean, tolerance)) {
      imbalancedRoundCount = 0;
      return;
    }
    if (++imbalancedRoundCount < ROUNDS_PER_DELAY) {
      return;
    }
    Map<CatalogServer, Iterator<Long>> rangeIdsBySource = new HashMap<>();
    for (int moveCount = 0; moveCount < MAX_MOVES_PER_ROUND && ranking.size() > 1; ) {
      WeighedServer lightest = ranking.first();
      WeighedServer heaviest = ranking.last();
      if (heaviest.weight <= mean || isBalanced(lightest, heaviest, mean, STOP_TOLERANCE)) {
        break;
      }
      // A server that joins during an older imbalance is still busy with its start.
      if (isTakingItsLimit(lightest.server) || !pool.isConnectedFor(lightest.server, delay)) {
        break;
      }
      ranking.remove(heaviest);
      double gap = heaviest.weight - lightest.weight;
      RangeDescriptor range = chooseRange(heaviest.server, gap, scale);
      if (range == null && hasBulkCapacity(heaviest.server, lightest.server)) {
        range =
            findNextRange(
                rangeIdsBySource.computeIfAbsent(
                    heaviest.server, source -> List.copyOf(source.getRangeIds()).iterator()),
                gap,
                scale);
      }
      if (range != null) {
        double weight = scale.weighRange(loads.getLoad(range.getId()));
        ranking.remove(lightest);
        ranking.add(new WeighedServer(lightest.server, lightest.weight + weight));
        ranking.add(new WeighedServer(heaviest.server, heaviest.weight - weight));
        startMove(range, lightest.server);
        moveCount++;
      }
    }
    if (movesByRangeId.isEmpty()) {
      imbalancedRoundCount = 0;
    }
  }

  /** A new server runs cold code, so it opens at most as many ranges at once as it has. */
  private boolean isTakingItsLimit(CatalogServer server) {
    long moveCount =
        movesByRangeId.values().stream()
            .filter(move -> move.destination == server.getIncarnation())
            .count();
    return moveCount >= Math.max(1, server.getRangeIds().size());
  }

  /** Returns the servers from the lightest, as they will be after the moves in progress. */
  private NavigableSet<WeighedServer> rankServers(List<CatalogServer> servers, LoadScale scale) {
    Map<Long, Double> weightChanges = new HashMap<>();
    for (Move move : movesByRangeId.values()) {
      weightChanges.merge(move.source, -scale.weighRange(move.load), Double::sum);
      weightChanges.merge(move.destination, scale.weighRange(move.load), Double::sum);
    }
    NavigableSet<WeighedServer> ranking =
        new TreeSet<>(
            Comparator.comparingDouble(WeighedServer::weight)
                .thenComparingLong(entry -> entry.server.getIncarnation()));
    for (CatalogServer server : servers) {
      double change = weightChanges.getOrDefault(server.getIncarnation(), 0.0);
      ranking.add(new WeighedServer(server, scale.weighServer(server, loads) + change));
    }
    return ranking;
  }

  private static boolean isBalanced(
      WeighedServer lightest, WeighedServer heaviest, double mean, double tolerance) {
    return heaviest.weight <= mean * (1 + tolerance) && lightest.weight >= mean * (1 - tolerance);
  }

  /** Returns the movable range that comes closest to closing {@code gap}. */
  private @Nullable RangeDescriptor chooseRange(CatalogServer source, double gap, LoadScale scale) {
    if (operations.getOperationCount(source.getIncarnation()) >= maxOperationCount) {
      return null;
    }
    RangeDescriptor best = null;
    double bestDistance = Double.MAX_VALUE;
    for (long rangeId : source.getRangeIds()) {
      RangeLoad load = loads.getLoad(rangeId);
      double weight = scale.weighRange(load);
      double distance = Math.abs(weight - gap / 2);
      if (distance < bestDistance && weight <= gap * MAX_GAP_FRACTION && isMovable(rangeId)) {
        best = catalog.getRange(rangeId);
        bestDistance = distance;
      }
    }
    return best;
  }

  /** After a restart, the servers that returned first can have thousands of ranges too many. */
  private boolean hasBulkCapacity(CatalogServer source, CatalogServer destination) {
    int factor = (source.getRangeIds().size() - destination.getRangeIds().size()) / BULK_GAP_COUNT;
    return factor > 1
        && operations.getOperationCount(source.getIncarnation()) < factor * maxOperationCount;
  }

  /** Returns any movable range, so that all of a source's moves in a round share one pass. */
  private @Nullable RangeDescriptor findNextRange(
      Iterator<Long> rangeIds, double gap, LoadScale scale) {
    while (rangeIds.hasNext()) {
      long rangeId = rangeIds.next();
      if (scale.weighRange(loads.getLoad(rangeId)) <= gap * MAX_GAP_FRACTION
          && isMovable(rangeId)) {
        return catalog.getRange(rangeId);
      }
    }
    return null;
  }

  private boolean isMovable(long rangeId) {
    RangeLoad load = loads.getLoad(rangeId);
    RangeDescriptor range = catalog.getRange(rangeId);
    return load.isServing()
        && environment.getMonotonicNanos() - load.nextMoveNanos >= 0
        && range.getPendingLogsCount() == 0
        && operations.canStartOperation(range);
  }

  private void startMove(RangeDescriptor range, CatalogServer destination) {
    environment.reachProbe("assignment.balancer-move");
    long rangeId = range.getId();
    logger.info(
        "Moving range={} from {} to {}", rangeId, catalog.getServer(range.getOwner()), destination);
    deferMove(rangeId);
    movesByRangeId.put(
        rangeId, new Move(range.getOwner(), destination.getIncarnation(), loads.getLoad(rangeId)));
    operations
        .moveRange(range, destination.getIncarnation())
        .whenComplete((unused, failure) -> movesByRangeId.remove(rangeId));
  }
}
