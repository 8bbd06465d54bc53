package io.froe.storage.row;

import com.google.bigtable.admin.v2.GcRule;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.protocol.FamilyDescriptor;
import io.froe.storage.cell.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reference semantics: nested maps, edits applied in order, garbage collected at once. */
public final class ReferenceTable {
  static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

  private record Column(ByteString row, int familyId, ByteString qualifier) {}

  private final Map<Integer, FamilyDescriptor> families = new TreeMap<>();
  private final Map<Column, NavigableMap<Long, ByteString>> columns =
      new TreeMap<>(
          Comparator.comparing(Column::row, KEY_ORDER)
              .thenComparingInt(Column::familyId)
              .thenComparing(Column::qualifier, KEY_ORDER));

  public void setFamilies(List<FamilyDescriptor> descriptors) {
    families.clear();
    descriptors.forEach(family -> families.put(family.getId(), family));
    columns.keySet().removeIf(column -> !families.containsKey(column.familyId()));
  }

  public void applyEntry(Entry entry) {
    Column target = new Column(entry.getRow(), entry.getFamilyId(), entry.getQualifier());
    NavigableMap<Long, ByteString> versions =
        columns.computeIfAbsent(target, unused -> new TreeMap<>());
    switch (entry.getType()) {
      case DROP_ROW_RANGE ->
          columns
              .keySet()
              .removeIf(column -> isWithin(column.row(), entry.getQualifier(), entry.getValue()));
      case GC_RULE_CHANGE -> {}
      case DELETE_ROW -> columns.keySet().removeIf(column -> column.row().equals(target.row()));
      case DELETE_FAMILY ->
          columns
              .keySet()
              .removeIf(
                  column ->
                      column.row().equals(target.row()) && column.familyId() == target.familyId());
      case DELETE_COLUMN -> versions.clear();
      case DELETE_TIME_RANGE ->
          versions
              .keySet()
              .removeIf(
                  time -> time >= entry.getDeletedStartMicros() && time < entry.getTimestamp());
      case PUT -> versions.put(entry.getTimestamp(), entry.getValue());
      case AGGREGATE_INPUT ->
          versions.merge(
              entry.getTimestamp(),
              entry.getValue(),
              (first, second) -> combineValues(families.get(target.familyId()), first, second));
    }
    columns.values().removeIf(Map::isEmpty);
  }

  private static ByteString combineValues(
      FamilyDescriptor family, ByteString first, ByteString second) {
    long left = Longs.fromByteArray(first.toByteArray());
    long right = Longs.fromByteArray(second.toByteArray());
    return ByteString.copyFrom(
        Longs.toByteArray(
            switch (family.getValueType().getAggregateType().getAggregatorCase()) {
              case MIN -> Math.min(left, right);
              case MAX -> Math.max(left, right);
              default -> left + right;
            }));
  }

  public void collectGarbage(long nowMicros) {
    columns.forEach(
        (column, versions) -> {
          GcRule rule = families.get(column.familyId()).getGcRule();
          Iterator<Long> timestamps = versions.descendingKeySet().iterator();
          for (int rank = 0; timestamps.hasNext(); rank++) {
            if (isGarbage(rule, rank, nowMicros - timestamps.next())) {
              timestamps.remove();
            }
          }
        });
  }

  private static boolean isGarbage(GcRule rule, int rank, long ageMicros) {
    return switch (rule.getRuleCase()) {
      case MAX_NUM_VERSIONS -> rank >= rule.getMaxNumVersions();
      case MAX_AGE ->
          ageMicros
              > rule.getMaxAge().getSeconds() * 1_000_000 + rule.getMaxAge().getNanos() / 1000;
      case UNION ->
          rule.getUnion().getRulesList().stream()
              .anyMatch(part -> isGarbage(part, rank, ageMicros));
      case INTERSECTION ->
          rule.getIntersection().getRulesList().stream()
              .allMatch(part -> isGarbage(part, rank, ageMicros));
      case RULE_NOT_SET -> false;
    };
  }

  public List<Row> scanRows(ByteString startKey, ByteString endKey, ReadHints hints) {
    Map<ByteString, List<Cell>> cellsByRow = new TreeMap<>(KEY_ORDER);
    columns.forEach(
        (column, versions) -> {
          if (isWithin(column.row(), startKey, endKey) && isSelected(column, hints)) {
            String family = families.get(column.familyId()).getName();
            versions.descendingMap().entrySet().stream()
                .filter(
                    version ->
                        version.getKey() >= hints.startMicros()
                            && version.getKey() < hints.endMicros())
                .limit(hints.maxVersions())
                .map(
                    version ->
                        new Cell(family, column.qualifier(), version.getKey(), version.getValue()))
                .forEach(
                    cell ->
                        cellsByRow
                            .computeIfAbsent(column.row(), unused -> new ArrayList<>())
                            .add(cell));
          }
        });
    return cellsByRow.entrySet().stream()
        .map(row -> new Row(row.getKey(), row.getValue().stream().limit(hints.maxCells()).toList()))
        .toList();
  }

  private static boolean isSelected(Column column, ReadHints hints) {
    return (hints.familyIds() == null || hints.familyIds().contains(column.familyId()))
        && KEY_ORDER.compare(column.qualifier(), hints.startQualifier()) >= 0
        && (hints.endQualifier() == null
            || KEY_ORDER.compare(column.qualifier(), hints.endQualifier()) < 0)
        && matchesColumnFilter(column, hints);
  }

  private static boolean matchesColumnFilter(Column column, ReadHints hints) {
    try {
      return hints.columnFilter() == null
          || hints.columnFilter().containsColumn(column.familyId(), column.qualifier());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isWithin(ByteString row, ByteString startKey, ByteString endKey) {
    return KEY_ORDER.compare(row, startKey) >= 0
        && (endKey.isEmpty() || KEY_ORDER.compare(row, endKey) < 0);
  }
}
