package io.froe.storage.cell;

import java.io.IOException;

/** Counts the memory that a cursor holds until it is closed. */
@FunctionalInterface
public interface MemoryMeter {
  /** Throws if the cursor's reader may not hold {@code byteCount} more. */
  void holdCursorBytes(long byteCount) throws IOException;
}
