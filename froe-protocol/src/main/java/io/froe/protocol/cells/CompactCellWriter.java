package io.froe.protocol.cells;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Moves cells from the entries of a request to its {@code compact_cells}, whose layout {@link
 * CompactCellReader} describes. Not thread-safe.
 */
public final class CompactCellWriter {
  /** A larger entry would lose more by the copy than it gains in the parser. */
  private static final int MAX_ENTRY_BYTES = 16 << 10;

  private static final int MAX_EXPECTED_BYTES = 256 << 10;

  private byte[] buffer = {};
  private int length;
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
    // The compact form of a cell is never longer than its message.
    int start = length + Integer.BYTES;
    if (start + entry.getSerializedSize() > buffer.length) {
      long expectedBytes = (long) remainingEntryCount * entry.getSerializedSize();
      int spareBytes = (int) Math.max(length, Math.min(expectedBytes, MAX_EXPECTED_BYTES));
      buffer = Arrays.copyOf(buffer, start + entry.getSerializedSize() + spareBytes);
    }
    int rowBytes = writeCells(entry, start);
    if (!CompactCellReader.allowsCellCount(cellCount, entry.getRowKey().size(), rowBytes)) {
      return entry;
    }
    ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN).putInt(length, rowBytes);
    length = start + rowBytes;
    return entry.toBuilder().clearMutations().build();
  }

  public ByteString getCells() {
    return UnsafeByteOperations.unsafeWrap(buffer, 0, length);
  }

  private static boolean hasOnlyCells(MutateRowsRequest.Entry entry) {
    for (int index = 0; index < entry.getMutationsCount(); index++) {
      if (entry.getMutations(index).getSetCell().getFamilyName().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private int writeCells(MutateRowsRequest.Entry entry, int start) {
    CodedOutputStream output = CodedOutputStream.newInstance(buffer, start, buffer.length - start);
    Mutation.SetCell previous = Mutation.SetCell.getDefaultInstance();
    try {
      for (int index = 0; index < entry.getMutationsCount(); index++) {
        writeCell(entry.getMutations(index), previous, output);
        previous = entry.getMutations(index).getSetCell();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("compact cells are longer than their entry", e);
    }
    return output.getTotalBytesWritten();
  }

  private static void writeCell(
      Mutation mutation, Mutation.SetCell previous, CodedOutputStream output) throws IOException {
    Mutation.SetCell cell = mutation.getSetCell();
    boolean hasFamily = !cell.getFamilyName().equals(previous.getFamilyName());
    boolean hasTimestamp = cell.getTimestampMicros() != previous.getTimestampMicros();
    boolean isGenerated =
        mutation.getTimestampOrigin() == Mutation.TimestampOrigin.CLIENT_AUTO_GENERATED;
    output.writeRawByte(
        (hasFamily ? CompactCellReader.HAS_FAMILY : 0)
            | (hasTimestamp ? CompactCellReader.HAS_TIMESTAMP : 0)
            | (isGenerated ? CompactCellReader.IS_TIMESTAMP_GENERATED : 0));
    if (hasFamily) {
      output.writeStringNoTag(cell.getFamilyName());
    }
    if (hasTimestamp) {
      output.writeInt64NoTag(cell.getTimestampMicros());
    }
    output.writeBytesNoTag(cell.getColumnQualifier());
    output.writeBytesNoTag(cell.getValue());
  }
}
