package io.froe.client;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Receives the cells of a scan in order, one call at a time, on network threads. It must not block.
 *
 * <p>The byte strings stay valid, but share a page of the scan: copy the ones that are kept long.
 */
public interface CellVisitor {
  /** Starts a row, of which at least one cell follows. */
  void visitRow(ByteString rowKey);

  void visitCell(
      String family,
      ByteString qualifier,
      long timestampMicros,
      ByteString value,
      List<String> labels);
}
