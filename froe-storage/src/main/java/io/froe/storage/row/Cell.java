package io.froe.storage.row;

import com.google.protobuf.ByteString;
import java.util.List;

/** One version of a column, as a read returns it. Only filters add labels. */
public record Cell(
    String family,
    ByteString qualifier,
    long timestampMicros,
    ByteString value,
    List<String> labels) {

  public Cell(String family, ByteString qualifier, long timestampMicros, ByteString value) {
    this(family, qualifier, timestampMicros, value, List.of());
  }

  /** Returns the size of the qualifiers, timestamps and values of {@code cells}. */
  public static long sumBytes(List<Cell> cells) {
    long byteCount = 0;
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      byteCount += cell.qualifier().size() + cell.value().size() + Long.BYTES;
    }
    return byteCount;
  }
}
