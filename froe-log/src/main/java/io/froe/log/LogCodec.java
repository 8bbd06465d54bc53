package io.froe.log;

import com.github.luben.zstd.ZstdException;
import io.froe.compression.ContentLengths;
import io.froe.compression.Lz4;
import io.froe.compression.Zstandard;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import org.jspecify.annotations.Nullable;

/** The compression of a batch's payload. */
public enum LogCodec {
  NONE(0),
  LZ4(1),
  ZSTD(2);

  /** Holds the output for a batch of the default size. */
  private static final int SCRATCH_LENGTH = 132 << 10;

  /** A buffer carries nothing from one call to the next. */
  private static final ThreadLocal<byte[]> SCRATCH_BUFFERS =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_LENGTH]);

  private final byte storedId;

  LogCodec(int storedId) {
    this.storedId = (byte) storedId;
  }

  public byte getStoredId() {
    return storedId;
  }

  public static @Nullable LogCodec findByStoredId(byte storedId) {
    return Arrays.stream(values())
        .filter(codec -> codec.storedId == storedId)
        .findFirst()
        .orElse(null);
  }

  public byte[] compressBytes(byte[] source) {
    if (this == NONE) {
      return source;
    }
    int maxLength = ContentLengths.getMaxCompressedLength(source.length);
    byte[] output = maxLength <= SCRATCH_LENGTH ? SCRATCH_BUFFERS.get() : new byte[maxLength];
    return Arrays.copyOf(
        output,
        this == LZ4
            ? Lz4.compressBytes(source, 0, source.length, output, 0)
            : Zstandard.compressBytes(Zstandard.FAST_LEVEL, source, 0, source.length, output, 0));
  }

  /** Returns an upper bound on the result of {@link #decompressBytes}. */
  public long getContentBound(byte[] source, int sourceLength) {
    return switch (this) {
      case NONE -> sourceLength;
      case LZ4 -> ContentLengths.getLz4Bound(sourceLength);
      case ZSTD -> ContentLengths.getZstandardBound(source, 0, sourceLength);
    };
  }

  /** Returns the number of bytes written to {@code output}, or -1 for malformed input. */
  public long decompressBytes(byte[] source, int sourceLength, byte[] output, int maxOutputLength) {
    try {
      return switch (this) {
        case NONE -> {
          System.arraycopy(source, 0, output, 0, Math.min(sourceLength, maxOutputLength));
          yield sourceLength;
        }
        case LZ4 -> Lz4.decompressBytes(source, 0, sourceLength, output, maxOutputLength);
        case ZSTD -> Zstandard.decompressBytes(source, 0, sourceLength, output, maxOutputLength);
      };
    } catch (LZ4Exception | ZstdException e) {
      return -1;
    }
  }
}
