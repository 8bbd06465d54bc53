package io.froe.sql.value;

import com.google.rpc.Code;

/** A position in the text of a query. Both numbers start at 1. */
public record Position(int line, int column) {
  /** Returns an INVALID_ARGUMENT error at this position. */
  public QueryException createError(String message) {
    return new QueryException(Code.INVALID_ARGUMENT, message).withPosition(this);
  }
}
