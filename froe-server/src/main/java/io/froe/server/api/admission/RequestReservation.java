package io.froe.server.api.admission;

import io.grpc.Context;

/** The memory that is reserved for the request of a call. Thread-safe once its handler runs. */
public interface RequestReservation {
  /** Set while the handler of a call with a reservation runs. */
  Context.Key<RequestReservation> CONTEXT_KEY = Context.key("request-reservation");

  /** The part of a budget that reads may occupy while they wait for an unavailable range. */
  double MAX_HELD_FRACTION = 0.75;

  long getReservedBytes();

  /** Returns whether the other requests use over {@link #MAX_HELD_FRACTION} of the budget. */
  boolean isBudgetLow();

  /** Frees the memory before the call completes, which waits for a client that does not read. */
  void releaseMemory();
}
