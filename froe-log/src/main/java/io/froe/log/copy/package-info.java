/** Closed copies of log files that stay open. Depends on {@code wal} and {@code format}. */
package io.froe.log.copy;
