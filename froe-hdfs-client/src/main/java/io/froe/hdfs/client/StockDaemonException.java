package io.froe.hdfs.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An HDFS daemon lacks the extensions without which acknowledged writes can be lost. */
final class StockDaemonException extends IOException {
  private static final long serialVersionUID = 1;

  StockDaemonException(String daemon, String command, @Nullable IOException cause) {
    super(
        String.format(
            "the %s is not Froe's, and a stock HDFS can lose acknowledged writes. Start this version's `bin/froe %s` on its disks, as docs/operations.md describes%s",
            daemon, command, cause == null ? "" : ". It responded: " + cause.getMessage()),
        cause);
  }
}
