package io.froe.storage.row;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * All entries except those that a retained tombstone of their whole column, family or row masks.
 *
 * <p>Such an entry cannot affect any read, whatever the other files hold: the tombstone also masks
 * every version that the entry could have pushed out. Overwritten, collected and partly deleted
 * versions stay, since they may have pushed out versions in other files. Not thread-safe.
 */
final class PartialCompactionStream implements EntryStream {
  private final CellCursor cursor;
  private final RangeEditIndex rangeEdits;
  private final Sequence readPoint;
  private final Entry previous = new Entry();
  private boolean hasStarted;
  private boolean hasPrevious;
  private Sequence rowMask = Sequence.MIN;
  private Sequence familyMask = Sequence.MIN;
  private Sequence columnMask = Sequence.MIN;

  PartialCompactionStream(CellCursor cursor, RangeEditIndex rangeEdits, Sequence readPoint) {
    this.cursor = cursor;
    this.rangeEdits = rangeEdits;
    this.readPoint = readPoint;
  }

  @Override
  public @Nullable Entry next() throws IOException {
    Entry entry = hasStarted ? cursor.next() : cursor.seek(SeekKeys.beforeAll());
    hasStarted = true;
    while (entry != null && !entry.isRangeEdit() && !retainEntry(entry)) {
      entry = cursor.next();
    }
    return entry;
  }

  /** Returns whether {@code entry} is unmasked, and applies it if it is a tombstone. */
  private boolean retainEntry(Entry entry) {
    if (!hasPrevious || !entry.hasSameRow(previous)) {
      rangeEdits.moveToRow(entry);
      rowMask = rangeEdits.getDropSequence();
      familyMask = rowMask;
      columnMask = rowMask;
    } else if (entry.getFamilyId() != previous.getFamilyId()) {
      familyMask = rowMask;
      columnMask = rowMask;
    } else if (!entry.hasSameColumn(previous)) {
      columnMask = familyMask;
    }
    hasPrevious = true;
    previous.wrap(entry.getBuffer(), entry.getOffset());
    if (!entry.isAfter(columnMask)) {
      return false;
    }
    if (!entry.getType().isCell() && !entry.isAfter(readPoint)) {
      switch (entry.getType()) {
        case DELETE_ROW -> rowMask = familyMask = columnMask = entry.getSequence();
        case DELETE_FAMILY -> familyMask = columnMask = entry.getSequence();
        case DELETE_COLUMN -> columnMask = entry.getSequence();
        default -> {}
      }
    }
    return true;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
