package io.froe.storage.range;

import static com.google.common.base.Preconditions.checkState;

import io.froe.protocol.DataFile;
import io.froe.storage.cell.CellSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The places that hold a range's edits, from newest to oldest: the active memtable, the frozen
 * memtable of a flush, the recovered run, and the committed files.
 *
 * <p>Invariant: each change publishes one new view that holds the same edits as the previous one,
 * or more. Guarded by the range lock, except for {@link #acquireView}.
 */
final class RangeLayers {
  private final RangeContext context;
  private final List<FileReference> files = new ArrayList<>();
  private WriteBuffer activeBuffer = new WriteBuffer();
  private @Nullable WriteBuffer frozenBuffer;
  private @Nullable RecoveredRun run;
  private List<FileReference> runFiles = List.of();

  /** Null once the layers are released. */
  private volatile @Nullable RangeView view;

  RangeLayers(RangeContext context, List<DataFile> committedFiles) {
    this.context = context;
    files.addAll(openFiles(committedFiles));
    view = new RangeView(List.of(activeBuffer.memtable), files, runFiles);
  }

  /** Returns the current view, which the caller closes; null if the layers are released. */
  @Nullable RangeView acquireView() {
    RangeView current = view;
    while (current != null && !current.tryRetain()) {
      current = view;
    }
    return current;
  }

  WriteBuffer getActiveBuffer() {
    return activeBuffer;
  }

  /** Returns the buffers whose edits are in no committed file. */
  List<WriteBuffer> getUnflushedBuffers() {
    return frozenBuffer == null ? List.of(activeBuffer) : List.of(activeBuffer, frozenBuffer);
  }

  @Nullable RecoveredRun getRun() {
    return run;
  }

  /** Returns the committed files, oldest first. The list is valid while the lock is held. */
  List<FileReference> getFiles() {
    return Collections.unmodifiableList(files);
  }

  void addRun(RecoveredRun recoveredRun) {
    run = recoveredRun;
    runFiles = openFiles(recoveredRun.files());
    context.memoryBytes.addAndGet(recoveredRun.memoryBytes());
    publishView();
  }

  /** Starts a new memtable, and returns the previous one. */
  WriteBuffer freezeActiveBuffer() {
    checkState(frozenBuffer == null, "the previous frozen memtable is not flushed");
    WriteBuffer buffer = activeBuffer;
    frozenBuffer = buffer;
    activeBuffer = new WriteBuffer();
    publishView();
    return buffer;
  }

  /** Replaces the frozen memtable and the run by the files of their committed flush. */
  void completeFlush(List<DataFile> flushedFiles) {
    files.addAll(openFiles(flushedFiles));
    releaseFrozenLayers();
    publishView();
  }

  /** Replaces adjacent {@code inputs} by the {@code outputs} of their committed compaction. */
  void completeCompaction(List<FileReference> inputs, List<DataFile> outputs) {
    int index = Collections.indexOfSubList(files, inputs);
    checkState(index >= 0, "the inputs of a compaction are no longer among the range's files");
    files.subList(index, index + inputs.size()).clear();
    files.addAll(index, openFiles(outputs));
    publishView();
  }

  /** Frees all memory and files, except for what running reads still use. */
  void releaseAll() {
    releaseFrozenLayers();
    context.memoryBytes.addAndGet(-activeBuffer.accountedBytes);
    activeBuffer = new WriteBuffer();
    files.clear();
    replaceView(null);
  }

  private void releaseFrozenLayers() {
    if (frozenBuffer != null) {
      context.memoryBytes.addAndGet(-frozenBuffer.accountedBytes);
      frozenBuffer = null;
    }
    if (run != null) {
      context.memoryBytes.addAndGet(-run.memoryBytes());
      run.releaseAction().run();
      run = null;
      runFiles = List.of();
    }
  }

  private List<FileReference> openFiles(List<DataFile> descriptors) {
    return descriptors.stream().map(file -> new FileReference(context.openFiles, file)).toList();
  }

  private void publishView() {
    List<CellSource> memorySources = new ArrayList<>();
    getUnflushedBuffers().forEach(buffer -> memorySources.add(buffer.memtable));
    if (run != null) {
      memorySources.addAll(run.sources());
    }
    replaceView(new RangeView(memorySources, files, runFiles));
  }

  private void replaceView(@Nullable RangeView newView) {
    RangeView oldView = view;
    view = newView;
    if (oldView != null) {
      oldView.close();
    }
  }
}
