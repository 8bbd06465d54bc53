package io.froe.storage.logsplit;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds log records and piece blocks. */
public final class TestEdits {
  private TestEdits() {}

  static byte[] createPut(long epoch, long counter) {
    ByteString row = ByteString.copyFromUtf8("row" + counter % 7);
    return createEdit(epoch, counter, row, EntryType.PUT, 0, null);
  }

  public static byte[] createEdit(
      long epoch, long counter, ByteString row, EntryType type, long timestamp, WriteToken token) {
    EditEncoder encoder = new EditEncoder();
    encoder.beginEdit(row, token, ByteString.EMPTY);
    try {
      encoder.addMutation(
          type, 1, ByteString.EMPTY, timestamp, ByteString.copyFromUtf8("v" + counter));
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
    return finishRecord(encoder, epoch, counter);
  }

  private static byte[] finishRecord(EditEncoder encoder, long epoch, long counter) {
    encoder.finishEdit(epoch, counter, 0);
    return Arrays.copyOfRange(
        encoder.getBuffer(), encoder.getOffset(), encoder.getOffset() + encoder.getLength());
  }

  /** Returns an edit of one row with {@code cellCount} empty cells, in distinct columns. */
  public static byte[] createWideEdit(long epoch, long counter, int keyLength, int cellCount)
      throws InvalidRequestException {
    EditEncoder encoder = new EditEncoder();
    String row = Strings.padStart(Long.toString(counter), keyLength, '0');
    encoder.beginEdit(ByteString.copyFromUtf8(row), null, ByteString.EMPTY);
    for (int i = 0; i < cellCount; i++) {
      encoder.addMutation(
          EntryType.PUT, 1, ByteString.copyFromUtf8(Integer.toString(i)), 0, ByteString.EMPTY);
    }
    return finishRecord(encoder, epoch, counter);
  }

  public static byte[] createBlock(List<byte[]> records) {
    byte[] block = new byte[5 + records.stream().mapToInt(record -> record.length + 5).sum()];
    int position = PieceBlock.HEADER_LENGTH;
    for (byte[] record : records) {
      position = Bytes.putVarint(block, position, record.length);
      System.arraycopy(record, 0, block, position, record.length);
      position += record.length;
    }
    PieceBlock.writeHeader(block, position);
    return Arrays.copyOf(block, position);
  }

  static BlockDecoder decodeRecords(List<byte[]> records) throws IOException {
    BlockDecoder decoder = new BlockDecoder();
    byte[] block = createBlock(records);
    decoder.decodeBlock(block, 0, block.length);
    return decoder;
  }

  static BlockDecoder decodePuts(long epoch, long... counters) throws IOException {
    return decodeRecords(
        Arrays.stream(counters).mapToObj(counter -> createPut(epoch, counter)).toList());
  }

  public static List<Entry> readEntries(Entry first, EntryStream rest) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = first; entry != null; entry = rest.next()) {
      entries.add(entry.duplicate());
    }
    return entries;
  }
}
