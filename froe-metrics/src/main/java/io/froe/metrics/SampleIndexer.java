package io.froe.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.status.FroeException;
import io.froe.metrics.PostingLists.Posting;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.metrics.MetricTables;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the postings of all stored samples of one table. Blocks; not thread-safe. */
final class SampleIndexer {
  /** The groups are the shard, the rest of the locator and the labels. */
  private static final Pattern ROW_KEY = Pattern.compile("([0-9a-f])#([^#]*#[^#]*)#[^#]*#([^#]*)");

  private static final Duration SCAN_TIMEOUT = Duration.ofHours(1);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final int BUDGET_PARTS_PER_BATCH = 16;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final Environment environment;
  private final Dispatcher dispatcher;
  private final MemoryPool memory;
  private final MemoryBudget budget;
  private final TableDescriptor table;

  /** The postings of all earlier rows are durable. */
  private String nextKey = SampleKeys.FIRST_KEY;

  SampleIndexer(
      Environment environment, Dispatcher dispatcher, MemoryPool memory, TableDescriptor table) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.memory = memory;
    this.table = table;
    budget = memory.getBudget(MemoryUse.QUERIES);
  }

  /** After a failure, the next call continues with the last row whose postings were written. */
  void indexRemainingRows() throws IOException {
    TableScanner scanner =
        new TableScanner(
            environment,
            dispatcher,
            memory.getBudget(MemoryUse.PREFETCHED_PAGES),
            table,
            environment.getMonotonicNanos() + SCAN_TIMEOUT.toNanos());
    try (PostingWriter writer = new PostingWriter()) {
      scanner.scanCells(
          List.of(SampleKeys.selectRowsFrom(nextKey)),
          TableScanner.selectCells(MetricTables.NUMBER_FAMILY, 0, Days.MAX_TIMESTAMP_MICROS)
              .addFilters(RowFilter.newBuilder().setCellsPerColumnLimitFilter(1)),
          writer);
      writer.writeBatch();
    }
  }

  private final class PostingWriter implements TableScanner.CellConsumer, AutoCloseable {
    private final Map<Long, PostingLists> postingsByDay = new TreeMap<>();
    private CallMemory batchMemory = createBatchMemory();
    private String rowKey = nextKey;

    /** Null if the current row is no row of samples, or has no posting in this batch. */
    private @Nullable BiConsumer<String, String> labelIndexer;

    @Override
    public boolean acceptCell(
        String key, ByteString qualifier, long timestampMicros, ByteString value)
        throws FroeException {
      if (labelIndexer == null || !key.equals(rowKey)) {
        labelIndexer = startRow(key, Days.getDay(timestampMicros));
      }
      if (labelIndexer != null) {
        LabelText.visitColumnLabels(qualifier.toStringUtf8(), labelIndexer);
      }
      if (batchMemory.getUsedBytes()
          >= Math.min(MAX_BATCH_BYTES, budget.getMaxBytes() / BUDGET_PARTS_PER_BATCH)) {
        writeBatch();
      }
      return true;
    }

    private @Nullable BiConsumer<String, String> startRow(String key, long day) {
      Matcher fields = ROW_KEY.matcher(key);
      if (!fields.matches()) {
        return null;
      }
      rowKey = key;
      PostingLists postings =
          postingsByDay.computeIfAbsent(day, unused -> new PostingLists(day, batchMemory));
      Posting posting =
          new Posting(Integer.parseInt(fields.group(1), 16), fields.group(2).getBytes(UTF_8));
      BiConsumer<String, String> indexer =
          (name, value) -> postings.addPosting(name, value, posting);
      LabelText.visitLabels(fields.group(3), indexer);
      return indexer;
    }

    void writeBatch() throws FroeException {
      if (postingsByDay.isEmpty()) {
        return;
      }
      EntryList entries = new EntryList();
      postingsByDay.values().forEach(postings -> postings.encodeEntries(entries));
      AtomicReference<@Nullable Status> firstFailure = new AtomicReference<>();
      try {
        environment.await(
            dispatcher.writeCompactEntries(
                table.getName(),
                table.getId(),
                entries.getEntries(),
                environment.getMonotonicNanos() + WRITE_TIMEOUT.toNanos(),
                /* caller= */ null,
                (entryIndex, status) -> {
                  if (status.getCode() != Code.OK_VALUE) {
                    firstFailure.compareAndSet(null, status);
                  }
                }));
      } catch (IOException e) {
        throw new FroeException(Code.UNAVAILABLE, e.toString());
      }
      Status failure = firstFailure.get();
      if (failure != null) {
        throw new FroeException(Code.UNAVAILABLE, failure.getMessage());
      }
      nextKey = rowKey;
      postingsByDay.clear();
      labelIndexer = null;
      batchMemory.close();
      batchMemory = createBatchMemory();
    }

    @Override
    public void close() {
      batchMemory.close();
    }

    private CallMemory createBatchMemory() {
      return new CallMemory(budget, "raise query.memory-fraction");
    }
  }
}
