package io.froe.storage.range.state;

import com.google.rpc.Code;
import io.froe.storage.edit.InvalidRequestException;

/** Refuses to apply a marked retry blindly, because an earlier attempt may have been applied. */
public final class AmbiguousRetryException extends InvalidRequestException {
  private static final long serialVersionUID = 1;

  AmbiguousRetryException() {
    super(Code.UNKNOWN, "an earlier attempt of the write may have been applied");
  }
}
