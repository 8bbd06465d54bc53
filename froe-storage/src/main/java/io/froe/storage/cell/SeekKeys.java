package io.froe.storage.cell;

import java.util.Arrays;

/**
 * Builds targets for {@link CellCursor#seek}. Only that of {@link #atSequence} can equal a stored
 * entry.
 *
 * <p>Row keys and qualifiers may have any length. Stored ones are shorter than {@link
 * EntryEncoder#MAX_KEY_PART_LENGTH}, so a prefix of that length has the same position among them.
 */
public final class SeekKeys {
  private static final byte[] EMPTY = {};

  private SeekKeys() {}

  /** Returns the target before all entries, range edits included. */
  public static Entry beforeAll() {
    return beforeRow(EMPTY);
  }

  /** Returns the target between the entries of {@code row} and those of all lower rows. */
  public static Entry beforeRow(byte[] row) {
    return createKey(row, 0, row.length, 0, EMPTY, EntryType.DROP_ROW_RANGE, Long.MAX_VALUE);
  }

  /**
   * Returns the target before the packed entry, and so before all cells, of {@code entry}'s row.
   */
  public static Entry beforePackedEntry(Entry entry) {
    return createKeyInRow(entry, 0, EMPTY, EntryType.PUT, Long.MAX_VALUE);
  }

  static boolean isBeforeRow(Entry entry) {
    return entry.getType() == EntryType.DROP_ROW_RANGE && !entry.isRangeEdit();
  }

  /** Returns the target after all entries of {@code entry}'s row. */
  public static Entry afterRow(Entry entry) {
    // Family ids are not negative and compare as unsigned.
    return beforeFamily(entry, -1);
  }

  /** Returns the target before the entries of {@code familyId} in {@code entry}'s row. */
  public static Entry beforeFamily(Entry entry, int familyId) {
    return createKeyInRow(entry, familyId, EMPTY, EntryType.DELETE_FAMILY, Long.MAX_VALUE);
  }

  /** Returns the target before the entries of {@code qualifier} in {@code entry}'s family. */
  public static Entry beforeColumn(Entry entry, byte[] qualifier) {
    return createKeyInRow(
        entry, entry.getFamilyId(), qualifier, EntryType.DELETE_COLUMN, Long.MAX_VALUE);
  }

  /** Returns the target after all entries of {@code entry}'s column. */
  public static Entry afterColumn(Entry entry) {
    return withinColumn(entry, EntryType.PUT, Long.MIN_VALUE);
  }

  /**
   * Returns the target before the entries of {@code type}, in {@code entry}'s column, whose
   * timestamp is at most {@code timestampMicros}.
   */
  public static Entry withinColumn(Entry entry, EntryType type, long timestampMicros) {
    int start = entry.getQualifierOffset();
    byte[] qualifier =
        Arrays.copyOfRange(entry.getBuffer(), start, start + entry.getQualifierLength());
    return createKeyInRow(entry, entry.getFamilyId(), qualifier, type, timestampMicros);
  }

  /** Returns the key of {@code entry} with {@code sequence}. Later sequences sort before it. */
  public static Entry atSequence(Entry entry, Sequence sequence) {
    EntryEncoder encoder =
        new EntryEncoder(Entries.MAX_OVERHEAD + entry.getRowLength() + entry.getQualifierLength());
    encoder
        .setRow(entry.getBuffer(), entry.getRowOffset(), entry.getRowLength())
        .setSequence(sequence.epoch(), sequence.counter(), sequence.mutationIndex())
        .addEntry(
            entry.getType(),
            entry.getFamilyId(),
            entry.getBuffer(),
            entry.getQualifierOffset(),
            entry.getQualifierLength(),
            entry.getTimestamp(),
            EMPTY,
            0,
            0);
    return Entry.of(encoder.getBuffer(), 0);
  }

  private static Entry createKeyInRow(
      Entry entry, int familyId, byte[] qualifier, EntryType type, long timestampMicros) {
    return createKey(
        entry.getBuffer(),
        entry.getRowOffset(),
        entry.getRowLength(),
        familyId,
        qualifier,
        type,
        timestampMicros);
  }

  private static Entry createKey(
      byte[] row,
      int rowOffset,
      int rowLength,
      int familyId,
      byte[] qualifier,
      EntryType type,
      long timestampMicros) {
    int rowPrefixLength = Math.min(rowLength, EntryEncoder.MAX_KEY_PART_LENGTH);
    int qualifierLength = Math.min(qualifier.length, EntryEncoder.MAX_KEY_PART_LENGTH);
    EntryEncoder encoder =
        new EntryEncoder(Entries.MAX_OVERHEAD + rowPrefixLength + qualifierLength);
    encoder
        .setRow(row, rowOffset, rowPrefixLength)
        .setSequence(Long.MAX_VALUE, 0, 0)
        .addEntry(type, familyId, qualifier, 0, qualifierLength, timestampMicros, EMPTY, 0, 0);
    return Entry.of(encoder.getBuffer(), 0);
  }
}
