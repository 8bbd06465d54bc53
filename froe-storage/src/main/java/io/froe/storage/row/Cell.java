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
}
