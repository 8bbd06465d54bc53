package io.froe.storage.range.state;

import io.froe.protocol.RangeState;
import io.froe.storage.range.admission.WriteOutcome;

/** Refuses a request that can be tried again; nothing was applied. Has no stack trace. */
public final class RangeUnavailableException extends Exception {
  private static final long serialVersionUID = 1;

  private final WriteOutcome outcome;
  private final RangeState rangeState;

  public RangeUnavailableException(RangeCore range, WriteOutcome outcome) {
    super(range + " refused the request with outcome=" + outcome, null, false, false);
    this.outcome = outcome;
    rangeState = range.getState();
  }

  public RangeState getRangeState() {
    return rangeState;
  }

  /** Never returns {@link WriteOutcome#ACCEPTED}. */
  public WriteOutcome getOutcome() {
    return outcome;
  }
}
