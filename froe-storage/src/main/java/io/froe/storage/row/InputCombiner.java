package io.froe.storage.row;

import io.froe.storage.cell.AggregateInputs;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.cell.Sequence;
import java.io.IOException;

/** Combines consecutive inputs of one aggregate cell. */
final class InputCombiner {
  /** The combination of the inputs from {@code firstSequence} on. */
  record Total(long operand, Sequence firstSequence) {}

  private InputCombiner() {}

  /**
   * Combines {@code newest}, a view of its own that {@code walker} has just passed, with the older
   * inputs of its cell that are after {@code floor}, and moves {@code walker} past those.
   */
  static Total consumeInputs(EntryWalker walker, Entry newest, Family family, Sequence floor)
      throws IOException {
    Aggregator aggregator = family.aggregator();
    if (aggregator == null) {
      throw new IOException("entry=(" + newest + ") is in a family that has no aggregator");
    }
    Sequence firstSequence = skipIncludedInputs(walker, newest);
    long operand = AggregateInputs.getOperand(newest);
    for (Entry input; (input = walker.consumeOlderWrite(newest, floor)) != null; ) {
      firstSequence = skipIncludedInputs(walker, input);
      operand = aggregator.combine(operand, AggregateInputs.getOperand(input));
    }
    return new Total(operand, firstSequence);
  }

  /** Moves past the inputs that {@code input} includes, and returns the first one's sequence. */
  private static Sequence skipIncludedInputs(EntryWalker walker, Entry input) throws IOException {
    AggregateInputs.checkValue(input);
    Sequence first = AggregateInputs.getFirstSequence(input);
    if (AggregateInputs.isTotal(input) && walker.isAtWriteAfter(input, first.getPredecessor())) {
      walker.skipTo(SeekKeys.atSequence(input, first.getPredecessor()));
    }
    return first;
  }
}
