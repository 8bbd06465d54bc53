package io.froe.storage.range.state;

import com.google.common.collect.ImmutableList;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.file.TimeRangePruner;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of a range's sources. Its files stay open, and are not deleted, until its last
 * reference is closed. Thread-safe.
 */
public final class RangeView implements AutoCloseable {
  private final List<WriteBuffer> buffers;
  private final @Nullable RecoveredRun run;
  private final ImmutableList<FileReference> committedFiles;
  private final ImmutableList<FileReference> allFiles;
  private final ImmutableList<CellSource> sources;
  private final int throttledFileCount;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Creates a view with one reference. Both file lists are oldest first. */
  RangeView(
      List<WriteBuffer> buffers,
      @Nullable RecoveredRun run,
      List<FileReference> committedFiles,
      List<FileReference> uncommittedFiles,
      int throttledFileCount) {
    this.throttledFileCount = throttledFileCount;
    this.buffers = buffers;
    this.run = run;
    this.committedFiles = ImmutableList.copyOf(committedFiles);
    allFiles =
        ImmutableList.<FileReference>builder()
            .addAll(committedFiles)
            .addAll(uncommittedFiles)
            .build();
    ImmutableList.Builder<CellSource> builder = ImmutableList.builder();
    buffers.forEach(buffer -> builder.addAll(buffer.getSources()));
    if (run != null) {
      builder.addAll(run.sources());
    }
    for (FileReference file : allFiles.reverse()) {
      file.retain();
      builder.add(file.getSource());
    }
    sources = builder.build();
  }

  /** Returns the buffers whose edits are in no committed file, newest first. */
  public List<WriteBuffer> getUnflushedBuffers() {
    return buffers;
  }

  public boolean hasRecoveredRun() {
    return run != null;
  }

  public RangeStatistics getStatistics(long readCount, long changeBytes) {
    long memoryBytes = changeBytes + (run == null ? 0 : run.memoryBytes());
    long editCount = 0;
    long editBytes = 0;
    long oldestLogPosition = RangeStatistics.NO_LOG_POSITION;
    for (WriteBuffer buffer : buffers) {
      memoryBytes += buffer.getMemoryBytes();
      editCount += buffer.getEditCount();
      editBytes += buffer.getEditBytes();
      oldestLogPosition = Math.min(oldestLogPosition, buffer.getOldestLogPosition());
    }
    return new RangeStatistics(
        memoryBytes,
        editCount,
        editBytes,
        oldestLogPosition,
        committedFiles.size(),
        throttledFileCount,
        committedFiles.stream().mapToLong(FileReference::getEstimatedBytes).sum(),
        buffers.get(0).getLastCounter(),
        readCount,
        run != null);
  }

  /** Returns the files that the catalog names, oldest first. */
  public ImmutableList<FileReference> getCommittedFiles() {
    return committedFiles;
  }

  /** Returns the committed files, which stay open until the caller closes the result. */
  public CommittedFiles retainCommittedFiles() {
    committedFiles.forEach(FileReference::retain);
    return new CommittedFiles(committedFiles);
  }

  /** Returns the heap of the range edits of all sources, which it loads. Blocks. */
  public long sumRangeEditBytes() throws IOException {
    long byteCount = 0;
    for (CellSource source : sources) {
      for (RangeEdit edit : source.getRangeEdits(ReadMode.BLOCKING).toList()) {
        byteCount += edit.getMemoryBytes();
      }
    }
    return byteCount;
  }

  /** Returns the sources that can affect a read with {@code hints}. */
  ImmutableList<CellSource> selectSources(ReadHints hints, TableSchema schema) {
    if (hints.startMicros() <= 0 && hints.endMicros() == Long.MAX_VALUE) {
      return sources;
    }
    List<CellSource> selected =
        new ArrayList<>(sources.subList(0, sources.size() - committedFiles.size()));
    new TimeRangePruner(hints, schema).addSources(committedFiles, selected);
    return ImmutableList.copyOf(selected);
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
