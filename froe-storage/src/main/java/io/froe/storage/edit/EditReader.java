package io.froe.storage.edit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.CellSelection;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.Sequence;
import io.froe.storage.sample.Sample;
import io.froe.storage.token.RecentDeletes;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Turns log records into entries, with no allocation. The write path and recovery both use it, so a
 * replayed edit has the same entries as its first application.
 *
 * <p>An edit may have no mutation: it then records only the result of a conditional write.
 *
 * <p>Callers have verified a checksum over the record. A record of another version or with
 * inconsistent lengths causes an {@link IllegalArgumentException} or an {@link
 * IndexOutOfBoundsException}. Not thread-safe.
 */
public final class EditReader {
  /** The length below which the static accessors must not be used. */
  public static final int MIN_RECORD_LENGTH = EditFormat.HEADER_LENGTH + 1;

  /** A read of one cell unpacks its whole edit, which must cost no more than a data block. */
  private static final int MAX_UNPACKED_BYTES = 16 << 10;

  /**
   * Bounds the copies of a sample's row key, as a multiple of its edit. Replays and files hold
   * those copies, but the memtable size that starts a flush does not count them.
   */
  private static final int MAX_SAMPLE_KEY_EXPANSION = 4;

  private static final EntryType[] TYPES_BY_CODE = indexTypesByCode();

  private byte[] buffer = {};
  private int position;
  private int end;
  private int flags;
  private long epoch;
  private long counter;
  private long serverTimestamp;
  private int tokenOffset;
  private int resultOffset;
  private int resultLength;
  private int rowOffset;
  private int rowLength;
  private int mutationIndex;

  /** Returns the epoch of the record at {@code offset}. */
  public static long getEpoch(byte[] record, int offset) {
    return Bytes.getLong(record, offset + EditFormat.EPOCH_OFFSET) & EditFormat.MAX_SEQUENCE_FIELD;
  }

  /** Returns the counter of the record at {@code offset}. */
  public static long getCounter(byte[] record, int offset) {
    return Bytes.getLong(record, offset + EditFormat.HEADER_LENGTH - Long.BYTES) >>> 16;
  }

  /** Moves to the first mutation of a record. */
  public void reset(byte[] record, int offset, int length) {
    flags = record[offset] & 0xFF;
    int version = flags >>> EditFormat.VERSION_SHIFT;
    checkArgument(
        length >= MIN_RECORD_LENGTH
            && (version == EditFormat.VERSION || hasDigest() || isReplicated()),
        "edit has length=%s and version=%s, which this release cannot read",
        length,
        version);
    if (buffer != record) {
      buffer = record;
    }
    end =
        offset
            + length
            - ((flags & EditFormat.HAS_COMMIT_TIME) == 0 ? 0 : EditFormat.TRAILER_LENGTH);
    epoch = getEpoch(record, offset);
    counter = getCounter(record, offset);
    position = offset + EditFormat.HEADER_LENGTH;
    serverTimestamp = 0;
    if ((flags & EditFormat.HAS_SERVER_TIMESTAMP) != 0) {
      serverTimestamp = Bytes.getLong(record, position);
      position += Long.BYTES;
    }
    if (hasToken()) {
      tokenOffset = position;
      position += Long.BYTES + Integer.BYTES;
      position = Bytes.skipVarint(record, Bytes.skipVarint(record, position));
      resultLength = (flags & EditFormat.HAS_RESULT) == 0 ? 0 : readLength();
      resultOffset = position;
      position += resultLength;
    }
    rowLength = readLength();
    rowOffset = position;
    position += rowLength;
    if (hasDigest()) {
      position += checkLength(Long.BYTES);
    } else if (isReplicated()) {
      int markerLength = readLength();
      checkArgument(
          markerLength == 0 || markerLength > Long.BYTES, "markerLength=%s", markerLength);
      position += markerLength;
    }
    mutationIndex = 0;
    if (rowLength == 0 && hasNextEntry() && hasOverlongStartKey()) {
      skipNextEntry();
    }
  }

  /**
   * Releases up to 6caa28a3 logged such a range edit, but neither applied nor acknowledged it. It
   * therefore has no entry in a replay either.
   */
  private boolean hasOverlongStartKey() {
    return Bytes.getVarint(buffer, Bytes.skipVarint(buffer, position + 1))
        > EntryEncoder.MAX_KEY_PART_LENGTH;
  }

  public long getEpoch() {
    return epoch;
  }

  public long getCounter() {
    return counter;
  }

  /** Returns the timestamp that the server assigned for this edit, or 0 if there is none. */
  public long getServerTimestamp() {
    return serverTimestamp;
  }

  /** Returns the offset of the row key in the record's buffer. */
  public int getRowOffset() {
    return rowOffset;
  }

  /** Returns the length of the row key, which is 0 for an edit of a key interval. */
  public int getRowLength() {
    return rowLength;
  }

  long hashRow() {
    return Entries.hashRow(buffer, rowOffset, rowLength);
  }

  /** Returns whether a replica logged the edit, which is then no write of its own site. */
  public boolean isReplicated() {
    return flags >>> EditFormat.VERSION_SHIFT == EditFormat.REPLICATED_VERSION;
  }

  public boolean hasToken() {
    return (flags & EditFormat.HAS_TOKEN) != 0;
  }

  /** Records the token and the deletes of a replayed edit. The order of edits does not matter. */
  public void addTokenTo(TokenTable tokens) {
    addTokenTo(tokens, () -> RecentDeletes.UNKNOWN_SECONDS);
  }

  /**
   * Records the token, digest, progress and deletes of an edit, before any of its mutations is
   * read.
   */
  public void addTokenTo(TokenTable tokens, LongSupplier editSeconds) {
    if (hasDelete()) {
      addDeleteTo(tokens.getRecentDeletes(), editSeconds.getAsLong());
    }
    if (hasDigest()) {
      long digest = Bytes.getLong(buffer, rowOffset + rowLength);
      tokens.getRecentWrites().addDigest(digest, editSeconds.getAsLong());
    } else if (isReplicated() && buffer[rowOffset + rowLength] != 0) {
      int rowEnd = rowOffset + rowLength;
      tokens
          .getProgress()
          .addMarker(
              buffer,
              Bytes.skipVarint(buffer, rowEnd),
              (int) Bytes.getVarint(buffer, rowEnd),
              rowOffset,
              rowLength);
    }
    if (!hasToken()) {
      return;
    }
    int watermarkOffset = tokenOffset + Long.BYTES + Integer.BYTES;
    long watermark = Bytes.getVarint(buffer, watermarkOffset);
    tokens.addRequest(
        Bytes.getLong(buffer, tokenOffset),
        watermark + Bytes.getVarint(buffer, Bytes.skipVarint(buffer, watermarkOffset)),
        watermark,
        Integer.toUnsignedLong(Bytes.getInt(buffer, tokenOffset + Long.BYTES)),
        resultLength == 0
            ? ByteString.EMPTY
            : ByteString.copyFrom(buffer, resultOffset, resultLength));
  }

  private boolean hasDigest() {
    return flags >>> EditFormat.VERSION_SHIFT == EditFormat.DIGEST_VERSION;
  }

  private void addDeleteTo(RecentDeletes deletes, long seconds) {
    if (rowLength > 0) {
      deletes.addDelete(buffer, rowOffset, rowLength, seconds);
      return;
    }
    int start = position;
    position = Bytes.skipVarint(buffer, position + 1);
    ByteString startKey = readBytes();
    position += Long.BYTES;
    deletes.addDrop(startKey, readBytes(), seconds);
    position = start;
  }

  private ByteString readBytes() {
    int length = readLength();
    position += length;
    return ByteString.copyFrom(buffer, position - length, length);
  }

  private boolean hasDelete() {
    int start = position;
    while (hasNextEntry()
        && (buffer[position] & ~EditFormat.USES_SERVER_TIMESTAMP) >= EntryType.PUT.getCode()) {
      skipNextEntry();
    }
    boolean hasDelete = hasNextEntry() && buffer[position] != EntryType.GC_RULE_CHANGE.getCode();
    position = start;
    return hasDelete;
  }

  public boolean hasNextEntry() {
    return position < end;
  }

  /** Returns an upper bound on the bytes that {@link #addNextEntry} needs in its output. */
  public int getMaxNextEntryLength() {
    int cursor = Bytes.skipVarint(buffer, position + 1);
    int qualifierLength = (int) Bytes.getVarint(buffer, cursor);
    cursor = Bytes.skipVarint(buffer, cursor) + qualifierLength + Long.BYTES;
    return Entries.MAX_OVERHEAD
        + rowLength
        + qualifierLength
        + (int) Bytes.getVarint(buffer, cursor);
  }

  /** Returns the family of the next mutation, or 0 if it concerns all families. */
  public int getNextFamilyId() {
    return (int) Bytes.getVarint(buffer, position + 1);
  }

  /**
   * Moves past all remaining mutations, and returns an upper bound on the bytes of their entries.
   */
  public long skipRemainingEntries() {
    long byteCount = 0;
    for (; hasNextEntry(); skipNextEntry()) {
      byteCount += getMaxNextEntryLength();
    }
    return byteCount;
  }

  /** Returns the type of the next mutation. */
  public EntryType getNextType() {
    return TYPES_BY_CODE[(buffer[position] & ~EditFormat.USES_SERVER_TIMESTAMP) - 1];
  }

  /** Moves past the mutations of a row, and fails unless each has a Bigtable mutation. */
  public void checkRowMutations() {
    while (hasNextEntry()) {
      EntryType type = getNextType();
      position++;
      readVarint();
      int qualifierLength = readLength();
      position += qualifierLength + Long.BYTES;
      int valueLength = readLength();
      position += valueLength;
      boolean isValid =
          switch (type) {
            case DROP_ROW_RANGE, GC_RULE_CHANGE -> false;
            case DELETE_TIME_RANGE, AGGREGATE_INPUT -> valueLength >= Long.BYTES;
            default -> true;
          };
      checkArgument(isValid, "a row's mutation has type=%s and valueLength=%s", type, valueLength);
    }
  }

  /** Returns the next mutation, whose bytes are views of the record. */
  public StoredMutation readNextMutation() {
    EntryType type = getNextType();
    int typeByte = buffer[position++];
    return new StoredMutation(
        type, readVarint(), wrapBytes(), readTimestamp(typeByte), wrapBytes());
  }

  private ByteString wrapBytes() {
    int length = readLength();
    position += length;
    return UnsafeByteOperations.unsafeWrap(buffer, position - length, length);
  }

  /** Moves past the next mutation. */
  public void skipNextEntry() {
    position = Bytes.skipVarint(buffer, position + 1);
    int qualifierLength = readLength();
    position += qualifierLength + Long.BYTES;
    int valueLength = readLength();
    position += valueLength;
  }

  /** Appends the entry of the next mutation, and returns its offset in the output's buffer. */
  @CanIgnoreReturnValue
  public int addNextEntry(EntryEncoder output) {
    int typeByte = buffer[position++];
    int familyId = readVarint();
    int qualifierLength = readLength();
    int qualifierOffset = position;
    position += qualifierLength;
    long timestampMicros = readTimestamp(typeByte);
    int valueLength = readLength();
    int valueOffset = position;
    position += valueLength;
    return output
        .setRow(buffer, rowOffset, rowLength)
        .setSequence(epoch, counter, mutationIndex++)
        .addEntry(
            TYPES_BY_CODE[(typeByte & ~EditFormat.USES_SERVER_TIMESTAMP) - 1],
            familyId,
            buffer,
            qualifierOffset,
            qualifierLength,
            timestampMicros,
            buffer,
            valueOffset,
            valueLength);
  }

  /**
   * Appends one entry for all mutations of a packable edit, and returns its offset. Its value is
   * the mutations as the record has them, its timestamp is the server's, and its mutation index is
   * their number.
   */
  void addPackedEntry(EntryEncoder output, int cellCount) {
    output.setRow(buffer, rowOffset, rowLength).setSequence(epoch, counter, cellCount);
    int start = position;
    position = end;
    output.addEntry(EntryType.PUT, 0, buffer, 0, 0, serverTimestamp, buffer, start, end - start);
  }

  /** Moves to the first mutation of a packed entry, and returns the number of its mutations. */
  int resetToPackedEntry(Entry packed) {
    Sequence sequence = packed.getSequence();
    buffer = packed.getBuffer();
    position = packed.getValueOffset();
    end = packed.getOffset() + packed.getLength();
    flags = 0;
    epoch = sequence.epoch();
    counter = sequence.counter();
    serverTimestamp = packed.getTimestamp();
    rowOffset = packed.getRowOffset();
    rowLength = packed.getRowLength();
    mutationIndex = 0;
    return sequence.mutationIndex();
  }

  /** Returns 0 if a mutation is not a put, or if the entries are too large together. */
  int countPackableCells() {
    int start = position;
    int cellCount = 0;
    int freeBytes = MAX_UNPACKED_BYTES - (end - start);
    while (hasNextEntry()
        && freeBytes >= 0
        && (buffer[position] & ~EditFormat.USES_SERVER_TIMESTAMP) == EntryType.PUT.getCode()) {
      skipNextEntry();
      cellCount++;
      freeBytes -= Entries.FIXED_LENGTH + rowLength;
    }
    boolean isComplete = !hasNextEntry() && freeBytes >= 0;
    position = start;
    return isComplete ? cellCount : 0;
  }

  /** Makes {@code sample} a view of the remaining mutations, or returns false. Consumes none. */
  public boolean peekSample(Sample sample) {
    int start = position;
    sample.reset(buffer, rowOffset, rowLength, epoch, counter);
    long freeKeyBytes = (long) MAX_SAMPLE_KEY_EXPANSION * (rowLength + end - start);
    boolean isSample = true;
    while (isSample && hasNextEntry()) {
      int typeByte = buffer[position++];
      int familyId = readVarint();
      int qualifierLength = readLength();
      int qualifierOffset = position;
      position += qualifierLength;
      long timestamp = readTimestamp(typeByte);
      int valueLength = readLength();
      isSample =
          (typeByte & ~EditFormat.USES_SERVER_TIMESTAMP) == EntryType.PUT.getCode()
              && sample.tryAddCell(
                  familyId, qualifierOffset, qualifierLength, timestamp, position, valueLength);
      position += valueLength;
      freeKeyBytes -= rowLength;
    }
    position = start;
    return isSample && freeKeyBytes >= 0 && sample.hasSmallValues();
  }

  /** Moves past the next put and returns true, unless {@code selection} needs it. */
  boolean skipUnselectedPut(CellSelection selection) throws IOException {
    int start = position;
    int typeByte = buffer[position++];
    int familyId = readVarint();
    int qualifierLength = readLength();
    ByteString qualifier = UnsafeByteOperations.unsafeWrap(buffer, position, qualifierLength);
    position += qualifierLength;
    long timestamp = readTimestamp(typeByte);
    if (selection.overlapsTime(timestamp, timestamp)
        && selection.containsColumn(EntryType.PUT, familyId, qualifier)) {
      position = start;
      return false;
    }
    int valueLength = readLength();
    position += valueLength;
    mutationIndex++;
    return true;
  }

  /**
   * A put's column, and its offsets in the buffer. The timestamp there counts only if it is its
   * own.
   */
  record PutLayout(
      ColumnName column,
      int timestampOffset,
      boolean hasOwnTimestamp,
      int valueOffset,
      int endOffset) {}

  PutLayout skipPut() {
    boolean hasOwnTimestamp = (buffer[position++] & EditFormat.USES_SERVER_TIMESTAMP) == 0;
    int familyId = readVarint();
    int qualifierLength = readLength();
    ColumnName column = new ColumnName(familyId, buffer, position, qualifierLength);
    int timestampOffset = position + qualifierLength;
    position = timestampOffset + Long.BYTES;
    int valueLength = readLength();
    position += valueLength;
    return new PutLayout(
        column, timestampOffset, hasOwnTimestamp, position - valueLength, position);
  }

  private long readTimestamp(int typeByte) {
    position += Long.BYTES;
    return (typeByte & EditFormat.USES_SERVER_TIMESTAMP) == 0
        ? Bytes.getLong(buffer, position - Long.BYTES)
        : serverTimestamp;
  }

  @CanIgnoreReturnValue
  private int readVarint() {
    int value = buffer[position];
    if (value >= 0) {
      position++;
      return value;
    }
    value = (int) Bytes.getVarint(buffer, position);
    position = Bytes.skipVarint(buffer, position);
    return value;
  }

  private int readLength() {
    return checkLength(readVarint());
  }

  private int checkLength(int length) {
    checkArgument(
        length >= 0 && length <= end - position,
        "edit with epoch=%s and counter=%s has a field that ends after the record",
        epoch,
        counter);
    return length;
  }

  private static EntryType[] indexTypesByCode() {
    EntryType[] types = new EntryType[EntryType.values().length];
    for (EntryType type : EntryType.values()) {
      types[type.getCode() - 1] = type;
    }
    return types;
  }
}
