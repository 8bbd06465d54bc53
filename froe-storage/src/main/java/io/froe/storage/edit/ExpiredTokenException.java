package io.froe.storage.edit;

import com.google.rpc.Code;

/** Refuses a token that is as old as one that its range has forgotten. */
public final class ExpiredTokenException extends InvalidRequestException {
  private static final long serialVersionUID = 1;

  private final long ownerMicros;

  public ExpiredTokenException(String message, long ownerMicros) {
    super(Code.FAILED_PRECONDITION, message);
    this.ownerMicros = ownerMicros;
  }

  /** Returns the time by which the range expires tokens. It accepts a new one of that time. */
  public long getOwnerMicros() {
    return ownerMicros;
  }
}
