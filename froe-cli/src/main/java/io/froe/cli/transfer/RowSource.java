package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.cli.command.Report;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses the rows of one input file. */
interface RowSource {
  /**
   * Returns the next row, which may have no mutations, or null at the end.
   *
   * @throws IllegalArgumentException for an invalid row; the next call continues after it
   */
  MutateRowsRequest.@Nullable Entry readRow() throws IOException;

  /** Returns the line at which the latest row starts, counted from 1. */
  long getLineNumber();

  /** After the last row, returns the evidence that the file is an incomplete export, if any. */
  Optional<String> findTruncation();

  /** Adds how the file was interpreted to {@code summary}. */
  void describeLayout(Report summary);
}
