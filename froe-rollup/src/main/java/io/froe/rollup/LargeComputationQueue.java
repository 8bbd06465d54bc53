package io.froe.rollup;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets one shard of a server at a time use a large part of the query memory, in the order of their
 * requests. Several would fill it before any has divided its groups. Thread-safe; never blocks.
 */
public final class LargeComputationQueue {
  /** The first one may compute. Guarded by this. */
  private final Set<Ticket> tickets = new LinkedHashSet<>();

  /** Ends a round whose shard has to wait in the queue. */
  static final class QueuedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The entry of one shard. */
  final class Ticket {
    /** Joins the queue if necessary, and throws a {@link QueuedException} unless it is first. */
    void acquirePermit() {
      synchronized (LargeComputationQueue.this) {
        tickets.add(this);
        if (isWaiting()) {
          throw new QueuedException();
        }
      }
    }

    boolean isWaiting() {
      synchronized (LargeComputationQueue.this) {
        return tickets.contains(this) && !tickets.iterator().next().equals(this);
      }
    }

    void leaveQueue() {
      synchronized (LargeComputationQueue.this) {
        tickets.remove(this);
      }
    }
  }

  Ticket createTicket() {
    return new Ticket();
  }
}
