package io.froe.storage.cell;

/**
 * The position of a mutation in its row's history.
 *
 * <p>A read point is also a sequence: a read sees the entries at or before it.
 */
public record Sequence(long epoch, long counter, int mutationIndex)
    implements Comparable<Sequence> {
  /** Precedes every edit, because counters start at 1. */
  public static final Sequence MIN = new Sequence(0, 0, 0);

  /** Follows every edit. As a read point, it selects the latest applied state. */
  public static final Sequence MAX = afterEdit(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns the read point that includes every mutation of edit {@code (epoch, counter)}. */
  public static Sequence afterEdit(long epoch, long counter) {
    return new Sequence(epoch, counter, Integer.MAX_VALUE);
  }

  public static Sequence max(Sequence first, Sequence second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  public static Sequence min(Sequence first, Sequence second) {
    return first.compareTo(second) <= 0 ? first : second;
  }

  /** Returns the highest sequence below this one, which is that of a mutation. */
  public Sequence getPredecessor() {
    return mutationIndex == 0
        ? afterEdit(epoch, counter - 1)
        : new Sequence(epoch, counter, mutationIndex - 1);
  }

  @Override
  public int compareTo(Sequence other) {
    if (epoch != other.epoch) {
      return Long.compare(epoch, other.epoch);
    }
    if (counter != other.counter) {
      return Long.compare(counter, other.counter);
    }
    return Integer.compare(mutationIndex, other.mutationIndex);
  }
}
