package io.froe.coordinator.health;

import com.google.errorprone.annotations.FormatMethod;
import io.froe.protocol.NodeHealth.Cause;
import java.util.Locale;

/**
 * What is wrong with a node, and the measurements that show it.
 *
 * @param mayResultFromLoad whether a {@linkplain BusyNodes busy} node could show it without a fault
 */
record Finding(Cause cause, String evidence, boolean mayResultFromLoad) {
  static final Finding NONE = new Finding(Cause.NONE, "");

  Finding(Cause cause, String evidence) {
    this(cause, evidence, /* mayResultFromLoad= */ false);
  }

  @FormatMethod
  static Finding formatFinding(Cause cause, String format, Object... arguments) {
    return new Finding(cause, String.format(Locale.ROOT, format, arguments));
  }

  Finding withLoadAsPossibleCause(boolean isPossible) {
    return new Finding(cause, evidence, isPossible);
  }
}
