/** Reads the records of log files. Depends on {@code wal}, {@code format} and {@code copy}. */
package io.froe.log.read;
