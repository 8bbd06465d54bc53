/**
 * Group commit, file switches and the read lease. Depends on {@code wal}, {@code format} and {@code
 * copy}.
 */
package io.froe.log.write;
