package io.froe.storage.row;

import io.froe.storage.cell.CellRun;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the runs of several sources, and divides a run only where another source has a cell
 * between two of its own. Not thread-safe.
 */
final class RunMerger {
  private static final int CELLS_PER_STEP = 8;

  /** A run without cells stands for a block, or as many entries, that a cursor has passed. */
  private static final int STEPS_PER_EMPTY_RUN = 64;

  private final ReadBudget budget;
  private final List<EntryWalker> walkers = new ArrayList<>();

  /** A binary min-heap of the inputs that have a run. */
  private final Input[] heap;

  private int heapSize;
  private boolean isSmallestChanged;
  private boolean skipsColumn;

  private static final class Input {
    final RunCursor cursor;
    CellRun run;
    int startIndex;

    Input(RunCursor cursor, CellRun run) {
      this.cursor = cursor;
      this.run = run;
    }
  }

  RunMerger(List<CellSource> sources, RunRequest request, ReadBudget budget) throws IOException {
    this.budget = budget;
    heap = new Input[sources.size()];
    for (CellSource source : sources) {
      RunCursor cursor = source.openRunCursor(request);
      if (cursor == null) {
        EntryWalker walker =
            EntryWalker.openWalker(
                List.of(source),
                request.endKey(),
                request.selection(),
                request.bufferBytes(),
                budget);
        walkers.add(walker);
        cursor = new EntryRunCursor(walker, request);
      }
      CellRun run = cursor.nextRun(/* skipsColumn= */ false);
      if (run != null) {
        heap[heapSize++] = new Input(cursor, run);
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index);
    }
  }

  /** Returns the run with the first cell or position that is not consumed, or null at the end. */
  @Nullable CellRun getRun() throws IOException {
    if (isSmallestChanged) {
      isSmallestChanged = false;
      replaceSmallest();
    }
    return heapSize == 0 ? null : heap[0].run;
  }

  /** Returns the index of that cell in its run. */
  int getStartIndex() {
    return heap[0].startIndex;
  }

  /**
   * Returns the end of the run's cells that have descending timestamps, and that follow each other
   * in the merged order.
   */
  int findEndIndex() {
    CellRun run = heap[0].run;
    long boundMicros = Long.MIN_VALUE;
    for (int child = 1; child <= 2 && child < heapSize; child++) {
      CellRun other = heap[child].run;
      if (compareColumns(run, other) == 0) {
        boundMicros =
            other.getCount() == 0
                ? Long.MAX_VALUE
                : Math.max(boundMicros, other.getTimestamp(heap[child].startIndex));
      }
    }
    int index = getStartIndex();
    long previousMicros = run.getTimestamp(index++);
    for (; index < run.getCount(); index++) {
      long timestamp = run.getTimestamp(index);
      if (timestamp >= previousMicros || timestamp <= boundMicros) {
        break;
      }
      previousMicros = timestamp;
    }
    return index;
  }

  void loadValues() throws IOException {
    heap[0].cursor.loadValues();
  }

  /** Consumes the run up to {@code endIndex}. It stays readable until the next {@link #getRun}. */
  void consumeCells(int endIndex) {
    heap[0].startIndex = endIndex;
    isSmallestChanged = true;
    skipsColumn = false;
  }

  /** Consumes the run, and allows its source to omit the rest of its column. */
  void skipColumn() {
    consumeCells(heap[0].run.getCount());
    skipsColumn = true;
  }

  void close() {
    walkers.forEach(EntryWalker::close);
  }

  private void replaceSmallest() throws IOException {
    Input input = heap[0];
    int count = input.run.getCount();
    budget.consumeSteps(count == 0 && !input.run.needsEntries() ? STEPS_PER_EMPTY_RUN : 1);
    if (input.startIndex == count) {
      budget.consumeSteps(count / CELLS_PER_STEP);
      CellRun run = input.cursor.nextRun(skipsColumn);
      input.startIndex = 0;
      if (run == null) {
        heap[0] = heap[--heapSize];
      } else if (run != input.run) {
        input.run = run;
      }
    }
    siftDown(0);
  }

  private void siftDown(int index) throws IOException {
    for (int child = 2 * index + 1; child < heapSize; index = child, child = 2 * index + 1) {
      if (child + 1 < heapSize && isBelow(heap[child + 1], heap[child])) {
        child++;
      }
      Input input = heap[index];
      if (!isBelow(heap[child], input)) {
        return;
      }
      heap[index] = heap[child];
      heap[child] = input;
    }
  }

  private static int compareColumns(CellRun left, CellRun right) {
    int order = left.compareRow(right);
    return order != 0 ? order : left.getColumn().compareName(right.getColumn());
  }

  /** A position without cells precedes the cells of its column, as a delete does. */
  private static boolean isBelow(Input left, Input right) throws IOException {
    int order = compareColumns(left.run, right.run);
    if (order != 0 || left.run.getCount() == 0 || right.run.getCount() == 0) {
      return order != 0 ? order < 0 : left.run.getCount() < right.run.getCount();
    }
    long leftMicros = left.run.getTimestamp(left.startIndex);
    long rightMicros = right.run.getTimestamp(right.startIndex);
    return leftMicros != rightMicros
        ? leftMicros > rightMicros
        : left.cursor
                .getSequence(left.startIndex)
                .compareTo(right.cursor.getSequence(right.startIndex))
            > 0;
  }
}
