package io.froe.storage.logsplit;

import io.froe.protocol.DataFile;
import io.froe.protocol.SequenceNumber;
import io.froe.storage.cell.CellSource;
import java.io.IOException;
import java.util.List;

/** Writes replayed edits that do not fit in memory to data files of their range. */
@FunctionalInterface
public interface SpillWriter {
  /** Synced, uncommitted files. After {@code releaseAction}, the catalog may delete them. */
  record Spill(List<DataFile> files, Runnable releaseAction) {}

  /** Blocks. Each call writes a new file. */
  Spill writeEntries(CellSource entries, SequenceNumber lastSequence) throws IOException;
}
