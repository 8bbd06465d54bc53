package io.froe.rollup;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.change.ChangeQuery;
import io.froe.client.change.ReaderPositions;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.ReaderPosition;
import io.froe.protocol.Rollup;
import io.froe.protocol.RollupCheckpoint;
import io.froe.protocol.RollupCheckpointOrBuilder;
import io.froe.protocol.RollupPass;
import io.froe.protocol.RollupSpan;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.protocol.rollup.RollupTables;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the summaries of one key interval of a range up to date, in rounds.
 *
 * <p>Invariant: {@code checkpoint} is true between any two steps, or has an outdated version. A
 * mark for an interval that is not closed is dropped, because the pass that closes it starts later.
 * One round runs at a time.
 */
final class RollupShard {
  private static final Logger logger = LoggerFactory.getLogger(RollupShard.class);

  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  /** Late samples of one interval that arrive within this time cause one computation. */
  private static final Duration BATCH_INTERVAL = Duration.ofSeconds(3);

  /** After the grace of an interval, its marks have this long to arrive before it is closed. */
  private static final long MARK_DELAY_MICROS = TimeUnit.SECONDS.toMicros(2);

  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  /** Keeps the checkpoint of a stopped shard from expiring, since coarser rollups need it. */
  private static final Duration MAX_SAVE_INTERVAL = Duration.ofDays(1);

  /** A closed time that is further ahead of the clock dates from a jump of the clocks. */
  private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** The failures of a position that no retry overcomes. */
  private static final ImmutableSet<Code> LOST_POSITION_CODES =
      ImmutableSet.of(
          Code.OUT_OF_RANGE, Code.DATA_LOSS, Code.FAILED_PRECONDITION, Code.INVALID_ARGUMENT);

  private final RollupContext context;
  private final Environment environment;
  private final TargetRange range;
  private final Divider divider;
  private final Rollup rollup;
  private final KeyInterval sourceKeys;
  private final LargeComputationQueue.Ticket ticket;
  private final SummaryUpdater updater;
  private final RollupCheckpoint.Builder checkpoint;
  private final Queue<ChangedSpans.Task> batchTasks = new ArrayDeque<>();
  private @Nullable MarkReader reader;
  private MarkReader.@Nullable Batch batch;
  private long nextBatchNanos;
  private RollupCheckpoint savedCheckpoint = RollupCheckpoint.getDefaultInstance();
  private long saveNanos;
  private long nextWarningNanos;
  private volatile ShardState state;

  /** Whether a pass has needed more than the time of one chunk. */
  private boolean needsDivision;

  interface Divider {
    /** Starts a shard for each of {@code parts} in the place of {@code shard}, or returns false. */
    boolean tryDivideShard(RollupShard shard, List<RollupCheckpoint> parts);
  }

  RollupShard(RollupContext context, TargetRange range, RollupCheckpoint start, Divider divider) {
    this.divider = divider;
    this.context = context;
    this.range = range;
    environment = context.environment();
    rollup = range.getTable().getRollup();
    RollupKeys keys = new RollupKeys(rollup);
    sourceKeys =
        createInterval(keys.alignStart(start.getStartKey()), keys.alignEnd(start.getEndKey()));
    checkpoint = start.toBuilder();
    ticket = context.largeComputations().createTicket();
    updater = new SummaryUpdater(context, range, checkpoint, ticket);
    nextBatchNanos = environment.getMonotonicNanos();
    nextWarningNanos = nextBatchNanos;
    state = ShardState.createInitial(context.clock().getMicros());
    publishState();
  }

  /** Thread-safe. */
  ShardState getState() {
    return state;
  }

  /** Runs a round, and schedules the next one until the range's assignment ends. Blocks. */
  void runRound() {
    if (!range.isServing()) {
      ticket.leaveQueue();
      closeReader();
      return;
    }
    boolean hasMoreWork = false;
    try {
      if (!ticket.isWaiting()) {
        hasMoreWork = advanceCheckpoint();
        checkpoint.clearError();
        ticket.leaveQueue();
      }
    } catch (LargeComputationQueue.QueuedException e) {
      environment.reachProbe("rollup.computation-queued");
      checkpoint.clearError();
    } catch (IOException | RuntimeException e) {
      // Users can write the checkpoints, and no stored row may make a server exit (I12).
      ticket.leaveQueue();
      recordFailure(e);
    }
    saveCheckpoint();
    publishState();
    if (needsDivision) {
      needsDivision = false;
      if (tryDivideShard()) {
        environment.reachProbe("rollup.shard-divided");
        ticket.leaveQueue();
        closeReader();
        return;
      }
    }
    environment.schedule(
        hasMoreWork ? Duration.ZERO : getRoundDelay(),
        () -> context.workerExecutor().execute(this::runRound));
  }

  /** Returns whether work remains that need not wait. */
  private boolean advanceCheckpoint() throws IOException {
    long version = range.getTable().getRollup().getCheckpointVersion();
    if (version != checkpoint.getVersion()) {
      reopenIntervals(0);
      checkpoint.setVersion(version);
    }
    TableDescriptor source = updater.getSource();
    long sourceVersion = updater.getSourceVersion(source);
    if (sourceVersion != checkpoint.getSourceVersion()) {
      reopenIntervals(0);
      checkpoint.setSourceVersion(sourceVersion);
    }
    if (isAheadOfClock(checkpoint)) {
      revertClockJump(source);
    }
    long dueMicros = checkpoint.hasClosing() ? checkpoint.getClosedMicros() : findDueMicros(source);
    if (dueMicros == 0) {
      return false; // The source's backfill comes first.
    }
    MarkReader marks = reader == null ? openReader(dueMicros) : reader;
    boolean startsClosing = dueMicros > checkpoint.getClosedMicros();
    // The marks of the intervals that are about to be closed need no computation of their own.
    boolean isBatchDue = marks.isPaused() || environment.getMonotonicNanos() - nextBatchNanos >= 0;
    if (batch == null && (startsClosing || isBatchDue)) {
      takeBatch(marks);
    }
    if (startsClosing) {
      checkpoint
          .getClosingBuilder()
          .setStartMicros(checkpoint.getClosedMicros())
          .setFirstMissingMicros(checkpoint.getClosedMicros())
          .setEndMicros(dueMicros);
      checkpoint.setClosedMicros(dueMicros);
    }

    long endNanos = environment.getMonotonicNanos() + ROUND_INTERVAL.toNanos();
    if (checkpoint.hasClosing() && !advancePass(checkpoint.getClosingBuilder())) {
      checkpoint.clearClosing();
    }
    advanceBatch(marks, endNanos);
    if (batch == null) {
      checkReader(marks);
    }
    if (!checkpoint.hasClosing()
        && checkpoint.hasBackfill()
        && !advancePass(checkpoint.getBackfillBuilder())) {
      environment.reachProbe("rollup.backfill-finished");
      checkpoint.clearBackfill();
    }
    return batch != null || checkpoint.hasClosing() || checkpoint.hasBackfill();
  }

  /**
   * Returns the end of the intervals that should be closed by now, or the closed time if that is
   * later. A source that is a rollup must have computed or skipped each part of them. Those with a
   * skipped part become skipped here.
   */
  private long findDueMicros(TableDescriptor source) throws IOException {
    long closedMicros = checkpoint.getClosedMicros();
    long dueMicros = RollupTables.roundDown(rollup, getSettledMicros());
    if (dueMicros <= closedMicros || !RollupTables.isChained(rollup)) {
      return Math.max(dueMicros, closedMicros);
    }
    // A group can have summaries in any shard of the source.
    List<RollupCheckpoint> sourceCheckpoints =
        context.readCheckpoints(source, KeyInterval.getDefaultInstance());
    for (RollupCheckpoint sourceCheckpoint : sourceCheckpoints) {
      long missingMicros =
          isAheadOfClock(sourceCheckpoint)
              ? 0
              : Checkpoints.getFirstMissingMicros(sourceCheckpoint);
      dueMicros = Math.min(dueMicros, RollupTables.roundDown(rollup, missingMicros));
    }
    for (RollupCheckpoint sourceCheckpoint : sourceCheckpoints) {
      for (RollupSpan span : sourceCheckpoint.getSkippedSpansList()) {
        SkippedSpans.addSpan(
            checkpoint,
            new TimeSpan(
                Math.max(closedMicros, RollupTables.roundDown(rollup, span.getStartMicros())),
                Math.min(dueMicros, RollupTables.roundUp(rollup, span.getEndMicros()))));
      }
    }
    return Math.max(dueMicros, closedMicros);
  }

  private boolean isAheadOfClock(RollupCheckpointOrBuilder progress) {
    return progress.getClosedMicros() > context.clock().getExpiryMicros() + MAX_CLOCK_OFFSET_MICROS;
  }

  /** Computes the intervals again that wrong clocks have closed, or have made look expired. */
  private void revertClockJump(TableDescriptor source) {
    environment.reachProbe("rollup.clock-jump-reverted");
    long firstCompleteMicros = updater.findFirstCompleteMicros(source);
    reopenIntervals(
        checkpoint.getSkippedSpansList().stream()
            .filter(span -> span.getEndMicros() > firstCompleteMicros)
            .mapToLong(RollupSpan::getStartMicros)
            .reduce(RollupTables.roundDown(rollup, getSettledMicros()), Math::min));
  }

  /**
   * Discards the position, and what the checkpoint says of the intervals from {@code startMicros}.
   */
  private void reopenIntervals(long startMicros) {
    closeReader();
    long closedMicros = Math.min(startMicros, Checkpoints.getFirstMissingMicros(checkpoint));
    List<RollupSpan> spans = List.copyOf(checkpoint.getSkippedSpansList());
    checkpoint
        .setClosedMicros(closedMicros)
        .clearPosition()
        .clearWatermarkMicros()
        .clearClosing()
        .clearBackfill()
        .clearSkippedSpans();
    for (RollupSpan span : spans) {
      SkippedSpans.addSpan(
          checkpoint,
          new TimeSpan(span.getStartMicros(), Math.min(closedMicros, span.getEndMicros())));
    }
  }

  /** Returns the time before which punctual samples and their marks have arrived. */
  private long getSettledMicros() {
    return context.clock().getExpiryMicros()
        - RollupTables.getGraceMicros(rollup)
        - MARK_DELAY_MICROS;
  }

  /** Lets a round start just when an interval becomes due. */
  private Duration getRoundDelay() {
    long intervalMicros = rollup.getIntervalMicros();
    long dueInMicros = intervalMicros - Math.floorMod(getSettledMicros(), intervalMicros);
    return Comparators.min(ROUND_INTERVAL, Duration.of(dueInMicros, ChronoUnit.MICROS));
  }

  /** Returns whether shards for the parts of the keys have taken over. */
  private boolean tryDivideShard() {
    TableRoutes source = context.dispatcher().getRoutingTable().findTable(rollup.getSourceTable());
    if (source == null) {
      return false;
    }
    RollupKeys keys = new RollupKeys(rollup);
    List<ByteString> innerKeys =
        source.getRoutes().stream()
            .map(route -> keys.alignStart(route.getStartKey()))
            .filter(key -> RowKeys.compareKeys(key, checkpoint.getStartKey()) > 0)
            .filter(key -> RowKeys.isBeforeEnd(key, checkpoint.getEndKey()))
            .toList();
    if (innerKeys.isEmpty()) {
      return false;
    }
    ByteString middleKey = innerKeys.get(innerKeys.size() / 2);
    RollupCheckpoint.Builder second = checkpoint.clone().setStartKey(middleKey);
    if (second.hasBackfill()) {
      second.getBackfillBuilder().clearSummaryCount(); // The status adds those of all shards.
    }
    return divider.tryDivideShard(
        this, List.of(checkpoint.clone().setEndKey(middleKey).build(), second.build()));
  }

  private MarkReader openReader(long dueMicros) throws IOException {
    ChangeQuery query =
        ChangeQuery.create(rollup.getSourceTable())
            .withRowRange(sourceKeys.getStartKey(), sourceKeys.getEndKey());
    if (checkpoint.hasPosition()) {
      ReaderPosition position =
          ReaderPositions.clipPosition(
              checkpoint.getPosition(), sourceKeys.getStartKey(), sourceKeys.getEndKey());
      try {
        reader =
            MarkReader.openReader(
                context, rollup, query.withStartPosition(ReaderPositions.formatToken(position)));
      } catch (FroeException e) {
        discardPositionIfLost(e);
        throw e;
      }
      return reader;
    }
    // The backfill starts after the position is taken, so it sees each earlier change.
    reader = MarkReader.openReader(context, rollup, query.withStartAtCurrentTime());
    RollupPass.Builder backfill =
        RollupPass.newBuilder()
            .setFirstMissingMicros(Checkpoints.getFirstMissingMicros(checkpoint))
            .setEndMicros(dueMicros);
    checkpoint.setClosedMicros(dueMicros).clearClosing().setBackfill(backfill);
    return reader;
  }

  private void takeBatch(MarkReader marks) {
    batch = marks.takeBatch();
    batchTasks.addAll(batch.spans().createTasks(checkpoint.getClosedMicros()));
    nextBatchNanos = environment.getMonotonicNanos() + BATCH_INTERVAL.toNanos();
  }

  private void advanceBatch(MarkReader marks, long endNanos) throws IOException {
    while (!batchTasks.isEmpty()) {
      ChangedSpans.Task task = batchTasks.element();
      environment.reachProbe("rollup.late-task");
      updater.updateAll(task.intervals(), task.span());
      batchTasks.remove();
      if (!batchTasks.isEmpty() && environment.getMonotonicNanos() - endNanos >= 0) {
        return;
      }
    }
    if (batch != null) {
      checkpoint
          .setPosition(batch.position())
          .setWatermarkMicros(Math.max(checkpoint.getWatermarkMicros(), batch.watermarkMicros()));
      marks.releaseBatch(batch);
      batch = null;
    }
  }

  /** Computes one chunk, and returns whether keys remain. */
  private boolean advancePass(RollupPass.Builder pass) throws IOException {
    long previousCount = updater.getSummaryCount();
    long startNanos = environment.getMonotonicNanos();
    ByteString nextKey =
        updater.updateChunk(
            ChunkReader.clipIntervals(List.of(sourceKeys), pass.getNextKey(), ByteString.EMPTY),
            new TimeSpan(pass.getStartMicros(), pass.getEndMicros()));
    long firstCompleteMicros = updater.findFirstCompleteMicros(updater.getSource());
    SkippedSpans.addSpan(
        checkpoint,
        new TimeSpan(
            pass.getFirstMissingMicros(), Math.min(firstCompleteMicros, pass.getEndMicros())));
    pass.setNextKey(nextKey)
        .setSummaryCount(pass.getSummaryCount() + updater.getSummaryCount() - previousCount);
    needsDivision |=
        !nextKey.isEmpty()
            && environment.getMonotonicNanos() - startNanos >= ChunkReader.MAX_CHUNK_TIME.toNanos();
    return !nextKey.isEmpty();
  }

  private void checkReader(MarkReader marks) throws IOException {
    Throwable failure = marks.getFailure();
    if (failure == null) {
      return;
    }
    if (failure instanceof FroeException exception) {
      discardPositionIfLost(exception);
    }
    closeReader();
    throw new IOException("cannot read the source's changes: " + failure.getMessage(), failure);
  }

  private void discardPositionIfLost(FroeException failure) {
    if (LOST_POSITION_CODES.contains(failure.getCode())) {
      environment.reachProbe("rollup.position-lost");
      checkpoint.clearPosition();
    }
  }

  private void recordFailure(Exception failure) {
    String error = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - nextWarningNanos >= 0 && range.isServing()) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
      logger
          .atWarn()
          .setCause(failure instanceof IOException ? null : failure)
          .log(
              "A round of rollup={} failed, and is repeated: {}",
              range.getTable().getName(),
              error);
    }
    checkpoint.setError(error);
  }

  private void saveCheckpoint() {
    RollupCheckpoint next = checkpoint.build();
    long nowNanos = environment.getMonotonicNanos();
    if (next.equals(savedCheckpoint) && nowNanos - saveNanos < MAX_SAVE_INTERVAL.toNanos()) {
      return;
    }
    try {
      // A later owner may still be about to write a summary that it computed before the position.
      range.confirmOwnership();
      context.createProgressTableIfAbsent(range.getTable());
      environment.reachProbe("rollup.before-checkpoint");
      environment.await(
          context
              .dispatcher()
              .writeRow(
                  Checkpoints.createWrite(range.getTable(), next),
                  context.createDeadline(),
                  /* caller= */ null,
                  /* isCoalesced= */ false));
      savedCheckpoint = next;
      saveNanos = nowNanos;
    } catch (IOException | RuntimeException e) {
      recordFailure(e);
    }
  }

  private void publishState() {
    ShardState previous = state;
    state =
        previous.recordRound(
            checkpoint.hasPosition()
                ? Checkpoints.getCurrentMicros(rollup, checkpoint.build())
                : previous.currentMicros(),
            checkpoint.hasBackfill(),
            checkpoint.getError(),
            context.clock().getMicros());
  }

  private void closeReader() {
    if (reader != null) {
      if (batch != null) {
        reader.releaseBatch(batch);
      }
      reader.close();
    }
    reader = null;
    batch = null;
    batchTasks.clear();
  }

  private static KeyInterval createInterval(ByteString startKey, ByteString endKey) {
    return KeyInterval.newBuilder().setStartKey(startKey).setEndKey(endKey).build();
  }
}
