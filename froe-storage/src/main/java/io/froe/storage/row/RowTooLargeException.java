package io.froe.storage.row;

import com.google.common.io.BaseEncoding;
import java.io.IOException;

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
}
