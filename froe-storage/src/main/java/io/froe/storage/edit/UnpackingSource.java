package io.froe.storage.edit;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.ForwardingSource;
import io.froe.storage.cell.ReadMode;

/**
 * Shows the cells of a source in place of its packed entries, of which a row has at most one. See
 * {@link EditPacker}. Thread-safe.
 */
public record UnpackingSource(CellSource source) implements ForwardingSource {
  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return new UnpackingCursor(source.openCursor(readMode));
  }
}
