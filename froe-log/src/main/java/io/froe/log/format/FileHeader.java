package io.froe.log.format;

import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The payload of the first batch in a writer's file. It holds the writer's time limits, so that a
 * sealer with other settings still waits long enough.
 */
public record FileHeader(long fileNumber, Duration directoryCheckValidity, Duration readLease) {
  public static final int LENGTH = 3 * Long.BYTES;

  public byte[] encodePayload() {
    return ByteBuffer.allocate(LENGTH)
        .putLong(fileNumber)
        .putLong(directoryCheckValidity.toNanos())
        .putLong(readLease.toNanos())
        .array();
  }

  public static FileHeader decodePayload(ByteBuffer input) {
    return new FileHeader(
        input.getLong(), Duration.ofNanos(input.getLong()), Duration.ofNanos(input.getLong()));
  }
}
