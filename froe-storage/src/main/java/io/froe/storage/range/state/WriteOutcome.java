package io.froe.storage.range.state;

/** What a range did with a valid write. */
public enum WriteOutcome {
  /** Applied, now or by an earlier attempt with the same token; final once the batch commits. */
  ACCEPTED,
  /** Not applied. The write can be tried again after {@link Range#awaitReady}. */
  NOT_READY,
  /** Not applied: the table has a max-age rule, and the servers have not confirmed the time. */
  TIME_UNCONFIRMED,
  /** Not applied: its {@link CommitCondition} does not hold. */
  EXPIRED,
  /** Not applied: its caller must be confirmed again, or that of an earlier write to its row. */
  DEFERRED,
  /**
   * Not applied: the range has stopped serving on this server or does not contain the row, or its
   * schema is changing.
   */
  NOT_OWNED
}
