package io.froe.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.scan.KeyIntervals;
import io.froe.client.status.FroeException;
import io.froe.protocol.ChangePosition;
import io.froe.protocol.IntervalProgress;
import io.froe.protocol.IntervalProgress.Phase;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeReplication;
import io.froe.protocol.Rejoin;
import io.froe.protocol.Replication;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationPage;
import io.froe.protocol.ReplicationScan;
import io.froe.protocol.ScanPage;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.protocol.replication.ReplicationStates;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.storage.progress.ProgressMap;
import io.froe.storage.range.replication.RecordList;
import io.froe.storage.range.replication.ReplicaWriter;
import io.froe.storage.range.state.RangeUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the rows of one key interval up to date, in steps that run one at a time: it pulls a page
 * of changes, checks unreplicated writes, or copies a page of rows.
 *
 * <p>Each step starts from the range's progress, so one that fails is simply repeated. The keys
 * whose changes it pulls precede those that await a copy.
 */
final class IntervalFollower {
  private static final Logger logger = LoggerFactory.getLogger(IntervalFollower.class);

  private static final Duration SHORT_DELAY = Duration.ofMillis(25);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration BROKEN_DELAY = Duration.ofSeconds(5);
  private static final Duration COPY_PULL_INTERVAL = Duration.ofSeconds(1);

  /** Each copied page has a position of its own, until a pull passes them all. */
  private static final int MAX_COPIED_PAGES_PER_PULL = 16;

  /** Keys that are further ahead of the others are not read again for them. */
  private static final long MAX_POSITION_SPREAD_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final RangeFollower owner;
  private final Environment environment;
  private final PageFetcher fetcher;
  private final ByteString startKey;
  private ByteString endKey;

  /** Has only the replicated time, the awaited rule version and the error. */
  private volatile RangeReplication status = RangeReplication.getDefaultInstance();

  /** That of the last page, with the hints for the primary that the progress does not keep. */
  private ChangePosition lastPosition = ChangePosition.getDefaultInstance();

  private volatile boolean hasEnded;
  private long stepStartNanos;
  private long lastPullNanos;
  private int copiedPageCount;

  /** Whether the keys with progress must catch up before any further row is copied or repaired. */
  private boolean needsPull = true;

  /** Whether a pull has met a gap, which may concern only some of its keys. */
  private boolean pullsOnePosition;

  /** Whether a gap in either stream prevents the repair of single rows. */
  private boolean needsFullCopy;

  /** Whether {@link #needsFullCopy} reflects the gaps of this site's own stream. */
  private boolean hasCheckedOwnStream;

  /** The readers that must save all their writes before the first pull of a repair. */
  private final Queue<UnreplicatedWrites> unsavedWrites = new ArrayDeque<>();

  /** Whether the changes of the primary apply to any of the keys. */
  private boolean hasFollowedKeys;

  /** Keys that await a copy, and are known to have no rows. */
  private @Nullable KeyInterval emptyKeys;

  private @Nullable UnreplicatedWrites unreplicatedWrites;

  IntervalFollower(RangeFollower owner, ByteString startKey, ByteString endKey) {
    this.owner = owner;
    this.startKey = startKey;
    this.endKey = endKey;
    environment = owner.context.environment;
    fetcher = new PageFetcher(owner);
  }

  ByteString getStartKey() {
    return startKey;
  }

  RangeReplication getStatus() {
    return status;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  /** Must be called between two steps. */
  void takeOverKeys(IntervalFollower successor) {
    endKey = successor.endKey;
    status =
        RangeReplication.newBuilder()
            .setReplicatedMicros(
                Math.min(status.getReplicatedMicros(), successor.status.getReplicatedMicros()))
            .build();
  }

  /** Runs one step on the pool, and schedules the next. */
  void runStep() {
    if (!owner.isActive()) {
      return;
    }
    stepStartNanos = environment.getMonotonicNanos();
    TableDescriptor table = owner.range.getSchema().getDescriptor();
    long bytesPerSecond =
        ReplicatedTables.isCopying(table) && !needsPull
            ? table.getReplication().getCopyBytesPerSecond()
            : 0;
    CompletableFuture<Duration> step =
        fetcher
            .reservePage(bytesPerSecond == 0 ? Long.MAX_VALUE : bytesPerSecond / 4)
            .thenCompose(
                unused -> {
                  try {
                    return startStep(owner.range.getSchema().getDescriptor());
                  } catch (IOException | RangeUnavailableException e) {
                    return CompletableFuture.failedFuture(e);
                  }
                });
    step.whenCompleteAsync(
        (delay, failure) -> {
          fetcher.releasePage();
          scheduleStep(failure == null ? delay : handleFailure(Failures.unwrapFailure(failure)));
        },
        owner.context.getExecutor());
  }

  private void scheduleStep(Duration delay) {
    Executor executor = owner.context.getExecutor();
    if (hasEnded) {
      return;
    }
    if (delay.isZero() || delay.isNegative()) {
      executor.execute(this::runStep);
    } else {
      environment.schedule(delay, () -> executor.execute(this::runStep));
    }
  }

  private Duration handleFailure(Throwable failure) {
    if (failure instanceof RangeUnavailableException) {
      return SHORT_DELAY;
    }
    String error = Failures.describeFailure(failure);
    if (failure instanceof RuntimeException && status.getError().isEmpty()) {
      logger.warn("A step of the replication of {} failed", owner.range, failure);
    }
    status = status.toBuilder().setError(error).setIsBroken(false).build();
    return RETRY_DELAY;
  }

  /** Returns a future of the delay before the next step. */
  private CompletableFuture<Duration> startStep(TableDescriptor table)
      throws IOException, RangeUnavailableException {
    Replication replication = table.getReplication();
    if (replication.getProgressId() != owner.progressId || !ReplicatedTables.isReplica(table)) {
      return completedFuture(SHORT_DELAY);
    }
    if (ReplicationStates.hasFamilyConflict(replication)) {
      return completedFuture(
          markBroken(
              "the family IDs of the former primary conflict with those of its successor;"
                  + " `froe replication stop` at its site makes its unchanged rows readable"));
    }
    if (replication.getHasLostEdits()) {
      return completedFuture(markBroken("an operator accepted the loss of edits of this replica"));
    }
    owner.joinEndedSuccessors(this);
    if (repairsRows(table) && !hasCheckedOwnStream) {
      return checkOwnStream(table);
    }
    if (repairsRows(table) && !unsavedWrites.isEmpty()) {
      return saveOwnWrites();
    }
    List<IntervalProgress> intervals =
        new ProgressMap(owner.range.getReplication().getProgress())
            .resolveIntervals(startKey, endKey, owner.progressId, replication.getStartPosition());
    int followedCount = 0;
    for (int index = 0; index < intervals.size(); index++) {
      if (!isFollowed(table, intervals.get(index))) {
        continue;
      }
      if (followedCount < index) {
        splitAt(intervals.get(index).getStartKey());
        return completedFuture(Duration.ZERO);
      }
      followedCount++;
    }
    hasFollowedKeys = followedCount > 0;
    IntervalProgress incomplete =
        ReplicatedTables.isCopying(table) ? findIncompleteKeys(intervals) : null;
    if (owner.context.host.isOverloaded()) {
      return completedFuture(SHORT_DELAY);
    }

    needsPull |=
        copiedPageCount >= MAX_COPIED_PAGES_PER_PULL
            || stepStartNanos - lastPullNanos > COPY_PULL_INTERVAL.toNanos();
    if (incomplete == null || (hasFollowedKeys && needsPull)) {
      return pullChanges(table, intervals.subList(0, followedCount), incomplete != null);
    }
    return incomplete.getPhase() == Phase.UNCHECKED
        ? checkRows(table, incomplete)
        : copyRows(table, incomplete);
  }

  /** Returns whether the changes of the primary apply to the rows of {@code interval}. */
  private boolean isFollowed(TableDescriptor table, IntervalProgress interval) {
    return !ReplicatedTables.isCopying(table)
        || interval.getPhase() == Phase.COMPLETE
        || (interval.getPhase() == Phase.UNCHECKED && repairsRows(table));
  }

  private boolean repairsRows(TableDescriptor table) {
    Rejoin rejoin = table.getReplication().getRejoin();
    return rejoin.hasStartPosition() && !rejoin.getNeedsFullCopy() && !needsFullCopy;
  }

  /** Returns the first keys that are incomplete, up to the next change of the phase. */
  private static @Nullable IntervalProgress findIncompleteKeys(List<IntervalProgress> intervals) {
    IntervalProgress keys = null;
    for (IntervalProgress interval : intervals) {
      if (keys == null) {
        keys = interval.getPhase() == Phase.COMPLETE ? null : interval;
      } else if (interval.getPhase() == keys.getPhase()) {
        keys = keys.toBuilder().setEndKey(interval.getEndKey()).build();
      } else {
        break;
      }
    }
    return keys;
  }

  private CompletableFuture<Duration> pullChanges(
      TableDescriptor table, List<IntervalProgress> followed, boolean hasOtherWork) {
    List<IntervalProgress> intervals = selectLaggingIntervals(followed);
    ChangePosition start =
        Collections.min(
            Lists.transform(intervals, IntervalProgress::getPosition), ProgressMap.POSITION_ORDER);
    ChangePosition.Builder position =
        (ProgressMap.POSITION_ORDER.compare(start, lastPosition) == 0 ? lastPosition : start)
            .toBuilder()
                .setStreamId(table.getReplication().getStartPosition().getStreamId())
                .setEpoch(
                    Collections.min(
                        Lists.transform(intervals, interval -> interval.getPosition().getEpoch())));
    KeyInterval keys =
        createInterval(
            intervals.get(0).getStartKey(), intervals.get(intervals.size() - 1).getEndKey());
    return fetcher
        .fetchPage(
            table,
            List.of(keys),
            ReplicationScan.newBuilder()
                .setKind(ReplicationScan.Kind.CHANGES)
                .setPosition(position))
        .thenCompose(
            page -> {
              Duration delay = findObstacle(page);
              if (delay != null) {
                return completedFuture(delay);
              }
              boolean coversAllKeys = intervals.size() == followed.size();
              return new PageApplier(owner, page)
                  .applyChanges(intervals)
                  .thenApply(unused -> finishPull(table, page, coversAllKeys, hasOtherWork));
            })
        .exceptionallyCompose(failure -> handleGap(table, intervals, failure));
  }

  /**
   * Returns the adjacent intervals from the first to the last that is about as far behind as any.
   */
  private List<IntervalProgress> selectLaggingIntervals(List<IntervalProgress> intervals) {
    long[] micros =
        intervals.stream()
            .mapToLong(interval -> interval.getPosition().getCommitMicros())
            .toArray();
    long minMicros = Longs.min(micros);
    if (pullsOnePosition) {
      return List.of(intervals.get(Longs.indexOf(micros, minMicros)));
    }
    int start = 0;
    int end = micros.length;
    while (micros[start] - minMicros > MAX_POSITION_SPREAD_MICROS) {
      start++;
    }
    while (micros[end - 1] - minMicros > MAX_POSITION_SPREAD_MICROS) {
      end--;
    }
    return intervals.subList(start, end);
  }

  private Duration finishPull(
      TableDescriptor table, ScanPage page, boolean coversAllKeys, boolean hasOtherWork) {
    ReplicationPage header = page.getReplication();
    pullsOnePosition = false;
    lastPosition = header.getPosition();
    if (!coversAllKeys) {
      return header.getIsCaughtUp() ? SHORT_DELAY : Duration.ZERO;
    }
    status =
        RangeReplication.newBuilder()
            .setReplicatedMicros(
                Math.max(status.getReplicatedMicros(), header.getLowWatermarkMicros()))
            .setAwaitedRuleVersion(header.getAwaitedRuleVersion())
            .build();
    if (!header.getIsCaughtUp()) {
      return Duration.ZERO;
    }
    needsPull = header.getAwaitedRuleVersion() != 0;
    lastPullNanos = environment.getMonotonicNanos();
    copiedPageCount = 0;
    // The primary's ranges have merged, so one follower suffices.
    hasEnded =
        !ReplicatedTables.isCopying(table)
            && !startKey.equals(owner.range.getDescriptor().getStartKey())
            && !startKey.equals(header.getRange().getStartKey());
    if (hasOtherWork && !needsPull) {
      return Duration.ZERO;
    }
    if (table.getReplication().getState() == State.PROMOTING) {
      return SHORT_DELAY;
    }
    return owner
        .context
        .settings
        .get(ReplicationSettings.POLL_INTERVAL)
        .multipliedBy(page.getRows().getPartsCount() == 0 && !needsPull ? 2 : 1)
        .minusNanos(lastPullNanos - stepStartNanos);
  }

  private CompletableFuture<Duration> handleGap(
      TableDescriptor table, List<IntervalProgress> intervals, Throwable failure) {
    if (!(Failures.unwrapFailure(failure) instanceof FroeException gap)
        || (gap.getCode() != Code.OUT_OF_RANGE && gap.getCode() != Code.DATA_LOSS)) {
      return CompletableFuture.failedFuture(failure);
    }
    if (intervals.size() > 1) {
      pullsOnePosition = true;
    } else if (ReplicatedTables.isCopying(table)
        && intervals.get(0).getPhase() == Phase.UNCHECKED) {
      needsFullCopy = true;
    } else {
      return completedFuture(markBroken("the primary lacks the next change: " + gap.getMessage()));
    }
    return completedFuture(Duration.ZERO);
  }

  private Duration markBroken(String cause) {
    environment.reachProbe("replication.broken");
    status = status.toBuilder().setError(cause).setIsBroken(true).build();
    return BROKEN_DELAY;
  }

  /**
   * Precedes the first pull of a former primary. If its stream has a gap, only its rows have some
   * of its unreplicated writes, so no change of the new primary may be applied to them.
   */
  private CompletableFuture<Duration> checkOwnStream(TableDescriptor table) {
    return fetchPeerStatus(table, createInterval(startKey, endKey))
        .thenApply(
            page -> {
              Duration delay = findObstacle(page);
              if (delay != null) {
                return delay;
              }
              List<UnreplicatedWrites> parts =
                  UnreplicatedWrites.createReaders(
                      owner, table, createInterval(startKey, endKey), page.getReplication());
              needsFullCopy = parts.stream().anyMatch(UnreplicatedWrites::mayMeetGap);
              hasCheckedOwnStream = !parts.isEmpty();
              unsavedWrites.addAll(parts);
              return hasCheckedOwnStream ? Duration.ZERO : RETRY_DELAY;
            });
  }

  /**
   * Saves one page of {@link #unsavedWrites}. A pull may overwrite any row, and detaching the table
   * ends the rejoin, so an overwritten write that is not saved would be lost. {@link #checkRows}
   * reads the pages again, which bounds the row keys in memory.
   */
  private CompletableFuture<Duration> saveOwnWrites()
      throws IOException, RangeUnavailableException {
    UnreplicatedWrites writes = unsavedWrites.element();
    needsFullCopy |= writes.hasGap();
    if (writes.isExhausted()) {
      unsavedWrites.remove();
      return completedFuture(Duration.ZERO);
    }
    return writes
        .saveNextPage()
        .thenApply(hasAdvanced -> hasAdvanced ? Duration.ZERO : RETRY_DELAY);
  }

  private CompletableFuture<ScanPage> fetchPeerStatus(TableDescriptor table, KeyInterval keys) {
    return fetcher.fetchPage(
        table, List.of(keys), ReplicationScan.newBuilder().setKind(ReplicationScan.Kind.STATUS));
  }

  /** Saves and repairs the unreplicated writes of {@code keys}, and then advances their phase. */
  private CompletableFuture<Duration> checkRows(TableDescriptor table, IntervalProgress keys)
      throws IOException, RangeUnavailableException {
    if (!table.getReplication().getRejoin().hasStartPosition()) {
      emptyKeys =
          table.getReplication().hasRejoin()
              ? null
              : createInterval(keys.getStartKey(), keys.getEndKey());
      return recordPhase(keys.getStartKey(), keys.getEndKey(), Phase.AWAITING_COPY);
    }
    UnreplicatedWrites writes = unreplicatedWrites;
    if (writes == null || !writes.isWithin(keys)) {
      KeyInterval interval = createInterval(keys.getStartKey(), keys.getEndKey());
      return fetchPeerStatus(table, interval)
          .thenApply(
              page -> {
                unreplicatedWrites =
                    Iterables.getFirst(
                        UnreplicatedWrites.createReaders(
                            owner, table, interval, page.getReplication()),
                        null);
                return unreplicatedWrites == null ? RETRY_DELAY : Duration.ZERO;
              });
    }
    needsFullCopy |= writes.hasGap();
    if (repairsRows(table) && !writes.getUnrepairedRows().isEmpty()) {
      return repairRows(table, writes);
    }
    if (!writes.isExhausted()) {
      return writes
          .saveNextPage()
          .thenApply(hasAdvanced -> hasAdvanced ? Duration.ZERO : RETRY_DELAY);
    }
    KeyInterval uncomparedKeys = writes.getUncomparedKeys();
    if (uncomparedKeys != null) {
      return fetchRows(table, List.of(uncomparedKeys), writes::saveMissingCells);
    }
    unreplicatedWrites = null;
    return recordPhase(
        writes.getKeys().getStartKey(),
        writes.getKeys().getEndKey(),
        repairsRows(table) ? Phase.COMPLETE : Phase.AWAITING_COPY);
  }

  private CompletableFuture<Duration> repairRows(TableDescriptor table, UnreplicatedWrites writes) {
    List<ByteString> rowKeys = writes.getUnrepairedRows();
    return fetchRows(
        table,
        Lists.transform(rowKeys, KeyIntervals::createSingleRow),
        page -> {
          List<ByteString> coveredKeys =
              rowKeys.stream()
                  .filter(key -> RowKeys.isBeforeEnd(key, page.getResumeKey()))
                  .toList();
          environment.reachProbe("replication.rows-repaired");
          needsPull = true;
          return new PageApplier(owner, page)
              .applyRepair(coveredKeys)
              .thenRun(() -> writes.markRepaired(coveredKeys.size()));
        });
  }

  private CompletableFuture<Duration> copyRows(TableDescriptor table, IntervalProgress keys) {
    return fetchRows(
        table,
        List.of(createInterval(keys.getStartKey(), keys.getEndKey())),
        page -> {
          ByteString pageEndKey = RowKeys.getLowerEnd(page.getResumeKey(), keys.getEndKey());
          // An interrupted page, or an earlier generation, may have left rows.
          boolean dropsRows =
              emptyKeys == null
                  || !emptyKeys.getStartKey().equals(keys.getStartKey())
                  || RowKeys.exceedsEnd(keys.getEndKey(), emptyKeys.getEndKey());
          // The later rows of a former primary are the last copy if the other site is lost.
          ByteString emptyEndKey =
              ReplicationStates.isRejoining(table.getReplication()) ? pageEndKey : keys.getEndKey();
          emptyKeys = null;
          return new PageApplier(owner, page)
              .applyCopy(keys.toBuilder().setEndKey(emptyEndKey).build(), pageEndKey, dropsRows)
              .thenRun(
                  () -> {
                    emptyKeys =
                        pageEndKey.equals(emptyEndKey)
                            ? null
                            : createInterval(pageEndKey, emptyEndKey);
                    copiedPageCount++;
                    if (!hasFollowedKeys) {
                      status =
                          RangeReplication.newBuilder()
                              .setReplicatedMicros(page.getReplication().getLowWatermarkMicros())
                              .build();
                    }
                  });
        });
  }

  private CompletableFuture<Duration> fetchRows(
      TableDescriptor table,
      List<KeyInterval> intervals,
      Function<ScanPage, CompletableFuture<Void>> applier) {
    long bytesPerSecond = table.getReplication().getCopyBytesPerSecond();
    int chargedBytes = fetcher.getPageBytes();
    if (!owner.pacer.tryStartPage(chargedBytes, bytesPerSecond)) {
      return completedFuture(SHORT_DELAY.multipliedBy(4));
    }
    return fetcher
        .fetchPage(
            table, intervals, ReplicationScan.newBuilder().setKind(ReplicationScan.Kind.ROWS))
        .thenCompose(
            page -> {
              long byteCount = RecordList.measureRecords(page);
              owner.pacer.chargeBytes(byteCount - chargedBytes, bytesPerSecond);
              Duration delay = findObstacle(page);
              if (delay != null) {
                return completedFuture(delay);
              }
              long ruleVersion = page.getReplication().getAwaitedRuleVersion();
              if (ruleVersion != 0) {
                // Only a pull can tell whether the followed keys have reached the change too.
                needsPull = true;
                if (!hasFollowedKeys) {
                  status = RangeReplication.newBuilder().setAwaitedRuleVersion(ruleVersion).build();
                }
                return completedFuture(RETRY_DELAY);
              }
              owner.copiedBytes.addAndGet(byteCount);
              return applier.apply(page).thenApply(unused -> Duration.ZERO);
            });
  }

  private CompletableFuture<Duration> recordPhase(ByteString start, ByteString end, Phase phase)
      throws RangeUnavailableException {
    ReplicaWriter writer = owner.range.getReplication().createWriter(owner.progressId);
    writer.recordProgress(start, end, ChangePosition.getDefaultInstance(), phase);
    return writer.commitEdits().thenApply(unused -> Duration.ZERO);
  }

  /**
   * Returns the delay before another step if {@code page} cannot be applied, and otherwise null.
   */
  private @Nullable Duration findObstacle(ScanPage page) {
    ReplicationPage header = page.getReplication();
    ByteString sourceStartKey = header.getRange().getStartKey();
    ByteString sourceEndKey = header.getRange().getEndKey();
    if (RowKeys.compareKeys(sourceStartKey, startKey) > 0) {
      splitAt(sourceStartKey);
      return Duration.ZERO;
    }
    if (RowKeys.exceedsEnd(endKey, sourceEndKey)) {
      splitAt(sourceEndKey);
      return Duration.ZERO;
    }
    TableDescriptor table = owner.range.getSchema().getDescriptor();
    // These rows may be the last copy, until the table's monitor restarts the rejoin for that loss.
    if (header.getRange().getHasLostEdits()
        && ReplicationStates.isRejoining(table.getReplication())
        && !table.getReplication().getRejoin().getPeerHasLostEdits()) {
      return RETRY_DELAY;
    }
    // The table's monitor copies new families within a second.
    return header.getLastFamilyId() > table.getLastFamilyId() ? RETRY_DELAY : null;
  }

  private void splitAt(ByteString key) {
    environment.reachProbe("replication.follower-split");
    IntervalFollower successor = new IntervalFollower(owner, key, endKey);
    status =
        RangeReplication.newBuilder().setReplicatedMicros(status.getReplicatedMicros()).build();
    successor.status = status;
    successor.lastPosition = lastPosition;
    successor.needsFullCopy = needsFullCopy;
    successor.hasCheckedOwnStream = hasCheckedOwnStream;
    endKey = key;
    owner.addFollower(successor);
  }

  private static KeyInterval createInterval(ByteString start, ByteString end) {
    return KeyInterval.newBuilder().setStartKey(start).setEndKey(end).build();
  }
}
