package io.froe.sql.plan;

import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeys;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a row that later operators use, and the keys if they use only some entries of a
 * map.
 */
public final class ColumnUsage {
  private final BitSet wholeColumns = new BitSet();
  private final Map<Integer, Set<ByteString>> mapKeysByColumn = new HashMap<>();

  public boolean usesColumn(int columnIndex) {
    return wholeColumns.get(columnIndex) || mapKeysByColumn.containsKey(columnIndex);
  }

  /** Returns the used keys of a map in order, or null if the whole column is used. */
  public @Nullable Set<ByteString> findMapKeys(int columnIndex) {
    return wholeColumns.get(columnIndex)
        ? null
        : mapKeysByColumn.getOrDefault(columnIndex, Set.of());
  }

  void addColumn(int columnIndex) {
    wholeColumns.set(columnIndex);
  }

  void addExpression(Expression expression) {
    ColumnPath path = ColumnPath.matchExpression(expression);
    if (path == null) {
      expression.getChildren().forEach(this::addExpression);
    } else {
      addMapKeys(path.columnIndex(), path.mapKey() == null ? null : Set.of(path.mapKey()));
    }
  }

  /** Adds a result of {@link #findMapKeys}. */
  void addMapKeys(int columnIndex, @Nullable Set<ByteString> mapKeys) {
    if (mapKeys == null) {
      addColumn(columnIndex);
    } else if (!mapKeys.isEmpty()) {
      mapKeysByColumn
          .computeIfAbsent(columnIndex, unused -> new TreeSet<>(RowKeys::compareKeys))
          .addAll(mapKeys);
    }
  }
}
