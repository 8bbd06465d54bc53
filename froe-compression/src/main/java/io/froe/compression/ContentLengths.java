package io.froe.compression;

import com.github.luben.zstd.Zstd;

/**
 * Upper bounds on the content of compressed bytes. A reader checks a stored length against them
 * before it allocates a buffer of that length.
 */
public final class ContentLengths {
  private static final int MAX_LZ4_EXPANSION = 255;

  /** A Zstandard block of 4 bytes can repeat one byte 128 K times. */
  private static final int MAX_ZSTANDARD_EXPANSION = 1 << 15;

  /** Only a frame that was written as a stream lacks its content length. */
  private static final long UNKNOWN_CONTENT_LENGTH = -1;

  private ContentLengths() {}

  /** Returns an output size that suffices for every codec to compress {@code length} bytes. */
  public static int getMaxCompressedLength(int length) {
    return length + length / 128 + 128;
  }

  public static long getLz4Bound(int length) {
    return (long) MAX_LZ4_EXPANSION * length;
  }

  /** Returns a negative number if the frame's header is malformed. */
  public static long getZstandardBound(byte[] frame, int offset, int length) {
    long maxLength = (long) MAX_ZSTANDARD_EXPANSION * length;
    long declaredLength = length <= 0 ? 0 : Zstd.getFrameContentSize(frame, offset, length);
    return declaredLength == UNKNOWN_CONTENT_LENGTH
        ? maxLength
        : Math.min(maxLength, declaredLength);
  }
}
