/** The chunks and batches of one log file. Depends on {@code wal}. */
package io.froe.log.format;
