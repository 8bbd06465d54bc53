package io.froe.server.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of a filter during one pass over the batches of a row. Not thread-safe.
 *
 * <p>A condition needs its predicate's result before its first output. If the first batch does not
 * decide it, the pass produces nothing, and the row is passed again once the result is known.
 */
final class RowPass {
  private final List<Runnable> resetActions = new ArrayList<>();
  private long rowNumber;
  private int batchCount;
  private boolean isLastBatch;
  private boolean isOutputInvalid;
  private boolean needsRestart;
  private boolean isLimitReached;

  /** A result that holds for all passes of a row. */
  final class Decision {
    private long decidedRowNumber;
    private boolean result;

    /** Calls {@code test} once for each row. */
    boolean evaluateOnce(BooleanSupplier test) {
      if (decidedRowNumber != rowNumber) {
        result = test.getAsBoolean();
        decidedRowNumber = rowNumber;
      }
      return result;
    }

    /** Returns whether any batch of the row matches, or null if this pass cannot use the result. */
    @Nullable Boolean evaluatePredicate(BooleanSupplier matchesBatch) {
      if (decidedRowNumber == rowNumber) {
        return result;
      }
      result = !isOutputInvalid && matchesBatch.getAsBoolean();
      if (isOutputInvalid) {
        return null; // An earlier or nested condition is undecided, so the input was incomplete.
      }
      boolean isDecided = result || isLastBatch;
      if (isDecided) {
        decidedRowNumber = rowNumber;
        needsRestart = batchCount > 1;
      }
      isOutputInvalid = !isDecided || needsRestart;
      return isOutputInvalid ? null : Boolean.valueOf(result);
    }
  }

  /** Registers an action that resets a step before each pass. */
  void addResetAction(Runnable action) {
    resetActions.add(action);
  }

  void startRow() {
    rowNumber++;
    startPass();
  }

  void startPass() {
    batchCount = 0;
    needsRestart = false;
    isLimitReached = false;
    resetActions.forEach(Runnable::run);
  }

  void startBatch(boolean isLast) {
    batchCount++;
    isLastBatch = isLast;
    isOutputInvalid = false;
  }

  boolean needsRestart() {
    return needsRestart;
  }

  boolean isOutputInvalid() {
    return isOutputInvalid;
  }

  /** Records that a cell limit through which all output flows passes no further cell. */
  void markLimitReached() {
    isLimitReached = true;
  }

  boolean isRowComplete() {
    return isLimitReached && !isOutputInvalid;
  }
}
