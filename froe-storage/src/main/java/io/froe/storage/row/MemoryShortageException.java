package io.froe.storage.row;

import io.froe.runtime.memory.MemoryBudget;
import java.io.IOException;

/** Ends an attempt whose memory is in use by others. A later attempt can succeed. */
public final class MemoryShortageException extends IOException {
  private static final long serialVersionUID = 1;

  MemoryShortageException(MemoryBudget budget, long requiredBytes) {
    super("the server is overloaded: " + budget + " and lacks requiredBytes=" + requiredBytes);
  }
}
