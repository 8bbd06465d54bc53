package io.froe.logservice.replica;

import static io.froe.logservice.ChunkChecksums.CHUNK_LENGTH;

import io.froe.logservice.ChunkChecksums;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The values that a replica XORs into its stored checksums. Each use of a file has another salt, so
 * no chunk of an earlier use is valid. The highest bit is fixed so that no chunk of zeros is valid.
 */
final class Salts {
  private static final int HIGHEST_BIT =
      ~ChunkChecksums.computeChecksum(new CRC32C(), new byte[CHUNK_LENGTH], 0, 0)
          & Integer.MIN_VALUE;

  private Salts() {}

  static int createSalt(long randomBits) {
    return ((int) randomBits & Integer.MAX_VALUE) | HIGHEST_BIT;
  }

  static int getNextSalt(int salt) {
    return createSalt(salt + 1L);
  }

  /** Adds {@code salt} to the checksums of the chunks, or removes it. */
  static void toggleSalt(byte[] chunks, int length, int salt) {
    ByteBuffer buffer = ByteBuffer.wrap(chunks);
    for (int start = 0; start < length; start += CHUNK_LENGTH) {
      buffer.putInt(start, buffer.getInt(start) ^ salt);
    }
  }
}
