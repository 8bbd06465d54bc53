package io.froe.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.Table;
import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeySchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the fields of a table's row keys. */
final class KeyFieldOptions {
  @Option(
      names = "--key-fields",
      paramLabel = "NAME[:TYPE]",
      split = ",",
      description =
          "The fields of the row key, which queries can use as columns. TYPE is string (the default), bytes, or the 8-byte big-endian int64 or timestamp.")
  private List<String> fields = new ArrayList<>();

  @Option(
      names = "--key-delimiter",
      paramLabel = "BYTES",
      description = "The bytes between two key fields (default: #).")
  private @Nullable ByteString delimiter;

  void applySchema(Table.Builder table) {
    if (fields.isEmpty()) {
      checkArgument(delimiter == null, "--key-delimiter needs --key-fields");
    } else {
      table.setRowKeySchema(
          RowKeySchema.describeDelimitedKey(
              fields, Objects.requireNonNullElse(delimiter, ByteString.copyFromUtf8("#"))));
    }
  }
}
