package io.froe.storage.edit;

import com.google.errorprone.annotations.FormatMethod;
import com.google.rpc.Code;

/** Refuses a request; this attempt changed nothing. Has no stack trace. */
public class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final Code code;

  public InvalidRequestException(Code code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** Returns an exception with the code {@code INVALID_ARGUMENT}. */
  @FormatMethod
  public static InvalidRequestException formatInvalidArgument(String format, Object... arguments) {
    return new InvalidRequestException(Code.INVALID_ARGUMENT, String.format(format, arguments));
  }

  public Code getCode() {
    return code;
  }
}
