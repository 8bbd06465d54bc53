package io.froe.coordinator.health;

import com.google.errorprone.annotations.FormatMethod;
import io.froe.protocol.NodeHealth.Cause;
import java.util.Locale;

/** What is wrong with a node, and the measurements that show it. */
record Finding(Cause cause, String evidence) {
  static final Finding NONE = new Finding(Cause.NONE, "");

  @FormatMethod
  static Finding formatFinding(Cause cause, String format, Object... arguments) {
    return new Finding(cause, String.format(Locale.ROOT, format, arguments));
  }
}
