package io.froe.protocol.cells;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/**
 * Reads the {@code compact_cells} of a request. As a message, each {@code SetCell} would become
 * eight objects, which take longer to create and to visit than the rest of its write.
 *
 * <pre>
 * for each entry without mutations: u32 little-endian length, and in that length the cells:
 *   u8 flags
 *   if HAS_FAMILY: varint length, family name; otherwise that of the entry's previous cell
 *   if HAS_TIMESTAMP: varint timestamp; otherwise that of the previous cell, or 0
 *   varint length, qualifier, varint length, value
 * </pre>
 *
 * <p>Not thread-safe.
 */
public final class CompactCellReader {
  /** Stored with their row keys, cells take at most about this multiple of their compact form. */
  public static final int MAX_EXPANSION = 8;

  static final int HAS_FAMILY = 1;
  static final int HAS_TIMESTAMP = 2;
  static final int IS_TIMESTAMP_GENERATED = 4;

  private static final int STORED_CELL_OVERHEAD_BYTES = 40;

  /** Receives the fields of a {@code SetCell}. */
  public interface CellConsumer<E extends Exception> {
    void acceptCell(
        String familyName,
        ByteString qualifier,
        long timestampMicros,
        boolean isTimestampGenerated,
        ByteString value)
        throws E;
  }

  private final ByteString compactCells;
  private final CodedInputStream input;

  public CompactCellReader(ByteString compactCells) {
    this.compactCells = compactCells;
    input = openInput(compactCells);
  }

  /** Returns the cells of the next entry without mutations; none after the end. */
  public ByteString readEntry() throws IOException {
    if (input.isAtEnd()) {
      return ByteString.EMPTY;
    }
    int length = input.readFixed32();
    int start = input.getTotalBytesRead();
    input.skipRawBytes(length);
    return compactCells.substring(start, start + length);
  }

  /** Passes on the cells that {@link #readEntry} has returned for a key of {@code rowKeyLength}. */
  public static <E extends Exception> void readCells(
      ByteString cells, int rowKeyLength, CellConsumer<E> consumer) throws IOException, E {
    CodedInputStream input = openInput(cells);
    String familyName = "";
    long timestampMicros = 0;
    for (int cellCount = 1; !input.isAtEnd(); cellCount++) {
      if (!allowsCellCount(cellCount, rowKeyLength, cells.size())) {
        throw new IOException(
            "cellCount=%d is too high for length=%d and rowKeyLength=%d"
                .formatted(cellCount, cells.size(), rowKeyLength));
      }
      int flags = input.readRawByte();
      familyName = (flags & HAS_FAMILY) == 0 ? familyName : input.readString();
      timestampMicros = (flags & HAS_TIMESTAMP) == 0 ? timestampMicros : input.readInt64();
      consumer.acceptCell(
          familyName,
          input.readBytes(),
          timestampMicros,
          (flags & IS_TIMESTAMP_GENERATED) != 0,
          input.readBytes());
    }
  }

  /** The entry's own message accounts for the memory of its first cell. */
  static boolean allowsCellCount(int cellCount, int rowKeyLength, int compactBytes) {
    return (cellCount - 1L) * (STORED_CELL_OVERHEAD_BYTES + rowKeyLength)
        <= (long) MAX_EXPANSION * compactBytes;
  }

  private static CodedInputStream openInput(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return input;
  }
}
