package io.froe.server.rollup;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.client.dispatch.Dispatcher;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeState;
import io.froe.protocol.TableDescriptor;
import io.froe.rollup.LargeComputationQueue;
import io.froe.rollup.RollupContext;
import io.froe.rollup.RollupHost;
import io.froe.rollup.TargetRange;
import io.froe.runtime.Environment;
import io.froe.server.hosting.RangeHost;
import io.froe.server.hosting.RangeHosting;
import io.froe.sql.api.QueryCompiler;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.MultiRangeWriter;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.RangeContext;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A range of a rollup's table on this server. */
public record HostedTargetRange(RangeHost host, Range range) implements TargetRange {
  /** Starts the rollups of the ranges that {@code hosting} gets. */
  public static RollupHost startRollups(
      RangeHosting hosting,
      Dispatcher dispatcher,
      BiFunction<CreateTableRequest, Duration, CompletableFuture<?>> tableCreator) {
    RangeContext ranges = hosting.getRangeContext();
    Environment environment = ranges.getEnvironment();
    return RollupHost.start(
        new RollupContext(
            environment,
            dispatcher,
            ranges.getMemoryPool(),
            ranges.getClock(),
            new QueryCompiler(),
            name -> ranges.getSuspendedTableNames().contains(name),
            tableCreator,
            environment.createExecutor("rollup", Math.max(4, environment.getProcessorCount() / 4)),
            environment.createExecutor("rollup-stream", 1),
            new LargeComputationQueue()),
        tableId ->
            hosting.listRanges(tableId).stream()
                .<TargetRange>map(range -> new HostedTargetRange(hosting, range))
                .toList());
  }

  @Override
  public TableDescriptor getTable() {
    return range.getSchema().getDescriptor();
  }

  @Override
  public KeyInterval getKeys() {
    return KeyInterval.newBuilder()
        .setStartKey(range.getDescriptor().getStartKey())
        .setEndKey(range.getDescriptor().getEndKey())
        .build();
  }

  @Override
  public boolean isServing() {
    return range.getState() == RangeState.SERVING && !getTable().getIsDeleted();
  }

  @Override
  public void writeRows(List<MutateRowsRequest.Entry> entries) throws IOException {
    RangeContext context = host.getRangeContext();
    if (host.isOverloaded()) {
      context.getEnvironment().await(host.awaitCapacity());
    }
    MultiRangeWriter writer = new MultiRangeWriter(context);
    try {
      for (MutateRowsRequest.Entry entry : entries) {
        WriteOutcome outcome =
            writer.add(range, entry.getRowKey(), entry.getMutationsList(), /* token= */ null);
        if (outcome != WriteOutcome.ACCEPTED) {
          throw new IOException(range + " refused a summary with outcome=" + outcome);
        }
      }
    } catch (InvalidRequestException e) {
      throw new IOException(range + " refused a summary: " + e.getMessage(), e);
    } finally {
      context.getEnvironment().await(writer.commit());
    }
  }

  @Override
  public void confirmOwnership() throws IOException {
    RangeContext context = host.getRangeContext();
    if (!context.getLog().hasReadLease()) {
      context.getEnvironment().await(context.getLog().awaitReadLease());
    }
    if (!isServing()) {
      throw new IOException(range + " has left this server");
    }
  }
}
