package io.froe.storage.logsplit;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.MergingCursor;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.logsplit.SlabAllocator.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Pieces that workers have sorted, which every cursor merges. Immutable. */
final class SortedPieces implements CellSource {
  private final List<SortedSegment> pieces;
  private final List<RangeEdit> rangeEdits = new ArrayList<>();

  SortedPieces(List<SortedSegment> pieces) {
    this.pieces = pieces;
    pieces.forEach(piece -> rangeEdits.addAll(piece.getRangeEdits(ReadMode.CACHED_ONLY)));
  }

  static SortedSegment indexPiece(Slice slice, int entryCount) {
    long[] pointers = new long[entryCount];
    for (int index = 0, offset = slice.offset(); index < entryCount; index++) {
      pointers[index] = offset;
      offset += Entries.getLength(slice.slab(), offset);
    }
    return new SortedSegment(new byte[][] {slice.slab()}, pointers);
  }

  /** Merges the pieces, which lie in {@code slabs}, into one array of pointers. */
  SortedSegment mergePieces(byte[][] slabs, int entryCount) {
    long[] pointers = new long[entryCount];
    List<byte[]> slabList = Arrays.asList(slabs);
    int count = 0;
    try (CellCursor cursor = openCursor(ReadMode.SEQUENTIAL)) {
      for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
        pointers[count++] =
            (long) slabList.indexOf(entry.getBuffer()) << Integer.SIZE | entry.getOffset();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("reading pieces in memory failed", e);
    }
    return new SortedSegment(slabs, Arrays.copyOf(pointers, count));
  }

  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return MergingCursor.open(pieces, readMode);
  }

  @Override
  public List<RangeEdit> getRangeEdits(ReadMode readMode) {
    return rangeEdits;
  }
}
