package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.froe.cli.data.CellWriter;
import io.froe.storage.edit.ApiLimits;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select the columns of the row key, and the joining of their values. */
final class KeyOptions {
  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description =
          "Column of the row key (default: key, or else the first CSV column). Repeat it to join"
              + " several.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--key-separator",
      paramLabel = "TEXT",
      description = "Separator between several key columns (default: #).")
  private String separator = "#";

  boolean hasColumnOption() {
    return !columns.isEmpty();
  }

  List<String> getColumns() {
    return columns.isEmpty() ? List.of("key") : columns;
  }

  String joinNames(List<String> names) {
    return String.join(separator, names);
  }

  /** Returns the row key. Only the last part may contain the separator, so that keys are unique. */
  ByteString joinKey(List<ByteString> parts) {
    ByteString key = ByteString.EMPTY;
    for (int index = 0; index < parts.size(); index++) {
      ByteString part = parts.get(index);
      checkArgument(!part.isEmpty(), "the row key is empty in key column %s", index + 1);
      key = key.concat(part);
      if (index < parts.size() - 1 && !separator.isEmpty()) {
        String text = part.toStringUtf8();
        checkArgument(
            !text.contains(separator),
            "the key part '%s' contains the separator '%s'; name another with --key-separator",
            text,
            separator);
        key = key.concat(ByteString.copyFromUtf8(separator));
      }
    }
    CellWriter.checkSize("row key", key, ApiLimits.MAX_ROW_KEY_BYTES);
    return key;
  }
}
