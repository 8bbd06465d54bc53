package io.froe.compression;

import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** LZ4 blocks. Thread-safe; failures are {@link net.jpountz.lz4.LZ4Exception}s. */
public final class Lz4 {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4() {}

  /** Writes one block from {@code outputOffset} on, and returns its length. */
  public static int compressBytes(
      byte[] input, int offset, int length, byte[] output, int outputOffset) {
    return COMPRESSOR.compress(
        input, offset, length, output, outputOffset, output.length - outputOffset);
  }

  /** Writes to the start of {@code output}, and returns the number of bytes. */
  public static int decompressBytes(
      byte[] input, int offset, int length, byte[] output, int maxOutputLength) {
    return DECOMPRESSOR.decompress(input, offset, length, output, 0, maxOutputLength);
  }
}
