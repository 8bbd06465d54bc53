package io.froe.storage.logsplit;

import java.io.IOException;

/** A record that cannot be decoded although its checksum is right, so no other attempt can help. */
public final class MalformedEditException extends IOException {
  private static final long serialVersionUID = 1L;

  private final long epoch;

  MalformedEditException(long epoch, RuntimeException cause) {
    super("a piece block of epoch=" + epoch + " has a malformed edit: " + cause, cause);
    this.epoch = epoch;
  }

  public long getEpoch() {
    return epoch;
  }
}
