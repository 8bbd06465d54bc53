package io.froe.bench.driver;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of a table of samples, which keeps all versions of a cell. Thread-safe. */
public interface SeriesTable {
  /** A cell for each of {@code qualifiers}, all with one timestamp. */
  record Sample(byte[] key, long timestampMillis, byte[][] qualifiers, byte[][] values) {}

  /** The rows in {@code [startKey, endKey)}, or only row {@code startKey} if both are equal. */
  record KeyRange(byte[] startKey, byte[] endKey) {}

  /**
   * One read.
   *
   * @param ranges ascending and disjoint; either all or none of them are single rows
   * @param rowLimit 0 for none
   * @param isLatestOnly whether each column returns only its newest cell
   */
  record Query(
      List<KeyRange> ranges, int rowLimit, long minTimestampMillis, boolean isLatestOnly) {}

  /** Receives cells in order. Those of one row get the same {@code key} array. */
  interface CellConsumer {
    void acceptCell(byte[] key, byte[] qualifier, long timestampMillis, byte[] value);
  }

  /** Writes one batch. Fails unless all of it is acknowledged. */
  CompletableFuture<?> writeSamples(List<Sample> samples);

  CompletableFuture<?> readCells(Query query, CellConsumer consumer);

  /** Flushes the table and rewrites each range into one file, and returns when that is done. */
  void compactTable() throws IOException;

  /**
   * Makes the expiry so far final, and keeps all other cells. Returns false if the store cannot.
   */
  default boolean stopExpiry() throws IOException {
    return false;
  }

  /** Returns the size of one replica of the table's files, as the servers last reported it. */
  long getFileBytes() throws IOException;
}
