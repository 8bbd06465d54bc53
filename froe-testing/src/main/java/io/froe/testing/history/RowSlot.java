package io.froe.testing.history;

/**
 * A position in the key space that holds one written row at a time.
 *
 * <p>A write of unknown outcome may take effect at any later time, and each one doubles the cost of
 * the check. So after a few of them the slot moves on to a new row, and the old one is only read.
 * Guarded by the {@link Recorder}.
 */
final class RowSlot {
  private static final int MAX_UNKNOWN_WRITES = 3;
  private static final int MAX_UNSETTLED_WRITES = 6;

  /** One row of a slot. */
  static final class TrackedRow {
    final String key;
    int pendingWriteCount;
    int unknownWriteCount;

    /** The likeliest value of the register, which a compare-and-set expects. */
    long lastRegister;

    private TrackedRow(String key) {
      this.key = key;
    }

    boolean canAcceptWrite() {
      return pendingWriteCount + unknownWriteCount < MAX_UNSETTLED_WRITES;
    }
  }

  private final String prefix;
  private int generation;
  private TrackedRow row;

  RowSlot(String prefix) {
    this.prefix = prefix;
    row = new TrackedRow(prefix + "/0/");
  }

  TrackedRow getRow() {
    if (row.unknownWriteCount >= MAX_UNKNOWN_WRITES) {
      row = new TrackedRow(prefix + "/" + ++generation + "/");
    }
    return row;
  }
}
