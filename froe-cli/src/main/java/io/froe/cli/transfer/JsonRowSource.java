package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.cli.transfer.JsonExportWriter.ROW_COUNT_FIELD;
import static io.froe.cli.transfer.JsonExportWriter.VERSION_FIELD;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.gson.JsonElement;
import com.google.gson.JsonIOException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSyntaxException;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.MalformedJsonException;
import com.google.protobuf.ByteString;
import io.froe.cli.command.Report;
import io.froe.cli.transfer.RepeatedTimeResolver.Series;
import io.froe.storage.edit.ApiLimits;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object a line. It has the row key, and then either a field for each column or the
 * array {@code cells} that {@code froe export} writes. A number keeps its spelling; null is no
 * cell.
 */
final class JsonRowSource implements RowSource {
  private static final String BASE64_SUFFIX = "_base64";
  private static final ImmutableSet<String> CELL_FIELDS =
      ImmutableSet.of(
          "family", "qualifier", "qualifier_base64", "timestamp_micros", "value", "value_base64");

  /** Fits the largest cell with each byte escaped in 6 characters. */
  private static final long MAX_CELL_TEXT_BYTES = 6L * ApiLimits.MAX_VALUE_BYTES + (1 << 20);

  /** The size of a line's mutations: twice that of the largest row that a read returns. */
  private static final long MAX_ROW_BYTES = 512 << 20;

  private final TextInput input;
  private final LineReader lines;
  private final RowMapping mapping;
  private final InputOptions.@Nullable AggregateText aggregateText;

  // Totals, so that exports may be concatenated or sorted.
  private long rowCount;
  private long expectedRowCount;
  private long unfinishedExportCount;

  JsonRowSource(
      TextInput input, RowMapping mapping, InputOptions.@Nullable AggregateText aggregateText) {
    this.input = input;
    this.lines = new LineReader(input);
    this.mapping = mapping;
    this.aggregateText = aggregateText;
  }

  @Override
  public MutateRowsRequest.@Nullable Entry readRow() throws IOException {
    do {
      input.limitNextBytes(MAX_CELL_TEXT_BYTES);
      if (!lines.startNextLine()) {
        return null;
      }
    } while (!lines.skipWhitespace());
    rowCount++;
    JsonReader reader = new JsonReader(lines);
    reader.setStrictness(Strictness.STRICT);
    try {
      return parseRow(reader);
    } catch (JsonSyntaxException | MalformedJsonException | EOFException e) {
      boolean isTruncated = e instanceof EOFException || e.getCause() instanceof EOFException;
      throw new IllegalArgumentException(
          "invalid JSON at %s; %s"
              .formatted(
                  reader.getPath(),
                  isTruncated
                      ? "the line ends inside its object"
                      : "expected one complete object on each line (or --format csv)"),
          e);
    } catch (JsonIOException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  @Override
  public long getLineNumber() {
    return lines.getLineNumber();
  }

  @Override
  public Optional<String> findTruncation() {
    if (unfinishedExportCount != 0) {
      return Optional.of(
          "the line with \"%s\" is missing"
              .formatted(unfinishedExportCount > 0 ? ROW_COUNT_FIELD : VERSION_FIELD));
    }
    return rowCount < expectedRowCount
        ? Optional.of("it has " + rowCount + " rows of " + ROW_COUNT_FIELD + "=" + expectedRowCount)
        : Optional.empty();
  }

  @Override
  public void describeLayout(Report summary) {
    summary.addBytesField(
        "key_column", ByteString.copyFromUtf8(mapping.key().joinNames(mapping.key().getColumns())));
  }

  private MutateRowsRequest.Entry parseRow(JsonReader reader) throws IOException {
    checkArgument(reader.peek() == JsonToken.BEGIN_OBJECT, "expected one JSON object on each line");
    Map<String, JsonElement> fields = new LinkedHashMap<>();
    List<Mutation> cellMutations = new ArrayList<>();
    boolean hasCells = false;
    reader.beginObject();
    while (reader.hasNext()) {
      String name = reader.nextName();
      if (name.equals("cells") && reader.peek() == JsonToken.BEGIN_ARRAY) {
        hasCells = true;
        readCells(reader, cellMutations);
      } else {
        readField(reader, name, fields);
      }
    }
    reader.endObject();
    checkArgument(reader.peek() == JsonToken.END_DOCUMENT, "expected one JSON object on each line");
    if (hasCells) {
      removeExportFields(fields);
    }
    return convertFields(fields).addAllMutations(cellMutations).build();
  }

  private MutateRowsRequest.Entry.Builder convertFields(Map<String, JsonElement> fields) {
    List<String> keyNames = mapping.key().getColumns();
    List<String> timestampNames = mapping.timestamps().getColumns();
    ByteString key =
        mapping.key().joinKey(keyNames.stream().map(name -> getBytes(fields, name)).toList());
    long timestamp =
        mapping.parseTimestamp(
            timestampNames.stream().map(name -> getBytes(fields, name).toStringUtf8()).toList(),
            getLineNumber(),
            () -> createSeries(fields));
    keyNames.forEach(name -> removeField(fields, name));
    timestampNames.forEach(name -> removeField(fields, name));
    MutateRowsRequest.Entry.Builder entry = MutateRowsRequest.Entry.newBuilder().setRowKey(key);
    fields.forEach(
        (name, value) -> {
          if (!value.isJsonNull()) {
            ColumnNames.Column column = mapping.columnNames().parseColumn(name);
            entry.addAllMutations(mapping.buildMutations(column, timestamp, formatValue(value)));
          }
        });
    return entry;
  }

  private Series createSeries(Map<String, JsonElement> fields) {
    return new Series(
        mapping.key().getColumns().stream()
            .filter(name -> !mapping.timestamps().getColumns().contains(name))
            .map(name -> getBytes(fields, name))
            .toList(),
        Set.copyOf(Maps.filterValues(fields, value -> !value.isJsonNull()).keySet()));
  }

  private void removeExportFields(Map<String, JsonElement> fields) {
    Long version = removeInteger(fields, VERSION_FIELD);
    if (version != null) {
      unfinishedExportCount++;
      checkArgument(
          version == JsonExportWriter.VERSION,
          "%s=%s is not supported, expected %s",
          VERSION_FIELD,
          version,
          JsonExportWriter.VERSION);
    }
    Long exportRowCount = removeInteger(fields, ROW_COUNT_FIELD);
    if (exportRowCount != null) {
      unfinishedExportCount--;
      expectedRowCount += exportRowCount;
    }
  }

  private void readCells(JsonReader reader, List<Mutation> mutations) throws IOException {
    checkArgument(mutations.isEmpty(), "the field \"cells\" appears twice");
    long rowBytes = 0;
    reader.beginArray();
    while (reader.hasNext()) {
      input.limitNextBytes(MAX_CELL_TEXT_BYTES);
      for (Mutation mutation : readCell(reader)) {
        mutations.add(mutation);
        rowBytes += mutation.getSerializedSize();
      }
      checkArgument(
          rowBytes <= MAX_ROW_BYTES,
          "the cells exceed the limit of %s bytes; repeat the row key on several lines",
          MAX_ROW_BYTES);
    }
    reader.endArray();
  }

  private List<Mutation> readCell(JsonReader reader) throws IOException {
    checkArgument(
        reader.peek() == JsonToken.BEGIN_OBJECT, "an element of \"cells\" is not an object");
    Map<String, JsonElement> fields = new HashMap<>();
    reader.beginObject();
    while (reader.hasNext()) {
      String name = reader.nextName();
      checkArgument(
          CELL_FIELDS.contains(name),
          "a cell has the field \"%s\", expected %s",
          name,
          CELL_FIELDS);
      readField(reader, name, fields);
    }
    reader.endObject();
    Long timestamp = removeInteger(fields, "timestamp_micros");
    checkArgument(
        timestamp != null || mapping.timestamps().getColumns().isEmpty(),
        "a cell has no \"timestamp_micros\", and --timestamp-column does not apply to \"cells\"");
    String family = getBytes(fields, "family").toStringUtf8();
    ByteString value = getBytes(fields, "value");
    boolean isNumber =
        fields.get("value") instanceof JsonPrimitive primitive
            && (primitive.isNumber() || mapping.isDecimalString(family, value, aggregateText));
    return mapping
        .cellWriter()
        .buildMutations(
            family,
            getBytes(fields, "qualifier"),
            timestamp == null
                ? mapping.cellWriter().getDefaultTimestamp()
                : mapping.timestamps().truncateTimestamp(timestamp),
            isNumber ? mapping.cellWriter().parseValue(family, value) : value);
  }

  private static void readField(JsonReader reader, String name, Map<String, JsonElement> fields)
      throws IOException {
    var unused = reader.peek(); // JsonParser would return null at the end of the line.
    checkArgument(
        fields.put(name, JsonParser.parseReader(reader)) == null,
        "the field \"%s\" appears twice",
        name);
  }

  private static @Nullable Long removeInteger(Map<String, JsonElement> fields, String name) {
    JsonElement field = fields.remove(name);
    if (field == null) {
      return null;
    }
    Long value = Longs.tryParse(formatValue(field));
    checkArgument(value != null, "%s=%s is not an integer", name, field);
    return value;
  }

  private static void removeField(Map<String, JsonElement> fields, String name) {
    fields.remove(name);
    fields.remove(name + BASE64_SUFFIX);
  }

  private static ByteString getBytes(Map<String, JsonElement> fields, String name) {
    JsonElement text = fields.get(name);
    JsonElement base64 = fields.get(name + BASE64_SUFFIX);
    checkArgument(text == null || base64 == null, "\"%s\" is given twice, once in base64", name);
    JsonElement value = text == null ? base64 : text;
    checkArgument(
        value != null && value.isJsonPrimitive(),
        "expected a string in the field \"%s\"%s",
        name,
        name.equals("key") ? " (--key-column selects another)" : "");
    return text == null
        ? ByteString.copyFrom(Base64.getDecoder().decode(value.getAsString()))
        : TextInput.encodeText(value.getAsString());
  }

  private static String formatValue(JsonElement value) {
    return value.isJsonPrimitive() ? value.getAsString() : value.toString();
  }
}
