package io.froe.storage.cell;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/**
 * Appends encoded entries to a growing buffer, with no allocation per entry.
 *
 * <p>Set the row and the sequence, then add an entry. Each add method returns the new entry's
 * offset in {@link #getBuffer}; the buffer may be replaced by any add. Not thread-safe.
 */
public final class EntryEncoder {
  /** The longest row key or qualifier that an entry can hold. */
  public static final int MAX_KEY_PART_LENGTH = 0xFFFF;

  private static final byte[] EMPTY = {};
  private static final int MAX_BUFFER_LENGTH = Integer.MAX_VALUE - 8;

  private byte[] buffer;
  private int length;
  private byte[] row = EMPTY;
  private int rowOffset;
  private int rowLength;
  private long epoch;
  private long counter;
  private int mutationIndex;

  public EntryEncoder(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the total length of the entries added since the last {@link #clear}. */
  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  /** Sets the row key of later entries. The bytes are read at each add, not copied here. */
  @CanIgnoreReturnValue
  public EntryEncoder setRow(byte[] row, int rowOffset, int rowLength) {
    this.row = row;
    this.rowOffset = rowOffset;
    this.rowLength = rowLength;
    return this;
  }

  @CanIgnoreReturnValue
  public EntryEncoder setSequence(long epoch, long counter, int mutationIndex) {
    this.epoch = epoch;
    this.counter = counter;
    this.mutationIndex = mutationIndex;
    return this;
  }

  /** Adds an entry of any type; the other add methods fill in the fields of tombstones. */
  @CanIgnoreReturnValue
  public int addEntry(
      EntryType type,
      int familyId,
      byte[] qualifier,
      int qualifierOffset,
      int qualifierLength,
      long timestampMicros,
      byte[] value,
      int valueOffset,
      int valueLength) {
    int start = length;
    addKey(
        type, familyId, qualifier, qualifierOffset, qualifierLength, timestampMicros, valueLength);
    System.arraycopy(value, valueOffset, buffer, length - valueLength, valueLength);
    return start;
  }

  /** Appends {@code entry}, whose value must not be deferred, with its own row and sequence. */
  public void addCopy(Entry entry) {
    reserve(entry.getLength());
    System.arraycopy(entry.getBuffer(), entry.getOffset(), buffer, length, entry.getLength());
    length += entry.getLength();
  }

  @CanIgnoreReturnValue
  public int addDeleteRow() {
    return addEntry(EntryType.DELETE_ROW, 0, EMPTY, 0, 0, 0, EMPTY, 0, 0);
  }

  @CanIgnoreReturnValue
  public int addDeleteFamily(int familyId) {
    return addEntry(EntryType.DELETE_FAMILY, familyId, EMPTY, 0, 0, 0, EMPTY, 0, 0);
  }

  @CanIgnoreReturnValue
  public int addDeleteColumn(
      int familyId, byte[] qualifier, int qualifierOffset, int qualifierLength) {
    return addEntry(
        EntryType.DELETE_COLUMN,
        familyId,
        qualifier,
        qualifierOffset,
        qualifierLength,
        0,
        EMPTY,
        0,
        0);
  }

  /**
   * Adds a tombstone for timestamps in {@code [startMicros, endMicros)}.
   *
   * @param endMicros 0 for no upper bound, as in the Bigtable API
   * @param appliedAtMicros the server time of the edit, at which the GC rule is evaluated before
   *     the delete; replay must give the same value as the first application
   */
  @CanIgnoreReturnValue
  public int addDeleteTimeRange(
      int familyId,
      byte[] qualifier,
      int qualifierOffset,
      int qualifierLength,
      long startMicros,
      long endMicros,
      long appliedAtMicros) {
    if (startMicros <= 0 && endMicros == 0) {
      return addDeleteColumn(familyId, qualifier, qualifierOffset, qualifierLength);
    }
    int start = length;
    addKey(
        EntryType.DELETE_TIME_RANGE,
        familyId,
        qualifier,
        qualifierOffset,
        qualifierLength,
        endMicros == 0 ? Long.MAX_VALUE : endMicros,
        2 * Long.BYTES);
    Bytes.putLong(buffer, length - 2 * Long.BYTES, startMicros);
    Bytes.putLong(buffer, length - Long.BYTES, appliedAtMicros);
    return start;
  }

  /**
   * Adds a tombstone for the rows in {@code [startKey, endKey)}; an empty {@code endKey} is
   * unbounded. Sets the row key to the empty one. See {@link RangeEdit} for the bounds.
   */
  @CanIgnoreReturnValue
  public int addDropRowRange(byte[] startKey, byte[] endKey) {
    return addRangeEdit(EntryType.DROP_ROW_RANGE, startKey, endKey, 0);
  }

  /**
   * Adds the entry that puts the GC rules of {@code schemaVersion} in force for the rows in {@code
   * [startKey, endKey)}. Sets the row key to the empty one.
   */
  @CanIgnoreReturnValue
  public int addGcRuleChange(byte[] startKey, byte[] endKey, long schemaVersion) {
    return addRangeEdit(EntryType.GC_RULE_CHANGE, startKey, endKey, schemaVersion);
  }

  private int addRangeEdit(EntryType type, byte[] startKey, byte[] endKey, long schemaVersion) {
    setRow(EMPTY, 0, 0);
    return addEntry(type, 0, startKey, 0, startKey.length, schemaVersion, endKey, 0, endKey.length);
  }

  /** Appends an entry whose last {@code valueLength} bytes the caller fills. */
  private void addKey(
      EntryType type,
      int familyId,
      byte[] qualifier,
      int qualifierOffset,
      int qualifierLength,
      long timestampMicros,
      int valueLength) {
    checkArgument(
        (rowLength | qualifierLength) <= MAX_KEY_PART_LENGTH,
        "rowLength=%s or qualifierLength=%s exceeds 65535",
        rowLength,
        qualifierLength);
    reserve((long) Entries.MAX_OVERHEAD + rowLength + qualifierLength + valueLength);
    byte[] output = buffer;
    int position = length + Entries.ROW_OFFSET;
    Bytes.putShort(output, length + Entries.ROW_LENGTH_OFFSET, rowLength);
    System.arraycopy(row, rowOffset, output, position, rowLength);
    position += rowLength;
    output[position] = (byte) type.getCode();
    Bytes.putInt(output, position + Entries.FAMILY_OFFSET, familyId);
    Bytes.putShort(output, position + Entries.QUALIFIER_LENGTH_OFFSET, qualifierLength);
    position += Entries.QUALIFIER_OFFSET;
    System.arraycopy(qualifier, qualifierOffset, output, position, qualifierLength);
    position += qualifierLength;
    Bytes.putLong(output, position, timestampMicros);
    position = Bytes.putVarint(output, position + Long.BYTES, epoch);
    position = Bytes.putVarint(output, position, counter);
    position = Bytes.putVarint(output, position, mutationIndex) + valueLength;
    Bytes.putInt(output, length, position - length);
    length = position;
  }

  private void reserve(long byteCount) {
    long requiredLength = length + byteCount;
    if (requiredLength > buffer.length) {
      checkArgument(
          requiredLength <= MAX_BUFFER_LENGTH,
          "entries of requiredLength=%s bytes do not fit one buffer",
          requiredLength);
      long doubledLength = Math.min(2L * buffer.length, MAX_BUFFER_LENGTH);
      buffer = Arrays.copyOf(buffer, (int) Math.max(requiredLength, doubledLength));
    }
  }
}
