package io.froe.storage.range;

/** Refuses a request that can be tried again; nothing was applied. Has no stack trace. */
public final class RangeUnavailableException extends Exception {
  private static final long serialVersionUID = 1;

  private final WriteOutcome outcome;

  RangeUnavailableException(RangeCore range, WriteOutcome outcome) {
    super(
        range
            + (outcome == WriteOutcome.NOT_READY
                ? " is not ready: it is still recovering"
                : " does not serve the row on this server"),
        null,
        false,
        false);
    this.outcome = outcome;
  }

  /** Returns {@link WriteOutcome#NOT_READY} or {@link WriteOutcome#NOT_OWNED}. */
  public WriteOutcome getOutcome() {
    return outcome;
  }
}
