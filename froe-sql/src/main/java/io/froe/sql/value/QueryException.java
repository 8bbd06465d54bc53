package io.froe.sql.value;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.rpc.Code;

/** The failure of a query, with the status code for its client. */
public final class QueryException extends RuntimeException {
  private static final int MAX_MESSAGE_LENGTH = 1000;

  private final Code code;
  private final boolean hasPosition;

  public QueryException(Code code, String message) {
    this(code, Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."), false);
  }

  private QueryException(Code code, String message, boolean hasPosition) {
    // No stack trace, because SAFE_CAST may catch one for each row.
    super(message, null, false, false);
    this.code = code;
    this.hasPosition = hasPosition;
  }

  /** Returns the error of a function that is undefined for its arguments. */
  public static QueryException createEvaluationError(String message) {
    return new QueryException(Code.OUT_OF_RANGE, message);
  }

  public Code getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  public boolean isEvaluationError() {
    return code == Code.OUT_OF_RANGE;
  }

  /** Returns this error with {@code detail} after its cause, and before its position. */
  public QueryException withDetail(String detail) {
    int index = hasPosition ? getMessage().lastIndexOf(" [at ") : getMessage().length();
    return new QueryException(
        code, new StringBuilder(getMessage()).insert(index, ", " + detail).toString(), hasPosition);
  }

  /** Returns this error with {@code position}, unless it has one. */
  public QueryException withPosition(Position position) {
    return hasPosition
        ? this
        : new QueryException(
            code, getMessage() + " [at " + position.line() + ":" + position.column() + "]", true);
  }
}
