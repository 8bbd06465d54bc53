package io.froe.protocol.cells;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * Moves cells from the entries of a request to its {@code compact_cells}, whose layout {@link
 * CompactCellReader} describes. Not thread-safe.
 */
public final class CompactCellWriter {
  /** A larger entry would lose more by the copy than it gains in the parser. */
  private static final int MAX_ENTRY_BYTES = 16 << 10;

  /** The flags, three lengths and the timestamp. */
  private static final int MAX_CELL_OVERHEAD_BYTES = 15;

  private static final int MAX_EXPECTED_BYTES = 256 << 10;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int remainingEntryCount;

  public CompactCellWriter(int entryCount) {
    remainingEntryCount = entryCount;
  }

  /** Returns the entry to send: one without mutations if its cells have moved. */
  public MutateRowsRequest.Entry addEntry(MutateRowsRequest.Entry entry) {
    remainingEntryCount--;
    int cellCount = entry.getMutationsCount();
    if (cellCount > 0 && (entry.getSerializedSize() > MAX_ENTRY_BYTES || !hasOnlyCells(entry))) {
      return entry;
    }
    reserveSpace(Math.min(entry.getSerializedSize(), MAX_ENTRY_BYTES), cellCount);
    int start = buffer.position();
    buffer.putShort((short) 0);
    Mutation.SetCell previous = Mutation.SetCell.getDefaultInstance();
    for (int index = 0; index < cellCount; index++) {
      putCell(entry.getMutations(index), previous);
      previous = entry.getMutations(index).getSetCell();
    }
    int length = buffer.position() - start - Short.BYTES;
    if (cellCount > CompactCellReader.getMaxCellCount(entry.getRowKey().size(), length)) {
      buffer.position(start);
      return entry;
    }
    buffer.putShort(start, (short) length);
    return entry.toBuilder().clearMutations().build();
  }

  public ByteString getCells() {
    return UnsafeByteOperations.unsafeWrap(buffer.array(), 0, buffer.position());
  }

  private static boolean hasOnlyCells(MutateRowsRequest.Entry entry) {
    for (int index = 0; index < entry.getMutationsCount(); index++) {
      if (entry.getMutations(index).getSetCell().getFamilyName().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private void reserveSpace(int entryBytes, int cellCount) {
    int requiredBytes = Short.BYTES + entryBytes + cellCount * MAX_CELL_OVERHEAD_BYTES;
    if (buffer.remaining() < requiredBytes) {
      long expectedBytes = Math.min((long) remainingEntryCount * entryBytes, MAX_EXPECTED_BYTES);
      int spareBytes = (int) Math.max(buffer.position(), expectedBytes);
      buffer =
          ByteBuffer.allocate(buffer.position() + requiredBytes + spareBytes).put(buffer.flip());
    }
  }

  private void putCell(Mutation mutation, Mutation.SetCell previous) {
    Mutation.SetCell cell = mutation.getSetCell();
    boolean hasFamily = !cell.getFamilyName().equals(previous.getFamilyName());
    boolean hasTimestamp = cell.getTimestampMicros() != previous.getTimestampMicros();
    boolean isGenerated =
        mutation.getTimestampOrigin() == Mutation.TimestampOrigin.CLIENT_AUTO_GENERATED;
    int flags =
        (hasFamily ? CompactCellReader.HAS_FAMILY : 0)
            | (hasTimestamp ? CompactCellReader.HAS_TIMESTAMP : 0)
            | (isGenerated ? CompactCellReader.IS_TIMESTAMP_GENERATED : 0);
    buffer.put((byte) flags);
    if (hasFamily) {
      putString(ByteString.copyFromUtf8(cell.getFamilyName()));
    }
    if (hasTimestamp) {
      buffer.putLong(cell.getTimestampMicros());
    }
    putString(cell.getColumnQualifier());
    putString(cell.getValue());
  }

  private void putString(ByteString bytes) {
    bytes.copyTo(buffer.putShort((short) bytes.size()));
  }
}
