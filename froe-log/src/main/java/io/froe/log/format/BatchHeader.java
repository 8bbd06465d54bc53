package io.froe.log.format;

import io.froe.log.CorruptLogException;
import io.froe.log.LogCodec;
import io.froe.log.LogSettings;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The fields that precede a batch's payload.
 *
 * @param acknowledged the part of the file that was synced on three replicas before this batch was
 *     written
 */
public record BatchHeader(
    Type type, LogCodec codec, int payloadLength, int uncompressedLength, FilePrefix acknowledged) {
  public static final int LENGTH = 27;
  public static final byte FORMAT_VERSION = 1;

  /** Leaves room above the longest record, and bounds what a reader allocates. */
  public static final int MAX_UNCOMPRESSED_LENGTH = LogSettings.MAX_RECORD_LENGTH + Integer.BYTES;

  /** The content of a batch's payload. */
  public enum Type {
    FILE_HEADER(1),
    LINK(2),
    RECORDS(3);

    private final byte storedId;

    Type(int storedId) {
      this.storedId = (byte) storedId;
    }

    private static @Nullable Type findByStoredId(byte storedId) {
      for (Type type : values()) {
        if (type.storedId == storedId) {
          return type;
        }
      }
      return null;
    }
  }

  /** Returns the bytes that the batch occupies in its file. */
  public int getStoredLength() {
    return Chunks.getStoredLength(payloadLength);
  }

  public int getRecordBytes() {
    return type == Type.RECORDS ? uncompressedLength : 0;
  }

  public BatchHeader withAcknowledged(FilePrefix prefix) {
    return new BatchHeader(type, codec, payloadLength, uncompressedLength, prefix);
  }

  public void writeTo(ByteBuffer output) {
    output.put(FORMAT_VERSION).put(type.storedId).put(codec.getStoredId());
    output.putInt(payloadLength).putInt(uncompressedLength);
    output.putLong(acknowledged.length()).putLong(acknowledged.recordBytes());
  }

  /** Parses the header of the batch at {@code offset} of the file at {@code path}. */
  public static BatchHeader readFrom(ByteBuffer input, String path, long offset)
      throws CorruptLogException {
    byte version = input.get();
    if (version != FORMAT_VERSION) {
      throw new CorruptLogException(
          path, offset, "formatVersion=" + version + ", expectedVersion=" + FORMAT_VERSION);
    }
    Type type = Type.findByStoredId(input.get());
    LogCodec codec = LogCodec.findByStoredId(input.get());
    if (type == null || codec == null) {
      throw new CorruptLogException(path, offset, "unknown batch type or codec");
    }
    BatchHeader header =
        new BatchHeader(
            type,
            codec,
            input.getInt(),
            input.getInt(),
            new FilePrefix(input.getLong(), input.getLong()));
    if (!header.isValidAt(offset)) {
      throw new CorruptLogException(path, offset, "a length is out of range in " + header);
    }
    return header;
  }

  private boolean isValidAt(long offset) {
    return payloadLength >= 0
        && payloadLength <= uncompressedLength
        && uncompressedLength <= MAX_UNCOMPRESSED_LENGTH
        && (codec != LogCodec.NONE || payloadLength == uncompressedLength)
        && acknowledged.length() >= 0
        && acknowledged.length() <= offset
        && acknowledged.length() % Chunks.LENGTH == 0
        && acknowledged.recordBytes() >= 0;
  }
}
