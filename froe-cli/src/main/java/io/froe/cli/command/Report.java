package io.froe.cli.command;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Named values in order, which {@link OutputOptions} prints as a JSON object or as text. */
public final class Report {
  private static final List<String> SIZE_UNITS = List.of("B", "KB", "MB", "GB", "TB");

  private final Map<String, @Nullable Object> jsonFields = new LinkedHashMap<>();
  private final Map<String, String> textFields = new LinkedHashMap<>();

  /** Adds a string, a number, a boolean or null to both forms. */
  @CanIgnoreReturnValue
  public Report addField(String name, @Nullable Object value) {
    return addJsonField(name, value).addTextField(name, value == null ? "-" : value.toString());
  }

  @CanIgnoreReturnValue
  public Report addJsonField(String name, @Nullable Object value) {
    jsonFields.put(name, value);
    return this;
  }

  @CanIgnoreReturnValue
  public Report addTimeField(String name, long micros) {
    return addField(name, Instant.ofEpochSecond(micros / 1_000_000).toString());
  }

  @CanIgnoreReturnValue
  public Report addTextField(String name, String value) {
    textFields.put(name, value);
    return this;
  }

  /** Adds a list of objects to the JSON form. */
  @CanIgnoreReturnValue
  public Report addJsonList(String name, List<Report> reports) {
    return addJsonField(name, reports.stream().map(Report::getJsonFields).toList());
  }

  /** Adds {@code NAME_bytes} to the JSON form, and a rounded size to the text form. */
  @CanIgnoreReturnValue
  public Report addSizeField(String name, long byteCount) {
    return addJsonField(name + "_bytes", byteCount).addTextField(name, formatSize(byteCount));
  }

  /** Adds {@code NAME_hex} to the JSON form, and escaped text to the text form. */
  @CanIgnoreReturnValue
  public Report addKeyField(String name, ByteString key) {
    return addJsonField(name + "_hex", ByteText.formatHex(key))
        .addTextField(name, '"' + ByteText.formatBytes(key) + '"');
  }

  /** Adds {@code NAME} as a JSON string if {@code bytes} is UTF-8, or else {@code NAME_base64}. */
  @CanIgnoreReturnValue
  public Report addBytesField(String name, ByteString bytes) {
    addTextField(name, '"' + ByteText.formatBytes(bytes) + '"');
    return bytes.isValidUtf8()
        ? addJsonField(name, bytes.toStringUtf8())
        : addJsonField(name + "_base64", Base64.getEncoder().encodeToString(bytes.toByteArray()));
  }

  public static String formatSize(long byteCount) {
    int index = Math.min(SIZE_UNITS.size() - 1, (63 - Long.numberOfLeadingZeros(byteCount)) / 10);
    return index == 0
        ? byteCount + "B"
        : String.format(
            Locale.ROOT, "%.1f%s", byteCount / Math.pow(1024, index), SIZE_UNITS.get(index));
  }

  Map<String, @Nullable Object> getJsonFields() {
    return jsonFields;
  }

  Map<String, String> getTextFields() {
    return textFields;
  }
}
