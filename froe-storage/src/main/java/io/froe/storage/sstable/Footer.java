package io.froe.storage.sstable;

import io.froe.storage.cell.Bytes;

/** The content of a file's last block, which is uncompressed and has a fixed length. */
record Footer(BlockHandle metadata, BlockHandle summary, BlockHandle rootIndex, int formatVersion) {
  /** "FroeSST" and a line feed, as the file shows them. */
  private static final long MAGIC = 0x0A545353656F7246L;

  private static final int VERSION_OFFSET = 3 * BlockHandle.ENCODED_LENGTH;
  private static final int MAGIC_OFFSET = VERSION_OFFSET + Integer.BYTES;
  private static final int CONTENT_LENGTH = MAGIC_OFFSET + Long.BYTES;

  static final int STORED_LENGTH = CONTENT_LENGTH + BlockFormat.TRAILER_LENGTH;

  byte[] encode() {
    byte[] content = new byte[CONTENT_LENGTH];
    metadata.encode(content, 0);
    summary.encode(content, BlockHandle.ENCODED_LENGTH);
    rootIndex.encode(content, 2 * BlockHandle.ENCODED_LENGTH);
    Bytes.putInt(content, VERSION_OFFSET, formatVersion);
    Bytes.putLong(content, MAGIC_OFFSET, MAGIC);
    return content;
  }

  static Footer decode(byte[] content) throws CorruptBlockException {
    if (content.length != CONTENT_LENGTH || Bytes.getLong(content, MAGIC_OFFSET) != MAGIC) {
      throw new CorruptBlockException("the footer lacks the SSTable magic number");
    }
    int version = Bytes.getInt(content, VERSION_OFFSET);
    if (version < 1 || version > SsTableWriter.FORMAT_VERSION) {
      throw new CorruptBlockException(
          "formatVersion="
              + version
              + ", but this build reads only versions 1 to "
              + SsTableWriter.FORMAT_VERSION);
    }
    return new Footer(
        BlockHandle.decode(content, 0),
        BlockHandle.decode(content, BlockHandle.ENCODED_LENGTH),
        BlockHandle.decode(content, 2 * BlockHandle.ENCODED_LENGTH),
        version);
  }
}
