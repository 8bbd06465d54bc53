package io.froe.client.status;

import com.google.rpc.Code;
import com.google.rpc.Status;
import java.io.IOException;
import java.util.Objects;

/**
 * The failure of a call. A write that fails with {@code UNKNOWN} may have been applied, once, or
 * may still be. With any other code it was not applied and never will be; {@code UNAVAILABLE} means
 * that a new call may succeed.
 */
public final class FroeException extends IOException {
  private final Status status;

  public FroeException(Status status) {
    super(findCode(status) + ": " + status.getMessage());
    this.status = status;
  }

  public FroeException(Code code, String message) {
    this(Status.newBuilder().setCode(code.getNumber()).setMessage(message).build());
  }

  public Status getStatus() {
    return status;
  }

  public Code getCode() {
    return findCode(status);
  }

  public boolean isOutcomeUnknown() {
    return getCode() == Code.UNKNOWN;
  }

  private static Code findCode(Status status) {
    return Objects.requireNonNullElse(Code.forNumber(status.getCode()), Code.UNKNOWN);
  }
}
