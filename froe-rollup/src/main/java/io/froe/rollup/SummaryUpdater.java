package io.froe.rollup;

import com.google.protobuf.ByteString;
import io.froe.client.routing.TableRoutes;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.Rollup;
import io.froe.protocol.RollupCheckpointOrBuilder;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.rollup.RollupKeys;
import io.froe.protocol.rollup.RollupTables;
import io.froe.runtime.ClusterClock;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Computes summaries of one shard from the stored samples, and writes them. Blocks; not
 * thread-safe.
 *
 * <p>Invariant: it changes the summary of an interval only if no sample of that had expired when
 * the last one was read.
 */
final class SummaryUpdater {
  private static final int AGE_FACTOR = 16;

  private final RollupContext context;
  private final TargetRange range;
  private final RollupCheckpointOrBuilder checkpoint;
  private final LargeComputationQueue.Ticket ticket;
  private final KeyInterval shardKeys;
  private final Rollup rollup;
  private final RollupKeys keys;
  private final Counter summaryCounter;
  private long summaryCount;

  /** {@code checkpoint} is the shard's changing one, whose skipped spans get no summary. */
  SummaryUpdater(
      RollupContext context,
      TargetRange range,
      RollupCheckpointOrBuilder checkpoint,
      LargeComputationQueue.Ticket ticket) {
    this.checkpoint = checkpoint;
    this.ticket = ticket;
    this.context = context;
    this.range = range;
    shardKeys =
        KeyInterval.newBuilder()
            .setStartKey(checkpoint.getStartKey())
            .setEndKey(checkpoint.getEndKey())
            .build();
    rollup = range.getTable().getRollup();
    keys = new RollupKeys(rollup);
    summaryCounter = context.environment().getMeterRegistry().counter(RollupHost.SUMMARY_METRIC);
  }

  /** Returns the number of summaries that were written. */
  long getSummaryCount() {
    return summaryCount;
  }

  /** Updates all of {@code intervals}, which are ascending and divide no prefix. */
  void updateAll(List<KeyInterval> intervals, TimeSpan span) throws IOException {
    while (!intervals.isEmpty()) {
      intervals =
          KeyIntervals.clipRemainders(
              intervals, updateChunk(intervals, span), /* isReversed= */ false);
    }
  }

  /** Updates the first keys of {@code intervals}, and returns the next one, or empty at the end. */
  ByteString updateChunk(List<KeyInterval> intervals, TimeSpan span) throws IOException {
    try {
      return updateChunk(intervals, span, SummaryQuery.Form.VECTORIZED);
    } catch (ChunkReader.InvalidValueException | SummaryQuery.WideSumException e) {
      context.environment().reachProbe("rollup.guarded-query");
      return updateChunk(intervals, span, SummaryQuery.Form.GUARDED);
    }
  }

  private ByteString updateChunk(
      List<KeyInterval> intervals, TimeSpan requestedSpan, SummaryQuery.Form form)
      throws IOException {
    TableDescriptor source = getSource();
    TimeSpan span = requestedSpan.clipStart(findFirstCompleteMicros(source));
    if (span.isEmpty() || intervals.isEmpty()) {
      return ByteString.EMPTY;
    }
    ChunkReader reader = new ChunkReader(context, keys, ticket);
    try (reader) {
      List<Summary> summaries =
          reader.readSummaries(source, new SummaryQuery(rollup, source, form), intervals, span);
      context.environment().reachProbe("rollup.chunk-read");
      storeSummaries(clipAtEnd(intervals, reader), span, summaries);
    } catch (ChunkReader.TooLargeException e) {
      long middleMicros = selectMiddleMicros(span);
      if (middleMicros == span.startMicros()) {
        updateInWindows(clipAtEnd(intervals, reader), span, form);
        return reader.getEndKey();
      }
      context.environment().reachProbe("rollup.span-divided");
      updateAll(clipAtEnd(intervals, reader), new TimeSpan(span.startMicros(), middleMicros));
      updateAll(clipAtEnd(intervals, reader), new TimeSpan(middleMicros, span.endMicros()));
    }
    return reader.getEndKey();
  }

  /**
   * Returns where to divide {@code span}. A backfill starts in 1970, and each halving reads the
   * samples again, so the later part is limited to a multiple of its own age.
   */
  private long selectMiddleMicros(TimeSpan span) {
    long ageMicros = context.clock().getExpiryMicros() - span.endMicros();
    long maxLengthMicros = Math.max(rollup.getIntervalMicros(), AGE_FACTOR * ageMicros);
    return RollupTables.roundDown(
        rollup,
        Math.max((span.startMicros() + span.endMicros()) / 2, span.endMicros() - maxLengthMicros));
  }

  /** Reads all samples of {@code intervals} once for each part of their summaries that fits. */
  private void updateInWindows(List<KeyInterval> intervals, TimeSpan span, SummaryQuery.Form form)
      throws IOException {
    ByteString startKey = shardKeys.getStartKey();
    while (true) {
      context.environment().reachProbe("rollup.groups-divided");
      TableDescriptor source = getSource();
      try (ChunkReader reader = new ChunkReader(context, keys, ticket)) {
        SummaryWindow window =
            reader.readWindow(
                source,
                new SummaryQuery(rollup, source, form),
                intervals,
                span,
                shardKeys.toBuilder().setStartKey(startKey).build());
        ByteString endKey = window.getEndKey();
        storeSummaries(
            ChunkReader.clipIntervals(intervals, startKey, endKey), span, window.listSummaries());
        if (endKey.equals(shardKeys.getEndKey())) {
          return;
        }
        startKey = endKey;
      } catch (ChunkReader.TooLargeException e) {
        throw new IOException(
            e.getMessage()
                + "; create the rollup with fewer columns (--column), or give the servers more memory",
            e);
      }
    }
  }

  /** Returns the source's current schema, or fails if that cannot be summarized now. */
  TableDescriptor getSource() throws IOException {
    // In this order: a suspension ends only after this server has the new schema.
    if (context.isTableSuspended().test(rollup.getSourceTable())) {
      throw new IOException("table=" + rollup.getSourceTable() + " is being changed");
    }
    if (context.clock().isUnconfirmed()) {
      throw new IOException("the cluster has no time");
    }
    TableRoutes routes = context.dispatcher().getRoutingTable().findTable(rollup.getSourceTable());
    if (routes == null || routes.getTable().getId() != rollup.getSourceTableId()) {
      throw new IOException("its source, table=" + rollup.getSourceTable() + ", was deleted");
    }
    Optional<String> problem = RollupTables.findSourceProblem(rollup, routes.getTable());
    if (problem.isPresent()) {
      throw new IOException(problem.get());
    }
    return routes.getTable();
  }

  /** Changes whenever a source that is a rollup may have lost summaries. */
  long getSourceVersion(TableDescriptor source) {
    return RollupTables.isChained(rollup) ? source.getRollup().getCheckpointVersion() : 0;
  }

  private void storeSummaries(List<KeyInterval> intervals, TimeSpan span, List<Summary> summaries)
      throws IOException {
    TableDescriptor source = getSource();
    if (getSourceVersion(source) != checkpoint.getSourceVersion()) {
      throw new IOException("table=" + source.getName() + " may have lost summaries meanwhile");
    }
    TimeSpan completeSpan = span.clipStart(findFirstCompleteMicros(source));
    if (completeSpan.isEmpty()) {
      return;
    }
    for (TimeSpan part : SkippedSpans.subtractSpans(checkpoint, completeSpan)) {
      replaceSummaries(intervals, part, summaries);
    }
  }

  private void replaceSummaries(List<KeyInterval> intervals, TimeSpan span, List<Summary> summaries)
      throws IOException {
    ByteString startKey = shardKeys.getStartKey();
    ByteString endKey = shardKeys.getEndKey();
    List<Summary> ownSummaries =
        summaries.stream()
            .filter(summary -> summary.startMicros() >= span.startMicros())
            .filter(summary -> summary.startMicros() < span.endMicros())
            .filter(summary -> summary.isStoredIn(startKey, endKey))
            .toList();
    new SummaryWriter(context, range)
        .replaceSummaries(
            ChunkReader.clipIntervals(intervals, startKey, endKey), span, ownSummaries);
    summaryCount += ownSummaries.size();
    summaryCounter.increment(ownSummaries.size());
  }

  long findFirstCompleteMicros(TableDescriptor source) {
    ClusterClock clock = context.clock();
    return RollupTables.findFirstCompleteMicros(
        rollup, source, Math.max(clock.getExpiryMicros(), clock.getRetentionMicros()));
  }

  private static List<KeyInterval> clipAtEnd(List<KeyInterval> intervals, ChunkReader reader) {
    return ChunkReader.clipIntervals(intervals, ByteString.EMPTY, reader.getEndKey());
  }
}
