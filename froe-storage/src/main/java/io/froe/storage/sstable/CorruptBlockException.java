package io.froe.storage.sstable;

import java.io.IOException;

/**
 * Signals that one copy of a block or footer is damaged, so that another replica is worth a try.
 */
final class CorruptBlockException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptBlockException(String message) {
    super(message);
  }
}
