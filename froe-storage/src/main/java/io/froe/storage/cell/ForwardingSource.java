package io.froe.storage.cell;

import java.io.IOException;

/** A view of another source, with no row that the other lacks. */
public interface ForwardingSource extends CellSource {
  CellSource source();

  @Override
  default boolean mayContainRow(byte[] row, ReadMode readMode) throws IOException {
    return source().mayContainRow(row, readMode);
  }

  @Override
  default boolean mayContainRows(byte[] startKey, byte[] endKey, ReadMode readMode)
      throws IOException {
    return source().mayContainRows(startKey, endKey, readMode);
  }

  @Override
  default RangeEdits getRangeEdits(ReadMode readMode) throws IOException {
    return source().getRangeEdits(readMode);
  }
}
