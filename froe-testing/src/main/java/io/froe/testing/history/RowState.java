package io.froe.testing.history;

import org.jspecify.annotations.Nullable;

/**
 * The content of one row, and its sequential specification. Zero means an absent cell.
 *
 * <p>Except for a put of small cells, every blind write and successful compare-and-set also adds an
 * amount that is derived from its id to {@code sum}. So a later read reveals a lost or repeated
 * write even if it was overwritten.
 *
 * @param register the id of the last put or compare-and-set
 * @param stampedRegister the id of the last put with a server-assigned timestamp, or of small
 *     cells; a workload has only one of these kinds
 * @param counter the total of the increments
 */
public record RowState(long register, long stampedRegister, long counter, long sum) {
  public static final RowState EMPTY = new RowState(0, 0, 0, 0);

  /** Returns a positive 36-bit amount, so that different sets of ids have different totals. */
  static long computeAmount(long id) {
    return 1 + (mixBits(id) >>> 28);
  }

  static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }

  /** Returns the next state, or null if {@code operation} cannot have had its result here. */
  @Nullable RowState applyOperation(Operation operation) {
    long id = operation.id();
    long amount = computeAmount(id);
    boolean hasResult = operation.outcome() == Outcome.ACKNOWLEDGED;
    return switch (operation.kind()) {
      case READ -> equals(operation.observedState()) ? this : null;
      case PUT -> new RowState(id, stampedRegister, counter, sum + amount);
      case PUT_WITH_SERVER_TIME -> new RowState(register, id, counter, sum + amount);
      case PUT_SMALL_CELLS -> new RowState(register, id, counter, sum);
      case DELETE_CELLS -> new RowState(0, stampedRegister, counter, sum + amount);
      case DELETE_ROW, DROP_ROW_RANGE -> EMPTY;
      case INCREMENT ->
          hasResult && operation.result() != counter + amount
              ? null
              : new RowState(register, stampedRegister, counter + amount, sum);
      case COMPARE_AND_SET -> {
        boolean isMatch = register == operation.expectedRegister();
        if (hasResult && isMatch != (operation.result() == 1)) {
          yield null;
        }
        yield isMatch ? new RowState(id, stampedRegister, counter, sum + amount) : this;
      }
    };
  }

  long computeHash() {
    return mixBits(mixBits(mixBits(mixBits(register + 1) + stampedRegister) + counter) + sum);
  }
}
