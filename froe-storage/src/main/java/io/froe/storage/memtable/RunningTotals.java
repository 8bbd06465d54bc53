package io.froe.storage.memtable;

import io.froe.storage.cell.AggregateInputs;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import io.froe.storage.row.Aggregator;
import io.froe.storage.row.Family;
import io.froe.storage.row.TableSchema;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds a range's mutations to a memtable, and stores each aggregate input as the total of its cell
 * (see {@link AggregateInputs}). A read at any read point then needs one entry of the cell.
 *
 * <p>The memtable must receive, through this class and in order, all mutations of an interval of
 * sequences. Not thread-safe.
 */
public final class RunningTotals {
  /** A view and a tree node. */
  private static final int BYTES_PER_CELL = 80;

  private final Memtable memtable;
  private final Entry entry = new Entry();

  /** The newest input of each aggregate cell, unless a delete or a range edit has followed it. */
  private final NavigableSet<Entry> newestInputs = new TreeSet<>(RunningTotals::compareCells);

  private int maxCellCount;

  public RunningTotals(Memtable memtable) {
    this.memtable = memtable;
  }

  /** Copies the entry at {@code offset} into the memtable. */
  public void addEntry(byte[] buffer, int offset, TableSchema schema) {
    EntryType type = Entries.getType(buffer, offset);
    if (type == EntryType.PUT) {
      // A store to the long-lived view would cost a cache miss and a collector barrier.
      memtable.add(buffer, offset);
      return;
    }
    entry.wrap(buffer, offset);
    if (type == EntryType.AGGREGATE_INPUT) {
      addInput(schema.findFamily(entry.getFamilyId()));
    } else {
      endTotals();
      memtable.add(buffer, offset);
    }
    // The caller's buffer can be large, and must not stay reachable.
    memtable.wrapLastEntry(entry);
  }

  /** Returns an estimate of the heap in use besides the memtable's, which never decreases. */
  public long getMemoryBytes() {
    return (long) maxCellCount * BYTES_PER_CELL;
  }

  private void addInput(@Nullable Family family) {
    Entry previous = newestInputs.ceiling(entry);
    if (previous == null || compareCells(previous, entry) != 0) {
      memtable.add(entry.getBuffer(), entry.getOffset());
      newestInputs.add(memtable.wrapLastEntry(new Entry()));
      maxCellCount = Math.max(maxCellCount, newestInputs.size());
      return;
    }
    Entry stored = entry;
    Aggregator aggregator = family == null ? null : family.aggregator();
    // A GC rule change can take effect at the start of an epoch, without an entry.
    if (aggregator != null && previous.getEpoch() == entry.getEpoch()) {
      long total =
          aggregator.combine(
              AggregateInputs.getOperand(previous), AggregateInputs.getOperand(entry));
      stored =
          AggregateInputs.createTotal(entry, total, AggregateInputs.getFirstSequence(previous));
    }
    memtable.add(stored.getBuffer(), stored.getOffset());
    memtable.wrapLastEntry(previous);
  }

  /** Ends the totals of the cells to which the current tombstone or range edit may apply. */
  private void endTotals() {
    if (entry.isRangeEdit()) {
      newestInputs.clear();
      return;
    }
    Iterator<Entry> inputs = newestInputs.tailSet(entry, true).iterator();
    while (inputs.hasNext() && isInScope(inputs.next(), entry)) {
      inputs.remove();
    }
  }

  private static boolean isInScope(Entry cell, Entry tombstone) {
    return switch (tombstone.getType()) {
      case DELETE_ROW -> cell.hasSameRow(tombstone);
      case DELETE_FAMILY ->
          cell.hasSameRow(tombstone) && cell.getFamilyId() == tombstone.getFamilyId();
      default -> cell.hasSameColumn(tombstone);
    };
  }

  /** Ignores sequences, and puts a tombstone directly before the cells in its scope. */
  private static int compareCells(Entry left, Entry right) {
    int order =
        Entries.compareRows(
            left.getBuffer(), left.getOffset(), right.getBuffer(), right.getOffset());
    if (order == 0) {
      order = Integer.compare(left.getFamilyId(), right.getFamilyId());
    }
    if (order == 0) {
      order =
          Bytes.compare(
              left.getBuffer(),
              left.getQualifierOffset(),
              left.getQualifierLength(),
              right.getBuffer(),
              right.getQualifierOffset(),
              right.getQualifierLength());
    }
    if (order == 0) {
      order = Boolean.compare(left.getType().isCell(), right.getType().isCell());
    }
    return order != 0 ? order : Long.compare(left.getTimestamp(), right.getTimestamp());
  }
}
