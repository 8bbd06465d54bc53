package io.froe.storage.series;

import static java.util.Objects.requireNonNull;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.ColumnName;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.cell.Sequence;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The selected chunks of one block, as runs. Not thread-safe. */
public final class ChunkRunCursor implements RunCursor {
  private final ChunkDirectory directory;
  private final ChunkDecoder decoder;
  private final CellRun run = new CellRun();
  private int chunk = -1;
  private int nextChunk;

  public ChunkRunCursor(ChunkDirectory directory, RunRequest request) throws IOException {
    this.directory = directory;
    decoder = new ChunkDecoder(directory, request.selection(), request.endKey());
    nextChunk = directory.findChunkOfRow(directory.rows.findLowerBound(request.startKey()));
  }

  @Override
  public @Nullable CellRun nextRun(boolean skipsColumn) throws IOException {
    while (skipsColumn && chunk >= 0 && isNextChunkInColumn()) {
      nextChunk++;
    }
    nextChunk = decoder.findSelectedChunk(nextChunk);
    if (nextChunk == directory.getChunkCount()) {
      return null;
    }
    chunk = nextChunk++;
    Slices rows = directory.rows;
    int row = directory.getRowIndex(chunk);
    run.setRow(rows.getBuffer(), rows.getStart(row), rows.getLength(row));
    ColumnName name = requireNonNull(decoder.findColumnName(chunk));
    if (directory.columnNames.getType(directory.getColumnIndex(chunk)) == EntryType.PUT) {
      long[] timestamps = decoder.getNumbers(ChunkDirectory.TIMESTAMP, chunk);
      run.setCells(name, timestamps, 0, timestamps.length);
    } else {
      run.setPosition(name, /* hasOtherEntries= */ true);
    }
    return run;
  }

  private boolean isNextChunkInColumn() {
    return nextChunk < directory.getChunkCount()
        && directory.getRowIndex(nextChunk) == directory.getRowIndex(chunk)
        && directory.getColumnIndex(nextChunk) == directory.getColumnIndex(chunk);
  }

  @Override
  public void loadValues() throws IOException {
    decoder.getValues(chunk).setValuesOf(run, 0);
  }

  @Override
  public Sequence getSequence(int index) throws IOException {
    return new Sequence(
        decoder.getNumbers(ChunkDirectory.EPOCH, chunk)[index],
        decoder.getNumbers(ChunkDirectory.COUNTER, chunk)[index],
        (int) decoder.getNumbers(ChunkDirectory.MUTATION_INDEX, chunk)[index]);
  }
}
