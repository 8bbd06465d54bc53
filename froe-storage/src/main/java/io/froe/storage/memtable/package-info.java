/**
 * The sorted in-memory store of a range's unflushed entries. Depends only on {@code cell}.
 *
 * <p>Entries lie in byte chunks and the index holds 64-bit addresses, so the garbage collector sees
 * about one object per 50 entries.
 */
package io.froe.storage.memtable;
