package io.froe.storage.sstable;

import io.froe.storage.cell.Bytes;

/** The extent of a stored block, trailer included. */
record BlockHandle(long offset, int length) {
  static final int ENCODED_LENGTH = 12;

  static BlockHandle decode(byte[] buffer, int position) {
    return new BlockHandle(
        Bytes.getLong(buffer, position), Bytes.getInt(buffer, position + Long.BYTES));
  }

  void encode(byte[] buffer, int position) {
    Bytes.putLong(buffer, position, offset);
    Bytes.putInt(buffer, position + Long.BYTES, length);
  }

  long getEnd() {
    return offset + length;
  }
}
