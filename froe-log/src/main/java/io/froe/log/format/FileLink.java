package io.froe.log.format;

import java.nio.ByteBuffer;

/**
 * The payload of the second batch in a file that has become current. It names the last earlier file
 * with a successful sync, and where that file ends. The files in between acknowledged nothing.
 */
public record FileLink(long fileNumber, FilePrefix acknowledged) {
  public static final int LENGTH = 3 * Long.BYTES;
  public static final FileLink NO_PREDECESSOR = new FileLink(0, FilePrefix.EMPTY);

  public byte[] encodePayload() {
    return ByteBuffer.allocate(LENGTH)
        .putLong(fileNumber)
        .putLong(acknowledged.length())
        .putLong(acknowledged.recordBytes())
        .array();
  }

  public static FileLink decodePayload(ByteBuffer input) {
    return new FileLink(input.getLong(), new FilePrefix(input.getLong(), input.getLong()));
  }
}
