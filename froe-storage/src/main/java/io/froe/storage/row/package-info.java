/**
 * Turns entries into the rows that a read sees, and into the output of flushes and compactions.
 *
 * <p>The result of a read depends only on the edit sequence and the clock, never on how entries are
 * spread over sources. This package depends on {@code cell} and on protocol messages.
 */
package io.froe.storage.row;
