package io.froe.server.recovery;

import static io.froe.storage.logsplit.LogSpans.describeSpan;

import io.froe.log.LogPositions;
import io.froe.protocol.LogPosition;
import io.froe.protocol.RejectOutputsRequest;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SplitQueueServiceGrpc;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.protocol.WatchOutputsRequest;
import io.froe.protocol.WatchOutputsResponse;
import io.froe.runtime.Environment;
import io.froe.server.recovery.FetchPlanner.Fetch;
import io.froe.server.recovery.FetchPlanner.Source;
import io.froe.storage.logsplit.BlockReceiver;
import io.froe.storage.logsplit.BlockSink;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the pieces of one sealed log to all the ranges on this server that need it: it watches the
 * coordinator's list of outputs, and fetches each output once for all of them. It splits a short
 * tail itself, and then starts the watch only if that fails or is slow.
 *
 * <p>Thread-safe. It completes futures only outside its lock.
 */
final class LogFetcher {
  private static final Logger logger = LoggerFactory.getLogger(LogFetcher.class);

  private final ReplayContext context;
  private final Environment environment;
  private final long incarnation;
  private final SealedLog log;
  private final QueueClient.PollLoop watchLoop;
  private final FetchPlanner<Subscription> planner;
  private final Map<BlockSink, Subscription> subscriptionsByRun = new LinkedHashMap<>();
  private final Set<Subscription> newSubscriptions = new LinkedHashSet<>();
  private final Deque<PieceFetcher> idleFetchers = new ArrayDeque<>();
  private final Map<Long, CompletableFuture<Void>> removalsByWorker = new HashMap<>();
  private final long startNanos;

  private WatchOutputsRequest watchRequest;
  private String fetchError = "";
  private int fetchTaskCount;
  private int maxFetchTaskCount;
  private long fetchedBytes;
  private boolean isWatching;

  /** Compares by identity, because a range may return during a fetch for its earlier replay. */
  private static final class Subscription {
    final BlockSink run;
    final long epoch;
    final LogPosition start;
    final CompletableFuture<Void> completion = new CompletableFuture<>();

    Subscription(BlockSink run, long epoch, LogPosition start) {
      this.run = run;
      this.epoch = epoch;
      this.start = start;
    }
  }

  LogFetcher(ReplayContext context, long incarnation, SealedLog log) {
    this.context = context;
    this.incarnation = incarnation;
    this.log = log;
    maxFetchTaskCount = context.localThreadCount();
    environment = context.environment();
    planner = new FetchPlanner<>(log, environment::nextRandomLong);
    watchRequest = WatchOutputsRequest.newBuilder().setIncarnation(incarnation).build();
    watchLoop = context.queue().createLoop(this::watchOutputs);
    startNanos = environment.getMonotonicNanos();
  }

  /** Moves the watch to a new coordinator. */
  void restartWatch() {
    synchronized (this) {
      if (!isWatching) {
        return;
      }
    }
    watchLoop.restartLoop();
  }

  private void startWatch() {
    synchronized (this) {
      isWatching = true;
    }
    watchLoop.restartLoop();
  }

  private void startWatchIfIdle() {
    synchronized (this) {
      if (isWatching || subscriptionsByRun.isEmpty()) {
        return;
      }
    }
    environment.reachProbe("replay.tail-read-hedged");
    startWatch();
  }

  /** Fails the running and all later fetches from {@code worker}. */
  void removeWorker(long worker) {
    awaitRemoval(worker).complete(null);
  }

  private synchronized CompletableFuture<Void> awaitRemoval(long worker) {
    return removalsByWorker.computeIfAbsent(worker, key -> new CompletableFuture<>());
  }

  /** Starts to fetch for the runs that were added since the last call. */
  void startFetches() {
    Map<LogPosition, Set<Subscription>> subscriptionsByStart = new TreeMap<>(LogPositions.ORDER);
    synchronized (this) {
      if (newSubscriptions.isEmpty()) {
        return;
      }
      for (Subscription subscription : newSubscriptions) {
        subscriptionsByStart
            .computeIfAbsent(subscription.start, start -> new LinkedHashSet<>())
            .add(subscription);
      }
      newSubscriptions.clear();
      scheduleFetches();
    }
    boolean needsWatch = false;
    for (var entry : subscriptionsByStart.entrySet()) {
      needsWatch |= !tryReadTail(entry.getKey(), entry.getValue());
    }
    if (needsWatch) {
      startWatch();
    } else {
      // A running watch must state the new start positions.
      restartWatch();
      environment.schedule(context.tailReader().getHedgeDelay(), this::startWatchIfIdle);
    }
  }

  /** Returns false if the log's bytes after {@code start} must come from other workers. */
  private boolean tryReadTail(LogPosition start, Set<Subscription> subscriptions) {
    Map<Long, Long> flushedCounters = new TreeMap<>();
    subscriptions.forEach(
        each -> flushedCounters.put(each.epoch, each.run.getFlushedCounter(each.epoch)));
    List<CompletableFuture<TaskOutput>> reads =
        context.tailReader().startReads(incarnation, log, start, flushedCounters);
    for (CompletableFuture<TaskOutput> read : reads) {
      read.whenComplete(
          (output, failure) -> {
            if (failure == null) {
              addPrivateOutput(output, subscriptions);
            } else {
              logger.warn(
                  "Cannot read the tail of the log of incarnation={}: {}",
                  incarnation,
                  failure.toString());
              startWatchIfIdle();
            }
          });
    }
    return !reads.isEmpty();
  }

  private synchronized void addPrivateOutput(TaskOutput output, Set<Subscription> subscriptions) {
    planner.addPrivateOutput(output, subscriptions);
    scheduleFetches();
  }

  /**
   * Returns a future that completes when {@code run} has all blocks of {@code epoch} from {@code
   * start} on.
   */
  synchronized CompletableFuture<Void> addRun(BlockSink run, long epoch, LogPosition start) {
    Subscription subscription = new Subscription(run, epoch, start);
    subscriptionsByRun.put(run, subscription);
    planner.addRange(subscription, start);
    newSubscriptions.add(subscription);
    if (planner.isComplete(subscription)) {
      removeRun(run);
      return CompletableFuture.completedFuture(null);
    }
    return subscription.completion;
  }

  synchronized void removeRun(BlockSink run) {
    Subscription subscription = subscriptionsByRun.remove(run);
    if (subscription != null) {
      planner.removeRange(subscription);
      newSubscriptions.remove(subscription);
    }
  }

  /** Stops the watch and returns true if no range needs anything more. */
  synchronized boolean stopIfUnused() {
    if (subscriptionsByRun.isEmpty()) {
      watchLoop.stopLoop();
    }
    return subscriptionsByRun.isEmpty();
  }

  /** Returns why {@code run} cannot get all its pieces now, or an empty string. */
  synchronized String getError(BlockSink run) {
    if (!subscriptionsByRun.containsKey(run)) {
      return "";
    }
    return watchRequest.getError().isEmpty() ? fetchError : watchRequest.getError();
  }

  private CompletableFuture<?> watchOutputs() {
    WatchOutputsRequest request;
    synchronized (this) {
      WatchOutputsRequest.Builder builder = watchRequest.toBuilder();
      subscriptionsByRun
          .values()
          .forEach(
              subscription -> builder.putStartPositions(subscription.epoch, subscription.start));
      request = builder.build();
    }
    return context
        .queue()
        .startCall(SplitQueueServiceGrpc.getWatchOutputsMethod(), request)
        .thenAccept(this::addOutputs);
  }

  private synchronized void addOutputs(WatchOutputsResponse response) {
    // After a poll with no news the whole list is read again, in case a rejection was lost.
    watchRequest =
        watchRequest.toBuilder()
            .setListId(response.getListId())
            .setNextIndex(response.getOutputsCount() == 0 ? 0 : response.getNextIndex())
            .setError(response.getError())
            .build();
    for (TaskOutput output : response.getOutputsList()) {
      planner.addOutput(output);
      if (context.isOnOtherHost().test(output.getWorker())) {
        maxFetchTaskCount = context.remoteThreadCount();
      }
    }
    scheduleFetches();
  }

  private void scheduleFetches() {
    for (; planner.hasCandidates() && fetchTaskCount < maxFetchTaskCount; fetchTaskCount++) {
      chooseExecutor().execute(this::runNextFetch);
    }
  }

  private synchronized Executor chooseExecutor() {
    return subscriptionsByRun.values().stream()
            .anyMatch(subscription -> subscription.start.equals(LogPositions.START))
        ? context.executor()
        : context.warmExecutor();
  }

  /** Runs one fetch and queues again, so that several logs share the threads. */
  private void runNextFetch() {
    Fetch<Subscription> fetch;
    PieceFetcher fetcher;
    synchronized (this) {
      fetch = planner.startFetch();
      if (fetch == null) {
        fetchTaskCount--;
        return;
      }
      fetcher = idleFetchers.isEmpty() ? context.fetcherFactory().get() : idleFetchers.pop();
    }
    try {
      finishFetch(fetch, runFetch(fetch, fetcher));
    } catch (IOException e) {
      failFetch(fetch, e);
    }
    synchronized (this) {
      idleFetchers.push(fetcher);
    }
    chooseExecutor().execute(this::runNextFetch);
  }

  /** Returns the number of bytes fetched. */
  private long runFetch(Fetch<Subscription> fetch, PieceFetcher fetcher) throws IOException {
    Source source = fetch.source();
    SplitTask.Builder task = SplitTask.newBuilder().setSpan(source.getSpan());
    Map<Long, BlockSink> runsByEpoch = new HashMap<>();
    for (Subscription subscription : fetch.ranges()) {
      long epoch = subscription.epoch;
      runsByEpoch.put(epoch, subscription.run);
      task.putFlushedCounters(epoch, subscription.run.getFlushedCounter(epoch));
    }
    BlockReceiver.BlockConsumer consumer =
        new BlockDispatcher(environment, runsByEpoch, context.memory());
    if (source.isLocalSplit()) {
      environment.reachProbe("replay.local-split");
      return fetcher.splitLocally(task.build(), consumer);
    }
    environment.reachProbe("replay.fetch-started");
    return fetcher.fetchPieces(
        source.output(),
        task.build(),
        awaitRemoval(source.output().getWorker().getIncarnation()),
        consumer);
  }

  private void finishFetch(Fetch<Subscription> fetch, long byteCount) {
    synchronized (this) {
      planner.recordSuccess(fetch);
      fetchError = "";
      fetchedBytes += byteCount;
    }
    finishCompleteRanges(fetch);
  }

  private void failFetch(Fetch<Subscription> fetch, IOException failure) {
    Source source = fetch.source();
    String error =
        String.format(
            "cannot get the pieces of %s from %s: %s",
            describeSpan(source.getSpan()),
            source.isLocalSplit() ? "the log" : "server=" + source.output().getWorker().getName(),
            failure.getMessage());
    environment.reachProbe("replay.fetch-failed");
    List<Long> rejectedIds;
    synchronized (this) {
      rejectedIds = planner.recordFailure(fetch);
      fetchError = error;
      scheduleFetches();
    }
    logger.warn("Rejecting outputCount={}: {}", rejectedIds.size(), error);
    if (!rejectedIds.isEmpty()) {
      RejectOutputsRequest request =
          RejectOutputsRequest.newBuilder()
              .setIncarnation(incarnation)
              .addAllOutputIds(rejectedIds)
              .build();
      context.queue().startCall(SplitQueueServiceGrpc.getRejectOutputsMethod(), request);
    }
    finishCompleteRanges(fetch);
    startWatchIfIdle();
  }

  private void finishCompleteRanges(Fetch<Subscription> fetch) {
    List<Subscription> completeRanges = new ArrayList<>();
    synchronized (this) {
      fetch.ranges().stream().filter(planner::isComplete).forEach(completeRanges::add);
      completeRanges.forEach(subscription -> removeRun(subscription.run));
      if (!completeRanges.isEmpty() && subscriptionsByRun.isEmpty()) {
        logger.info(
            "Fetched pieceBytes={} of the log of incarnation={} in {} ms",
            fetchedBytes,
            incarnation,
            (environment.getMonotonicNanos() - startNanos) / 1_000_000);
      }
    }
    completeRanges.forEach(subscription -> subscription.completion.complete(null));
  }
}
