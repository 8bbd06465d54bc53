package io.froe.storage.sample;

import io.froe.storage.cell.ColumnName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The distinct lists of columns in a memtable's samples, which all rows share. Not thread-safe. */
final class ColumnLists {
  private static final int BYTES_PER_LIST = 96;
  private static final int BYTES_PER_NAME = 128;

  private final Map<List<ColumnName>, ColumnName[]> lists = new HashMap<>();
  private final Map<ColumnName, ColumnName> names = new HashMap<>();
  private long memoryBytes;

  /** Returns the columns of {@code sample}, or null if it has one twice. */
  ColumnName @Nullable [] internColumns(Sample sample) {
    ColumnName[] columns = new ColumnName[sample.getCellCount()];
    Arrays.setAll(columns, sample::copyColumn);
    List<ColumnName> list = Arrays.asList(columns);
    ColumnName[] interned = lists.get(list);
    if (interned != null || new HashSet<>(list).size() < columns.length) {
      return interned;
    }
    list.replaceAll(name -> names.computeIfAbsent(name, this::countName));
    lists.put(list, columns);
    memoryBytes += BYTES_PER_LIST + (long) Integer.BYTES * columns.length;
    return columns;
  }

  private ColumnName countName(ColumnName name) {
    memoryBytes += BYTES_PER_NAME + name.getQualifier().size();
    return name;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }
}
