package io.froe.storage.row;

import com.google.common.io.BaseEncoding;
import io.froe.storage.cell.Entry;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Signals that the selected cells of one row exceed the limit of a read. A retry cannot help. */
public final class RowTooLargeException extends IOException {
  private static final long serialVersionUID = 1;

  RowTooLargeException(byte[] row, long maxRowBytes) {
    super(
        String.format(
            "row rowKeyHex=%s exceeds the readable limit of maxRowBytes=%d; select fewer cells with"
                + " a column, timestamp or cell limit filter",
            BaseEncoding.base16().lowerCase().encode(row), maxRowBytes));
  }

  private RowTooLargeException(String message) {
    super(message);
  }

  /** {@code row} is null before the first row. */
  static RowTooLargeException createForMemory(@Nullable Entry row, long maxReadBytes) {
    return new RowTooLargeException(
        String.format(
            "%s needs over maxReadBytes=%d, the limit at this server.memory; select fewer cells, or"
                + " simplify the filter",
            row == null
                ? "the filter, with the indexes of the range's files,"
                : "row rowKeyHex=" + BaseEncoding.base16().lowerCase().encode(row.copyRow()),
            maxReadBytes));
  }
}
