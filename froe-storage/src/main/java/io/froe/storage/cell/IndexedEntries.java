package io.froe.storage.cell;

import java.io.IOException;

/** Sorted entries with access by index. */
public interface IndexedEntries {
  int getEntryCount();

  /** Moves {@code view} to an entry, and returns it. */
  Entry wrapEntry(int index, Entry view) throws IOException;

  /** Returns the first index from {@code low} whose entry is not below target, or the count. */
  int findLowerBound(int low, Entry target) throws IOException;

  /**
   * Returns {@code index}, or a higher one up to the count if the reader needs no entry between.
   */
  default int skipUnselected(int index) throws IOException {
    return index;
  }
}
