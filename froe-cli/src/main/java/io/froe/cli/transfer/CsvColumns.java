package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Column;
import com.google.bigtable.v2.Family;
import com.google.bigtable.v2.Row;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The columns of a CSV export: one scan collects them, and a second formats rows with them. */
final class CsvColumns {
  private static final int MAX_COLUMN_COUNT = 16_000;

  private final SortedMap<String, ColumnNames.Column> columnsByName = new TreeMap<>();
  private final Map<ColumnNames.Column, Integer> fieldIndexes = new HashMap<>();

  void addColumns(Row row) {
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        ColumnNames.Column key = new ColumnNames.Column(family.getName(), column.getQualifier());
        if (fieldIndexes.putIfAbsent(key, 0) == null) {
          ByteString name = ByteString.copyFromUtf8(key.family() + ":").concat(key.qualifier());
          columnsByName.put(CsvText.formatField(name, row.getKey()), key);
        }
      }
    }
    checkArgument(
        fieldIndexes.size() <= MAX_COLUMN_COUNT,
        "the rows have more than %s columns; use --column or --format jsonl",
        MAX_COLUMN_COUNT);
  }

  /** Gives each column its field, in name order after the row key, and returns the header. */
  List<String> finishHeader() {
    List<String> header = new ArrayList<>(List.of("key"));
    columnsByName.forEach(
        (name, column) -> {
          fieldIndexes.put(column, header.size());
          header.add(name);
        });
    return header;
  }

  /** Returns whether {@link #finishHeader} can have returned {@code names}. */
  static boolean isExportHeader(List<String> names) {
    List<String> columns = names.subList(1, names.size());
    return names.get(0).equals("key")
        && Comparators.isInStrictOrder(columns, Comparator.naturalOrder())
        && columns.stream()
            .allMatch(
                name -> ColumnNames.FAMILY_PREFIX.matcher(CsvText.parseField(name)).lookingAt());
  }

  /** Returns the row key and the newest value of each column. */
  String[] formatRow(Row row) throws IOException {
    String[] fields = new String[1 + fieldIndexes.size()];
    Arrays.fill(fields, "");
    fields[0] = CsvText.formatField(row.getKey(), row.getKey());
    for (Family family : row.getFamiliesList()) {
      for (Column column : family.getColumnsList()) {
        Integer index =
            fieldIndexes.get(new ColumnNames.Column(family.getName(), column.getQualifier()));
        if (index == null) {
          throw new IOException("a column was added during the export; use --format jsonl");
        }
        fields[index] = CsvText.formatField(column.getCells(0).getValue(), row.getKey());
      }
    }
    return fields;
  }
}
