package io.froe.storage.row;

import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * The work that one attempt of a request may do. Every loop whose length a request or a stored row
 * controls counts its steps here; a step is about one move of a cursor. Not thread-safe.
 */
public final class ReadBudget {
  /** The limit of a whole attempt on a network thread: about a millisecond. */
  private static final long MAX_CACHED_ONLY_STEPS = 1 << 14;

  /** The limit for each row in {@link ReadMode#BLOCKING_SMALL_ROWS}. */
  private static final long MAX_SMALL_ROW_STEPS = 1 << 20;

  private static final long CHECK_INTERVAL_STEPS = 1 << 12;
  private static final int BYTES_PER_STEP = 128;

  private final ReadMode mode;
  private final BooleanSupplier isAbandoned;
  private long stepCount;
  private long nextCheckStepCount = CHECK_INTERVAL_STEPS;
  private long rowStartStepCount;

  /** Creates the budget of a read that nobody can abandon. */
  public ReadBudget(ReadMode mode) {
    this(mode, () -> false);
  }

  /**
   * Creates a budget.
   *
   * @param isAbandoned returns whether the request was cancelled or has passed its deadline
   */
  public ReadBudget(ReadMode mode, BooleanSupplier isAbandoned) {
    this.mode = mode;
    this.isAbandoned = isAbandoned;
  }

  public ReadMode getMode() {
    return mode;
  }

  public long getStepCount() {
    return stepCount;
  }

  /**
   * Counts work before it is done.
   *
   * @throws WouldBlockException if the mode does not allow that much
   * @throws ReadAbandonedException if nobody waits for the result
   */
  public void consumeSteps(long count) throws IOException {
    stepCount += count;
    if (stepCount > nextCheckStepCount) {
      checkLimits();
    }
  }

  /** Counts a copy of {@code byteCount} bytes. */
  public void consumeBytes(long byteCount) throws IOException {
    consumeSteps(byteCount / BYTES_PER_STEP);
  }

  /**
   * Counts an upper bound that may be far above the real work. It keeps the work off network
   * threads, but does not make the row a large one.
   */
  public void consumeEstimatedSteps(long count) throws IOException {
    rowStartStepCount += count;
    consumeSteps(count);
  }

  public void checkNotAbandoned() throws ReadAbandonedException {
    if (isAbandoned.getAsBoolean()) {
      throw new ReadAbandonedException(stepCount);
    }
  }

  /** Starts the limit of the next row. */
  public void startRow() {
    rowStartStepCount = stepCount;
  }

  private void checkLimits() throws IOException {
    nextCheckStepCount = stepCount + CHECK_INTERVAL_STEPS;
    checkNotAbandoned();
    if ((mode == ReadMode.CACHED_ONLY && stepCount > MAX_CACHED_ONLY_STEPS)
        || (mode == ReadMode.BLOCKING_SMALL_ROWS
            && stepCount - rowStartStepCount > MAX_SMALL_ROW_STEPS)) {
      throw new WouldBlockException();
    }
  }
}
