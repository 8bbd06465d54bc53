package io.froe.storage.row;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.storage.cell.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the cells of one row into objects. Not thread-safe. */
final class CellCollector implements CellSink {
  /**
   * A cell that shares a block keeps all of it in memory. Past this many blocks, cells are copied.
   */
  private static final int MAX_SHARED_BLOCK_COUNT = 16;

  /** A value of this size fills most of its block. */
  private static final int MIN_SHARED_VALUE_BYTES = 16 << 10;

  private List<Cell> cells = new ArrayList<>(1);
  private byte @Nullable [] lastBlock;
  private int blockCount;

  @Override
  public void addCell(Family family, Entry cell, boolean startsColumn) {
    if (cell.getBuffer() != lastBlock) {
      lastBlock = cell.getBuffer();
      blockCount++;
    }
    ByteString qualifier = cell.getQualifier();
    ByteString value = cell.getValue();
    boolean isLargeValue = value.size() >= MIN_SHARED_VALUE_BYTES;
    // The qualifier of a cell whose value a filter strips must not keep that value in memory.
    if (isLargeValue || blockCount > MAX_SHARED_BLOCK_COUNT) {
      qualifier = UnsafeByteOperations.unsafeWrap(qualifier.toByteArray());
      value = isLargeValue ? value : UnsafeByteOperations.unsafeWrap(value.toByteArray());
    }
    cells.add(new Cell(family.name(), qualifier, cell.getTimestamp(), value));
  }

  /** Returns the cells that were added since the last call. */
  List<Cell> takeCells() {
    List<Cell> batch = cells;
    cells = new ArrayList<>(0);
    return batch;
  }
}
