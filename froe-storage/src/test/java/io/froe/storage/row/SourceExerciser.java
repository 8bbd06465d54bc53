package io.froe.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.TableDescriptor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs every kind of read and compaction over a small source, which may be corrupt. */
public final class SourceExerciser {
  public static final int AGGREGATE_FAMILY_ID = 2;

  private static final byte[] UNBOUNDED = {};
  private static final TableSchema SCHEMA = createSchema();

  private SourceExerciser() {}

  public static void resolveEntries(CellSource source) throws IOException {
    RowResolver resolver = new RowResolver(List.of(source), SCHEMA, Sequence.afterEdit(1000, 0), 0);
    for (boolean isReversed : List.of(false, true)) {
      ReadBudget budget = createBudget();
      try (RowCursor rows =
          resolver.scanRows(UNBOUNDED, UNBOUNDED, isReversed, ReadHints.ALL, budget)) {
        for (Row row = rows.nextRow(); row != null; row = rows.nextRow()) {
          resolver.readRow(row.key().toByteArray(), ReadHints.ALL.withMaxVersions(1), budget);
        }
      }
    }
    for (ReadHints hints :
        List.of(ReadHints.ALL, ReadHints.ALL.withTimestamps(2, 5).withMaxVersions(2))) {
      RunRows.readRows(resolver.scanRuns(UNBOUNDED, UNBOUNDED, hints, createBudget()), SCHEMA);
      RunRows.readRows(resolver.scanRows(UNBOUNDED, UNBOUNDED, false, hints, createBudget()));
    }
    drainStream(resolver.openContiguousCompaction(1 << 20));
    drainStream(resolver.openFullCompaction(1 << 20));
  }

  /** Returns a budget that turns an endless read into a failure. */
  private static ReadBudget createBudget() {
    AtomicInteger checkCount = new AtomicInteger();
    return new ReadBudget(
        ReadMode.BLOCKING,
        () -> {
          assertThat(checkCount.incrementAndGet()).as("budget checks of one read").isLessThan(100);
          return false;
        });
  }

  private static void drainStream(EntryStream entries) throws IOException {
    try (entries) {
      for (int entryCount = 0; entries.next() != null; entryCount++) {
        if (entryCount > 100_000) {
          throw new AssertionError("the compaction does not end");
        }
      }
    }
  }

  private static TableSchema createSchema() {
    TableDescriptor.Builder table = TableDescriptor.newBuilder();
    table.addFamiliesBuilder().setId(1).setName("f").getGcRuleBuilder().setMaxNumVersions(2);
    table.addFamiliesBuilder().setId(256).setName("g");
    table
        .addFamiliesBuilder()
        .setId(AGGREGATE_FAMILY_ID)
        .setName("sum")
        .getValueTypeBuilder()
        .getAggregateTypeBuilder()
        .getSumBuilder();
    return new TableSchema(table.build());
  }
}
