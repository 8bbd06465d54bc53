package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import io.froe.cli.command.Report;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Skips the footer of a CSV file: the lines after the last row that are invalid as rows, and
 * resemble notes or totals. Such a line is an error if a row follows it, and so is a last line that
 * is valid both ways.
 */
final class CsvFooterFilter implements RowSource {
  private static final int MAX_FOOTER_RECORD_COUNT = 1000;
  private static final int SAMPLED_ROW_COUNT = 10_000;

  private record InvalidLine(long lineNumber, String message) {}

  private final CsvRowSource source;

  /** The errors since the last row. */
  private final Deque<InvalidLine> invalidLines = new ArrayDeque<>();

  private boolean isReportingErrors;
  private long lineNumber;
  private long rowCount;
  private boolean hasLabelInRows;
  private long ambiguousLineNumber;

  CsvFooterFilter(CsvRowSource source) {
    this.source = source;
  }

  /** Omits the row that follows an invalid line, since such a file is not imported. */
  @Override
  public MutateRowsRequest.@Nullable Entry readRow() throws IOException {
    while (!isReportingErrors) {
      MutateRowsRequest.Entry row;
      try {
        row = source.readRow();
      } catch (IllegalArgumentException e) {
        addInvalidLine(String.valueOf(e.getMessage()));
        continue;
      } finally {
        lineNumber = source.getLineNumber();
      }
      if (row == null) {
        refuseAmbiguousLine();
      } else if (row.getMutationsCount() > 0) {
        recordRow();
      }
      if (!isReportingErrors) {
        return row;
      }
    }
    InvalidLine line = invalidLines.remove();
    isReportingErrors = !invalidLines.isEmpty();
    lineNumber = line.lineNumber;
    throw new IllegalArgumentException(line.message);
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  @Override
  public Optional<String> findTruncation() {
    return source.findTruncation();
  }

  @Override
  public void describeLayout(Report summary) {
    source.describeLayout(
        summary, invalidLines.isEmpty() ? null : invalidLines.element().lineNumber);
  }

  private void addInvalidLine(String message) {
    isReportingErrors = !resemblesFooter() || invalidLines.size() == MAX_FOOTER_RECORD_COUNT;
    String hint =
        isReportingErrors && rowCount > 0
            ? ". If the line is in a footer, --footer-lines N skips the last N lines"
            : "";
    invalidLines.add(new InvalidLine(source.getLineNumber(), message + hint));
  }

  private boolean resemblesFooter() {
    return rowCount > 0
        && !source.hasTimeAndValue()
        && !(hasLabelInRows && startsWithLabel())
        && FooterPatterns.resemblesFooter(source.getFields());
  }

  private boolean startsWithLabel() {
    return source.getFields().stream()
        .filter(field -> !field.isBlank())
        .limit(1)
        .anyMatch(FooterPatterns::isLabel);
  }

  private void recordRow() {
    isReportingErrors = !invalidLines.isEmpty();
    boolean mayBeFooter =
        (ambiguousLineNumber != 0 || source.followsEmptyLine() || source.hasFooterLabelAsKey())
            && resemblesFooter();
    if (!mayBeFooter) {
      ambiguousLineNumber = 0;
      hasLabelInRows |= rowCount++ < SAMPLED_ROW_COUNT && startsWithLabel();
    } else if (ambiguousLineNumber == 0) {
      ambiguousLineNumber = lineNumber;
    }
  }

  private void refuseAmbiguousLine() {
    if (ambiguousLineNumber != 0) {
      lineNumber = ambiguousLineNumber;
      ambiguousLineNumber = 0;
      throw new IllegalArgumentException(
          "the line may be a row or a footer; pass --footer-lines 0 to import it, or --footer-lines N to skip the last N lines");
    }
  }
}
