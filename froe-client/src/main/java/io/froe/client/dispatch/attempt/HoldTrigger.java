package io.froe.client.dispatch.attempt;

/** What a held operation waits for, besides a change of its route. */
public enum HoldTrigger {
  /** Nothing else can help, but its group wakes at intervals to drop aborted operations. */
  ROUTE_CHANGE,
  REPLAY_END,
  /** A serving range accepts writes again. */
  PAUSE_END,
  BACKOFF,
  /** A backoff, and the arrival of the route's assignment at an owner that lags behind. */
  ASSIGNMENT,
  /** A backoff that all ranges of a server share, so that a failed batch is resent as one. */
  SERVER_BACKOFF,
  /** The next confirmation of the caller of a {@link DeferredWrite}. */
  DEFERRAL
}
