package io.froe.storage.range.state;

import io.froe.storage.cell.CellSource;
import io.froe.storage.range.file.FileReference;
import java.util.List;

/**
 * Keeps the data files of a view open, without its memtables. A long job must not hold the view
 * itself, because no budget counts a memtable after its flush.
 *
 * @param files oldest first
 */
public record CommittedFiles(List<FileReference> files) implements AutoCloseable {
  public static final CommittedFiles NONE = new CommittedFiles(List.of());

  public List<CellSource> getSources() {
    return files.stream().map(FileReference::getSource).toList();
  }

  @Override
  public void close() {
    files.forEach(FileReference::release);
  }
}
