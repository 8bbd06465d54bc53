package io.froe.storage.memtable;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.RangeEdits;
import io.froe.storage.cell.ReadMode;

/**
 * A sorted, growing set of entries.
 *
 * <p>An add copies the entry and appends its address to a small unsorted buffer; a full buffer
 * moves into the tree as a batch. A server spreads writes over hundreds of memtables, so each is
 * cold in the CPU cache, and a batch shares the misses of the upper tree levels.
 *
 * <p>The caller serializes {@link #add} and the size getters with a lock. Readers take no lock, and
 * a cursor sees exactly the entries that were added before it was opened.
 */
public final class Memtable implements CellSource {
  static final int BUFFER_CAPACITY = 32;

  /** Leaf slots, unused tail slots and branches, on average. */
  private static final int INDEX_BYTES_PER_ENTRY = 12;

  private static final long[] NO_ADDRESSES = {};

  private final Arena arena = new Arena();
  private final EntryTree tree = new EntryTree(arena);

  /** The newest addresses, in the layout of a leaf. Empty only while the memtable is empty. */
  private volatile long[] buffer = Leaves.create(NO_ADDRESSES, 0, 0, 0);

  private volatile RangeEdits rangeEdits = RangeEdits.EMPTY;
  private long entryCount;
  private long rangeEditBytes;

  /** Copies the entry at {@code offset}. No entry that compares equal may have been added. */
  public void add(byte[] source, int offset) {
    if (Entries.getRowLength(source, offset) == 0) {
      RangeEdit edit = new RangeEdit(Entry.of(source, offset));
      rangeEdits = rangeEdits.withEdit(edit);
      rangeEditBytes += edit.getMemoryBytes();
    }
    long address = arena.append(source, offset);
    long[] current = buffer;
    if (!Leaves.tryAppend(current, address)) {
      if (entryCount > 0) {
        tree.insertAll(current, Leaves.FIRST_SLOT, current.length);
      }
      buffer = Leaves.create(new long[] {address}, 0, 1, BUFFER_CAPACITY - 1);
    }
    entryCount++;
  }

  /** Moves {@code view} to the entry that was added last. */
  @CanIgnoreReturnValue
  Entry wrapLastEntry(Entry view) {
    long[] current = buffer;
    return arena.wrapEntry(current[Leaves.getEnd(current) - 1], view);
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Needs no lock. */
  public boolean isEmpty() {
    return Leaves.getEnd(buffer) == Leaves.FIRST_SLOT;
  }

  /** Returns an estimate of the heap in use, which is 0 when empty and never decreases. */
  public long getMemoryBytes() {
    return arena.getAllocatedBytes() + entryCount * INDEX_BYTES_PER_ENTRY + rangeEditBytes;
  }

  @Override
  public CellCursor openCursor(ReadMode readMode) {
    // The buffer is read first: a tree read later holds every address below the buffer's.
    long[] newestAddresses = buffer;
    return new MemtableCursor(arena, newestAddresses, tree.getRoot());
  }

  @Override
  public boolean mayContainRow(byte[] row, ReadMode readMode) {
    if (isEmpty()) {
      return false;
    }
    int fingerprint = Arena.computeFingerprint(row, 0, row.length);
    return Leaves.mayContainRow(buffer, fingerprint) || tree.mayContainRow(row, fingerprint);
  }

  @Override
  public boolean mayContainRows(byte[] startKey, byte[] endKey, ReadMode readMode) {
    return !isEmpty();
  }

  @Override
  public RangeEdits getRangeEdits(ReadMode readMode) {
    return rangeEdits;
  }
}
