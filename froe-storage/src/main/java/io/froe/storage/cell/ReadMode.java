package io.froe.storage.cell;

/** What a read may do to get its data. */
public enum ReadMode {
  /** Throws {@link WouldBlockException} instead of doing I/O or long work. */
  CACHED_ONLY,
  /** Reads missing blocks and caches them. A long scan reads ahead and stops caching. */
  BLOCKING,
  /** Like {@link #BLOCKING}, but throws {@link WouldBlockException} at a large or costly row. */
  BLOCKING_SMALL_ROWS,
  /** Reads in large sequential requests that bypass the block cache; for compactions. */
  SEQUENTIAL
}
