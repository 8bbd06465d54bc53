package io.froe.storage.logsplit;

import io.froe.protocol.LogSpan;

/** Formats log spans for messages. */
public final class LogSpans {
  private LogSpans() {}

  public static String describeSpan(LogSpan span) {
    return String.format(
        "logFile=%s bytes=[%d, %d) of %d",
        span.getPath(), span.getStart(), span.getEnd(), span.getFileLength());
  }
}
