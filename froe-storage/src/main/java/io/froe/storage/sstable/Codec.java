package io.froe.storage.sstable;

import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.froe.compression.ContentLengths;
import io.froe.compression.Lz4;
import io.froe.compression.Zstandard;
import io.froe.storage.cell.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import net.jpountz.lz4.LZ4Exception;

/** The compression of a block. */
public enum Codec {
  NONE(0),
  LZ4(1),
  ZSTD(2);

  private final int code;

  Codec(int code) {
    this.code = code;
  }

  int getCode() {
    return code;
  }

  static Codec forCode(int code) throws CorruptBlockException {
    return switch (code) {
      case 0 -> NONE;
      case 1 -> LZ4;
      case 2 -> ZSTD;
      default -> throw new CorruptBlockException("unknown codec=" + code);
    };
  }

  /** Returns an output size that suffices for every codec. */
  static int getMaxCompressedLength(int length) {
    return ContentLengths.getMaxCompressedLength(length);
  }

  /** Writes to the start of {@code output} and returns the compressed length. */
  int compress(byte[] input, int offset, int length, byte[] output) {
    return switch (this) {
      case NONE -> {
        System.arraycopy(input, offset, output, 0, length);
        yield length;
      }
      case LZ4 -> Lz4.compressBytes(input, offset, length, output, 0);
      case ZSTD -> Zstandard.compressBytes(Zstandard.FAST_LEVEL, input, offset, length, output, 0);
    };
  }

  /** Returns the first four bytes of the content that starts with {@code head}, or else -1. */
  int decodeFirstInt(byte[] head) throws IOException {
    byte[] content = head;
    int offset = 0;
    if (this == ZSTD) {
      try (InputStream input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(head))) {
        content = input.readNBytes(Integer.BYTES);
      }
    } else if (this == LZ4) {
      // The content starts with literals. A count of 15 continues up to a byte other than 255.
      int literalCount = head.length == 0 ? 0 : Byte.toUnsignedInt(head[offset++]) >> 4;
      if (literalCount < Integer.BYTES) {
        return -1;
      }
      boolean isContinued = literalCount == 15;
      while (isContinued && offset < head.length) {
        isContinued = head[offset++] == -1;
      }
    }
    return content.length - offset < Integer.BYTES ? -1 : Bytes.getInt(content, offset);
  }

  /** Returns a buffer for {@link #decompress}, unless the input cannot fill it. */
  byte[] allocateContent(byte[] input, int offset, int length, int contentLength)
      throws CorruptBlockException {
    long maxLength =
        switch (this) {
          case NONE -> length;
          case LZ4 -> ContentLengths.getLz4Bound(length);
          case ZSTD -> ContentLengths.getZstandardBound(input, offset, length);
        };
    if (contentLength > maxLength) {
      throw new CorruptBlockException("the payload cannot hold contentLength=" + contentLength);
    }
    return new byte[contentLength];
  }

  /** Fills all of {@code output}, or throws. */
  void decompress(byte[] input, int offset, int length, byte[] output)
      throws CorruptBlockException {
    long actualLength;
    try {
      actualLength =
          switch (this) {
            case NONE -> {
              System.arraycopy(input, offset, output, 0, Math.min(length, output.length));
              yield length;
            }
            case LZ4 -> Lz4.decompressBytes(input, offset, length, output, output.length);
            case ZSTD -> Zstandard.decompressBytes(input, offset, length, output, output.length);
          };
    } catch (LZ4Exception | ZstdException e) {
      throw new CorruptBlockException("codec=" + this + " rejects the block: " + e.getMessage());
    }
    if (actualLength != output.length) {
      throw new CorruptBlockException(
          "expectedLength=" + output.length + ", but actualLength=" + actualLength);
    }
  }
}
