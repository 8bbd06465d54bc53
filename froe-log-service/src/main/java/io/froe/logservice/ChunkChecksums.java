package io.froe.logservice;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum at the start of each chunk of a log file. */
public final class ChunkChecksums {
  public static final int CHUNK_LENGTH = 512;

  private ChunkChecksums() {}

  /** Covers the chunk's content and its {@code fileOffset}, so a misplaced chunk is detected. */
  public static int computeChecksum(CRC32C crc, byte[] bytes, int start, long fileOffset) {
    crc.reset();
    crc.update(bytes, start + Integer.BYTES, CHUNK_LENGTH - Integer.BYTES);
    return (int) crc.getValue() ^ (int) (fileOffset / CHUNK_LENGTH);
  }

  /** Returns the length of the valid chunks at the start of {@code bytes}, up to {@code length}. */
  public static int findValidLength(byte[] bytes, int length, long fileOffset) {
    CRC32C crc = new CRC32C();
    ByteBuffer chunks = ByteBuffer.wrap(bytes);
    int start = 0;
    while (start + CHUNK_LENGTH <= length
        && chunks.getInt(start) == computeChecksum(crc, bytes, start, fileOffset + start)) {
      start += CHUNK_LENGTH;
    }
    return start;
  }
}
