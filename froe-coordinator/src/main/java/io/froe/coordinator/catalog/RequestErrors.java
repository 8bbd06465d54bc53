package io.froe.coordinator.catalog;

import com.google.common.base.Strings;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.function.BooleanSupplier;

/** Creates the errors with which decisions reject an administrative request. */
public final class RequestErrors {
  private RequestErrors() {}

  /** Creates an error whose description is {@code template} with each {@code %s} replaced. */
  public static StatusRuntimeException createError(
      Status status, String template, Object... arguments) {
    return status.withDescription(Strings.lenientFormat(template, arguments)).asRuntimeException();
  }

  /** Throws if the caller no longer waits, and may have acted on that. */
  public static void checkNotEnded(BooleanSupplier hasEnded) {
    checkRequest(
        !hasEnded.getAsBoolean(),
        Status.DEADLINE_EXCEEDED,
        "the call ended before it changed anything");
  }

  /** Throws an error with {@code status} unless {@code condition} holds. */
  public static void checkRequest(
      boolean condition, Status status, String template, Object... arguments) {
    if (!condition) {
      throw createError(status, template, arguments);
    }
  }
}
