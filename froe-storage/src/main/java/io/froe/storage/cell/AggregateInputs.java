package io.froe.storage.cell;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads and creates the values of {@link EntryType#AGGREGATE_INPUT} entries.
 *
 * <p>A value is an 8-byte operand. A <em>total</em> also has a first sequence, as three varints.
 * Its operand combines all inputs of its cell from that sequence to its own, so a reader ignores
 * those. No delete or GC rule change that applies to the column lies between the two sequences.
 */
public final class AggregateInputs {
  private static final int MAX_SEQUENCE_BYTES = 10 + 10 + 5;

  private AggregateInputs() {}

  /** Fails unless the other methods can read {@code input}, which comes from a file. */
  public static void checkValue(Entry input) throws IOException {
    int end = input.getOffset() + input.getLength();
    int varintCount = 0;
    for (int index = getFirstSequenceOffset(input); index < end; index++) {
      varintCount += input.getBuffer()[index] >= 0 ? 1 : 0;
    }
    if (getFirstSequenceOffset(input) != end
        && (varintCount != 3 || !input.isAfter(getFirstSequence(input)))) {
      throw new IOException("entry=(" + input + ") is neither an aggregate operand nor a total");
    }
  }

  public static long getOperand(Entry input) {
    return Bytes.getBigEndianLong(input.getBuffer(), input.getValueOffset());
  }

  public static boolean isTotal(Entry input) {
    return getFirstSequenceOffset(input) < input.getOffset() + input.getLength();
  }

  /** Returns the sequence of the oldest input that {@code input} includes, which may be itself. */
  public static Sequence getFirstSequence(Entry input) {
    return isTotal(input)
        ? Entry.decodeSequence(input.getBuffer(), getFirstSequenceOffset(input))
        : input.getSequence();
  }

  /** Returns an entry with the key of {@code newest} and a plain operand. */
  public static Entry createOperand(Entry newest, long operand) {
    return replaceValue(newest, Longs.toByteArray(operand), Long.BYTES);
  }

  /** Returns a total with the key of {@code newest}. */
  public static Entry createTotal(Entry newest, long operand, Sequence firstSequence) {
    byte[] value = Arrays.copyOf(Longs.toByteArray(operand), Long.BYTES + MAX_SEQUENCE_BYTES);
    int length = Bytes.putVarint(value, Long.BYTES, firstSequence.epoch());
    length = Bytes.putVarint(value, length, firstSequence.counter());
    length = Bytes.putVarint(value, length, firstSequence.mutationIndex());
    return replaceValue(newest, value, length);
  }

  private static Entry replaceValue(Entry entry, byte[] value, int valueLength) {
    int keyLength = entry.getValueOffset() - entry.getOffset();
    byte[] buffer = new byte[keyLength + valueLength];
    System.arraycopy(entry.getBuffer(), entry.getOffset(), buffer, 0, keyLength);
    System.arraycopy(value, 0, buffer, keyLength, valueLength);
    Bytes.putInt(buffer, 0, buffer.length);
    return Entry.of(buffer, 0);
  }

  private static int getFirstSequenceOffset(Entry input) {
    return input.getValueOffset() + Long.BYTES;
  }
}
