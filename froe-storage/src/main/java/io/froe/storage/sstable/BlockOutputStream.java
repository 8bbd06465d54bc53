package io.froe.storage.sstable;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.froe.compression.Zstandard;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/** Writes the block of one large entry in {@link BlockFormat}, without a buffer of its size. */
final class BlockOutputStream extends OutputStream {
  /** The native codec holds off the collector during each call. */
  private static final int STEP_BYTES = 256 << 10;

  private final WritableFile file;
  private final CRC32C crc = new CRC32C();
  private int storedLength;

  private BlockOutputStream(WritableFile file) {
    this.file = file;
  }

  /** Returns the stored length. LZ4's block format cannot be streamed, so Zstandard replaces it. */
  static int writeBlock(WritableFile file, long fileOffset, Codec codec, Entry entry)
      throws IOException {
    BlockOutputStream block = new BlockOutputStream(file);
    try (OutputStream payload =
        codec == Codec.NONE
            ? block
            : new ZstdOutputStreamNoFinalizer(block, Zstandard.FAST_LEVEL)) {
      for (int start = 0; start < entry.getLength(); start += STEP_BYTES) {
        payload.write(
            entry.getBuffer(),
            entry.getOffset() + start,
            Math.min(STEP_BYTES, entry.getLength() - start));
      }
    }
    block.write((codec == Codec.NONE ? codec : Codec.ZSTD).getCode());
    block.writeInt(entry.getLength());
    block.writeInt(BlockFormat.finishChecksum(block.crc, fileOffset));
    return block.storedLength;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    crc.update(bytes, offset, length);
    file.write(bytes, offset, length);
    storedLength += length;
  }

  private void writeInt(int value) throws IOException {
    byte[] bytes = new byte[Integer.BYTES];
    Bytes.putInt(bytes, 0, value);
    write(bytes);
  }
}
