package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.data.CellWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads CSV with a header line. One column holds the row key; an empty field is no cell. */
final class CsvRowSource implements RowSource {
  /** What to do with spaces around a field. */
  enum SpaceHandling {
    KEEP,
    STRIP
  }

  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private final CsvLayout layout;
  private final CellWriter cellWriter;
  private final List<String> header;
  private final int keyIndex;
  private final int minFieldCount;
  private final boolean allowsPaddedKey;
  private final Map<Integer, ColumnNames.Column> columnsByIndex = new HashMap<>();
  private long lineNumber;

  /**
   * Reads the header. Without {@code keyColumn}, the row key is in "key" or else the first column
   * without a family.
   */
  CsvRowSource(
      TextInput input,
      CsvLayout layout,
      ColumnNames columnNames,
      CellWriter cellWriter,
      String keyColumn,
      @Nullable SpaceHandling spaces)
      throws IOException {
    this.layout = layout;
    this.cellWriter = cellWriter;
    BufferedReader reader = new BufferedReader(input);
    for (int index = 0; index < layout.skippedLineCount(); index++) {
      reader.readLine();
    }
    allowsPaddedKey = spaces != null;
    CSVFormat.Builder format = layout.format().builder();
    if (spaces != null) {
      boolean isStripped = spaces == SpaceHandling.STRIP;
      format.setIgnoreSurroundingSpaces(isStripped).setTrim(isStripped);
    }
    parser = format.build().parse(reader);
    records = parser.iterator();
    header = records.next().stream().map(name -> CsvText.parseField(name.strip())).toList();
    minFieldCount =
        IntStream.range(0, header.size())
            .map(index -> header.get(index).isEmpty() ? 0 : index + 1)
            .max()
            .orElse(0);
    try {
      keyIndex = findKeyIndex(header, keyColumn);
      for (int index = 0; index < header.size(); index++) {
        if (index != keyIndex && !header.get(index).isEmpty()) {
          ColumnNames.Column column = columnNames.parseColumn(header.get(index));
          checkArgument(
              !columnsByIndex.containsValue(column),
              "column '%s' appears twice",
              header.get(index));
          columnsByIndex.put(index, column);
        }
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the header at line " + (layout.skippedLineCount() + 1) + ": " + e.getMessage(), e);
    }
  }

  @Override
  public MutateRowsRequest.@Nullable Entry readRow() throws IOException {
    try {
      while (true) {
        lineNumber = layout.skippedLineCount() + parser.getCurrentLineNumber() + 1;
        if (!records.hasNext()) {
          return null;
        }
        CSVRecord record = records.next();
        if (!Iterables.all(Arrays.asList(record.values()), String::isBlank)) {
          return parseRecord(record);
        }
      }
    } catch (UncheckedIOException e) {
      throw new IOException(ExitCodes.describeFailure(e), e);
    }
  }

  @Override
  public String getKeyColumn() {
    return header.get(keyIndex);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  private MutateRowsRequest.Entry parseRecord(CSVRecord record) {
    checkArgument(
        record.size() >= minFieldCount,
        "the line has %s fields, but the header has %s",
        record.size(),
        header.size());
    checkArgument(!repeatsHeader(record), "the line repeats the header");
    String key = record.get(keyIndex);
    checkArgument(
        !key.isEmpty(),
        "the row key is empty in column '%s' (--key-column selects another)",
        getKeyColumn());
    checkArgument(
        allowsPaddedKey || !(key.startsWith(" ") || key.endsWith(" ")),
        "the row key '%s' starts or ends with a space; pass --spaces strip or --spaces keep",
        key);
    MutateRowsRequest.Entry.Builder entry = MutateRowsRequest.Entry.newBuilder();
    for (int index = 0; index < record.size(); index++) {
      ByteString value = TextInput.encodeText(CsvText.parseField(record.get(index)));
      if (index == keyIndex) {
        entry.setRowKey(value);
      } else if (!value.isEmpty()) {
        ColumnNames.Column column = columnsByIndex.get(index);
        checkArgument(
            column != null,
            "field %s has no name in the header at line %s (--skip-lines skips a title)",
            index + 1,
            layout.skippedLineCount() + 1);
        entry.addAllMutations(
            cellWriter.buildMutations(
                column.family(), column.qualifier(), cellWriter.getDefaultTimestamp(), value));
      }
    }
    return entry.build();
  }

  private boolean repeatsHeader(CSVRecord record) {
    return record.get(keyIndex).strip().equals(getKeyColumn())
        && record.stream().map(String::strip).toList().equals(header);
  }

  private static int findKeyIndex(List<String> header, String keyColumn) {
    String expected = keyColumn.isEmpty() ? "key" : keyColumn;
    IntStream named =
        IntStream.range(0, header.size())
            .filter(index -> header.get(index).equalsIgnoreCase(expected));
    IntStream unqualified =
        IntStream.range(0, keyColumn.isEmpty() ? header.size() : 0)
            .filter(index -> header.get(index).matches("[^:]+"));
    return IntStream.concat(named, unqualified)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "no column '"
                        + expected
                        + "' among "
                        + header
                        + "; name it with --key-column"));
  }
}
