package io.froe.storage.range.state;

import io.froe.storage.range.file.KeyBounds;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The times of a range's latest drops of rows. A drop that may be older than one of them may be the
 * first attempt of a call that has been repeated. Guarded by the range lock.
 */
final class RecentDrops {
  private static final int MAX_DROP_COUNT = 8;

  private record Drop(KeyBounds interval, long nanos) {}

  private final Queue<Drop> drops = new ArrayDeque<>(0);

  /** Any row may have been dropped up to this time, as by the previous owner. */
  private long forgottenNanos;

  RecentDrops(long openNanos) {
    forgottenNanos = openNanos;
  }

  /** Returns a monotonic time after which no row of {@code interval} was dropped. */
  long findLastDropNanos(KeyBounds interval) {
    long nanos = forgottenNanos;
    for (Drop drop : drops) {
      if (!drop.interval.intersectWith(interval).isEmpty()) {
        nanos = drop.nanos;
      }
    }
    return nanos;
  }

  void addDrop(KeyBounds interval, long nanos) {
    drops.add(new Drop(interval, nanos));
    if (drops.size() > MAX_DROP_COUNT) {
      forgottenNanos = drops.remove().nanos;
    }
  }
}
