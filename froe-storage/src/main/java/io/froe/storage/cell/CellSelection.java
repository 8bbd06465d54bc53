package io.froe.storage.cell;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The entries that can affect the result of a read. A source may omit any other.
 *
 * @param minMicros the lowest timestamp of a needed cell
 * @param maxMicros the highest timestamp of a needed cell
 * @param columnFilter null for all columns
 */
public record CellSelection(long minMicros, long maxMicros, @Nullable ColumnFilter columnFilter) {
  public static final CellSelection ALL = new CellSelection(Long.MIN_VALUE, Long.MAX_VALUE, null);

  /** Returns whether a cell in {@code [oldestMicros, newestMicros]} can be needed. */
  public boolean overlapsTime(long oldestMicros, long newestMicros) {
    return newestMicros >= minMicros && oldestMicros <= maxMicros;
  }

  /** Returns whether an entry of this type and column can be needed. */
  public boolean containsColumn(EntryType type, int familyId, ByteString qualifier)
      throws IOException {
    return columnFilter == null
        || type.getCode() < EntryType.DELETE_COLUMN.getCode()
        || columnFilter.containsColumn(familyId, qualifier);
  }
}
