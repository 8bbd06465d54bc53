package io.froe.storage.range;

import com.google.common.collect.ImmutableList;
import io.froe.storage.cell.CellSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An immutable set of a range's sources. Its files stay open, and are not deleted, until its last
 * reference is closed. Thread-safe.
 */
final class RangeView implements AutoCloseable {
  private final ImmutableList<FileReference> committedFiles;
  private final ImmutableList<FileReference> allFiles;
  private final ImmutableList<CellSource> sources;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Creates a view with one reference. Both file lists are oldest first. */
  RangeView(
      List<CellSource> memorySources,
      List<FileReference> committedFiles,
      List<FileReference> uncommittedFiles) {
    this.committedFiles = ImmutableList.copyOf(committedFiles);
    allFiles =
        ImmutableList.<FileReference>builder()
            .addAll(committedFiles)
            .addAll(uncommittedFiles)
            .build();
    ImmutableList.Builder<CellSource> builder = ImmutableList.builder();
    builder.addAll(memorySources);
    for (FileReference file : allFiles.reverse()) {
      file.retain();
      builder.add(file.getSource());
    }
    sources = builder.build();
  }

  /** Returns the files that the catalog names, oldest first. */
  ImmutableList<FileReference> getCommittedFiles() {
    return committedFiles;
  }

  ImmutableList<CellSource> getSources() {
    return sources;
  }

  /** Adds a reference, unless the last one is already closed. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      allFiles.forEach(FileReference::release);
    }
  }
}
