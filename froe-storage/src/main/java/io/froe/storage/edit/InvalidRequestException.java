package io.froe.storage.edit;

import com.google.errorprone.annotations.FormatMethod;
import com.google.rpc.Code;

/** Refuses a request; this attempt changed nothing. Has no stack trace. */
public class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  private final Code code;
  private boolean isServerSpecific;
  private long refusingSchemaVersion;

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

  /** Returns a version of the schema under which no server applies the write, or 0. */
  public long getRefusingSchemaVersion() {
    return refusingSchemaVersion;
  }

  /**
   * Records that no server applies the write under {@code schemaVersion}, unless the exception is
   * about a limit of this server. Returns this exception.
   */
  public InvalidRequestException markInvalidInSchema(long schemaVersion) {
    refusingSchemaVersion = isServerSpecific ? 0 : schemaVersion;
    return this;
  }

  /** Records that another server may accept the write. Returns this exception. */
  InvalidRequestException markServerSpecific() {
    isServerSpecific = true;
    return this;
  }
}
