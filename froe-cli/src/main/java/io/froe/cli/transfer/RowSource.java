package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Parses the rows of one input file. */
interface RowSource {
  /**
   * Returns the next row, which may have no mutations, or null at the end.
   *
   * @throws IllegalArgumentException for an invalid row; the next call continues after it
   */
  MutateRowsRequest.@Nullable Entry readRow() throws IOException;

  String getKeyColumn();

  /** Returns the line at which the latest row starts, counted from 1. */
  long getLineNumber();
}
