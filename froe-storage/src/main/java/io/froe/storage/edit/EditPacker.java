package io.froe.storage.edit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.storage.cell.EntryEncoder;

/**
 * Stores the first edit of several small puts of each row as one entry, for an {@link
 * UnpackingSource}. Further ones would make a read of any cell unpack its whole row.
 *
 * <p>Not thread-safe.
 */
public final class EditPacker {
  private static final int MIN_SLOT_COUNT = 16;

  /** Bounds the time for which a growth of the table delays the writes. */
  private static final int MAX_ROW_COUNT = 1 << 21;

  private static final int[] NO_HASHES = {};

  /** An open-addressing table, at most half full. A collision only leaves an edit unpacked. */
  private int[] rowHashes = NO_HASHES;

  private int rowCount;

  /**
   * Appends the packed entry of an edit of which no mutation has been read, or returns false and
   * changes nothing.
   */
  @CanIgnoreReturnValue
  public boolean tryPackEdit(EditReader edit, EntryEncoder output) {
    int cellCount = edit.countPackableCells();
    if (cellCount < 2 || !addRow(edit)) {
      return false;
    }
    edit.addPackedEntry(output, cellCount);
    return true;
  }

  /** Notes the row of {@code edit}, and returns false if it may have been noted before. */
  public boolean addRow(EditReader edit) {
    if (isFull()) {
      return false;
    }
    if (2 * rowCount == rowHashes.length) {
      growTable();
    }
    int hash = (int) edit.hashRow() | 1;
    int slot = findSlot(hash);
    if (rowHashes[slot] == hash) {
      return false;
    }
    rowHashes[slot] = hash;
    rowCount++;
    return true;
  }

  /** Returns whether every further row counts as noted before. */
  public boolean isFull() {
    return rowCount == MAX_ROW_COUNT;
  }

  public long getMemoryBytes() {
    return (long) Integer.BYTES * rowHashes.length;
  }

  private void growTable() {
    int[] oldHashes = rowHashes;
    rowHashes = new int[Math.max(MIN_SLOT_COUNT, 2 * oldHashes.length)];
    for (int hash : oldHashes) {
      if (hash != 0) {
        rowHashes[findSlot(hash)] = hash;
      }
    }
  }

  /** The high bits select the slot, so that a growth writes the table in order. */
  private int findSlot(int hash) {
    int mask = rowHashes.length - 1;
    int slot = hash >>> Integer.numberOfLeadingZeros(mask);
    while (rowHashes[slot] != 0 && rowHashes[slot] != hash) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
