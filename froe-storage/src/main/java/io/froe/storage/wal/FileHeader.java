package io.froe.storage.wal;

import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * The payload of the first batch in a writer's file. It holds the writer's time limits, so that a
 * sealer with other settings still waits long enough.
 */
record FileHeader(long fileNumber, Duration directoryCheckValidity, Duration readLease) {
  static final int LENGTH = 3 * Long.BYTES;

  byte[] encodePayload() {
    return ByteBuffer.allocate(LENGTH)
        .putLong(fileNumber)
        .putLong(directoryCheckValidity.toNanos())
        .putLong(readLease.toNanos())
        .array();
  }

  static FileHeader decodePayload(ByteBuffer input) {
    return new FileHeader(
        input.getLong(), Duration.ofNanos(input.getLong()), Duration.ofNanos(input.getLong()));
  }
}
