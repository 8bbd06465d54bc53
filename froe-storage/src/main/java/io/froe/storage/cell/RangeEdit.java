package io.froe.storage.cell;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * An edit of all rows in a key interval: a dropped row range or a change of GC rules. Immutable.
 *
 * <p>It is stored under the empty row key, with the start key as qualifier, the end key as value
 * and the schema version as timestamp. The interval must lie within the range that logged the edit:
 * sequences of different ranges are unrelated, and the entry outlives splits and merges.
 */
public final class RangeEdit {
  /** Its objects and those of its index, besides two copies of its keys. */
  private static final int OVERHEAD_BYTES = 280;

  private final Entry entry;
  private final byte[] startKey;
  private final byte[] endKey;
  private final Sequence sequence;

  /** Copies {@code source}, which must have the empty row key. */
  public RangeEdit(Entry source) {
    checkArgument(source.isRangeEdit(), "entry=%s is not a range edit", source);
    entry = source.copy();
    startKey = entry.getQualifier().toByteArray();
    endKey = entry.getValue().toByteArray();
    sequence = entry.getSequence();
  }

  /** Returns the heap of an edit whose start and end keys have {@code keyBytes} together. */
  public static long estimateMemoryBytes(long keyBytes) {
    return OVERHEAD_BYTES + 2 * keyBytes;
  }

  public long getMemoryBytes() {
    return estimateMemoryBytes((long) startKey.length + endKey.length);
  }

  public Entry getEntry() {
    return entry.duplicate();
  }

  public EntryType getType() {
    return entry.getType();
  }

  public Sequence getSequence() {
    return sequence;
  }

  /** Returns the schema version of a {@link EntryType#GC_RULE_CHANGE}. */
  public long getSchemaVersion() {
    return entry.getTimestamp();
  }

  /** Returns the inclusive start. The caller must not change the array. */
  public byte[] getStartKey() {
    return startKey;
  }

  /** Returns the exclusive end, empty if unbounded. The caller must not change the array. */
  public byte[] getEndKey() {
    return endKey;
  }
}
