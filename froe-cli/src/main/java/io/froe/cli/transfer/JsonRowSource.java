package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.ByteString;
import io.froe.cli.data.CellWriter;
import java.io.IOException;
import java.io.LineNumberReader;
import java.io.StringReader;
import java.util.Base64;
import java.util.List;
import java.util.Map;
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

  private final LineNumberReader lines;
  private final ColumnNames columnNames;
  private final CellWriter cellWriter;
  private final String keyField;

  JsonRowSource(TextInput input, ColumnNames columnNames, CellWriter cellWriter, String keyField) {
    this.lines = new LineNumberReader(input);
    this.columnNames = columnNames;
    this.cellWriter = cellWriter;
    this.keyField = keyField.isEmpty() ? "key" : keyField;
  }

  @Override
  public MutateRowsRequest.@Nullable Entry readRow() throws IOException {
    String line = lines.readLine();
    while (line != null && line.isBlank()) {
      line = lines.readLine();
    }
    if (line == null) {
      return null;
    }
    JsonObject row = parseObject(line);
    MutateRowsRequest.Entry.Builder entry =
        MutateRowsRequest.Entry.newBuilder().setRowKey(readBytes(row, keyField));
    for (Map.Entry<String, JsonElement> field : row.entrySet()) {
      String name = field.getKey();
      JsonElement value = field.getValue();
      if (name.equals("cells") && value.isJsonArray()) {
        value.getAsJsonArray().forEach(cell -> entry.addAllMutations(parseCell(cell)));
      } else if (!name.equals(keyField)
          && !name.equals(keyField + BASE64_SUFFIX)
          && !value.isJsonNull()) {
        ColumnNames.Column column = columnNames.parseColumn(name);
        entry.addAllMutations(
            cellWriter.buildMutations(
                column.family(),
                column.qualifier(),
                cellWriter.getDefaultTimestamp(),
                TextInput.encodeText(formatValue(value))));
      }
    }
    return entry.build();
  }

  @Override
  public String getKeyColumn() {
    return keyField;
  }

  @Override
  public long getLineNumber() {
    return lines.getLineNumber();
  }

  private List<Mutation> parseCell(JsonElement element) {
    checkArgument(element.isJsonObject(), "an element of \"cells\" is not an object");
    JsonObject cell = element.getAsJsonObject();
    for (String name : cell.keySet()) {
      checkArgument(
          CELL_FIELDS.contains(name),
          "a cell has the field \"%s\", expected %s",
          name,
          CELL_FIELDS);
    }
    JsonElement timestampField = cell.get("timestamp_micros");
    Long timestamp =
        timestampField == null
            ? Long.valueOf(cellWriter.getDefaultTimestamp())
            : Longs.tryParse(formatValue(timestampField));
    checkArgument(timestamp != null, "timestamp_micros=%s is not an integer", timestampField);
    return cellWriter.buildMutations(
        readBytes(cell, "family").toStringUtf8(),
        readBytes(cell, "qualifier"),
        timestamp,
        readBytes(cell, "value"));
  }

  private static ByteString readBytes(JsonObject object, String name) {
    JsonElement text = object.get(name);
    JsonElement base64 = object.get(name + BASE64_SUFFIX);
    checkArgument(text == null || base64 == null, "\"%s\" is given twice, once in base64", name);
    JsonElement value = text == null ? base64 : text;
    checkArgument(
        value != null && value.isJsonPrimitive(), "expected a string in the field \"%s\"", name);
    return text == null
        ? ByteString.copyFrom(Base64.getDecoder().decode(value.getAsString()))
        : TextInput.encodeText(value.getAsString());
  }

  private static String formatValue(JsonElement value) {
    return value.isJsonPrimitive() ? value.getAsString() : value.toString();
  }

  private static JsonObject parseObject(String line) {
    JsonReader reader = new JsonReader(new StringReader(line));
    reader.setStrictness(Strictness.STRICT);
    try {
      JsonElement element = JsonParser.parseReader(reader);
      checkArgument(
          element.isJsonObject() && reader.peek() == JsonToken.END_DOCUMENT,
          "expected one JSON object on each line");
      return element.getAsJsonObject();
    } catch (JsonParseException | IOException e) {
      throw new IllegalArgumentException(
          "invalid JSON at " + reader.getPath() + "; expected one object on each line", e);
    }
  }
}
