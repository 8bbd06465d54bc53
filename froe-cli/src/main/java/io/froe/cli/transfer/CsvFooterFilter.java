package io.froe.cli.transfer;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Iterables;
import io.froe.cli.command.Report;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Skips the footer of a CSV file: the lines after the last row that are invalid as rows, and
 * resemble notes or totals. Such a line is an error if a row follows it, and so is a last line that
 * is valid both ways, or a footer whose first line may be a damaged row.
 */
final class CsvFooterFilter implements RowSource {
  private static final int MAX_FOOTER_RECORD_COUNT = 1000;

  private record InvalidLine(long lineNumber, String message) {}

  private final CsvRowSource source;

  /** The errors since the last row. */
  private final Deque<InvalidLine> invalidLines = new ArrayDeque<>();

  private final RowProfile profile = new RowProfile();

  /** The distinct labels of statistics in the invalid lines. Two of them confirm a footer. */
  private final Set<String> statisticLabels = new HashSet<>();

  private boolean mayStartWithRow;
  private boolean isReportingErrors;
  private long lineNumber;
  private long rowCount;
  private boolean hasEmptyLineBetweenRows;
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
        isReportingErrors =
            !invalidLines.isEmpty() && mayStartWithRow && statisticLabels.size() < 2;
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
    if (invalidLines.isEmpty()) {
      mayStartWithRow = !isReportingErrors && mayBeDamagedRow();
    }
    if (FooterPatterns.isStatisticLabel(getFirstValue())) {
      statisticLabels.add(getFirstValue());
    }
    String hint =
        (isReportingErrors || mayStartWithRow) && rowCount > 0
            ? ". If the line is in a footer, --footer-lines N skips the last N lines"
            : "";
    invalidLines.add(new InvalidLine(source.getLineNumber(), message + hint));
  }

  private boolean resemblesFooter() {
    return rowCount > 0
        && !source.hasTimeAndValue()
        && !profile.hasSimilarLabel(getFirstValueIndex(), getFirstValue())
        && FooterPatterns.resemblesFooter(source.getFields());
  }

  /** Returns whether the text by which the latest line resembles a footer is plausible data. */
  private boolean mayBeDamagedRow() {
    if (source.followsEmptyLine() && !hasEmptyLineBetweenRows) {
      return false;
    }
    String value = getFirstValue();
    if (FooterPatterns.hasFooterMark(value)) {
      return FooterPatterns.isAmbiguousLabel(value);
    }
    int columnIndex = getFirstValueIndex();
    int minWordCount = columnIndex == 0 ? FooterPatterns.countWords(value) : 2;
    return profile.getMaxWordCount(columnIndex) >= minWordCount;
  }

  private String getFirstValue() {
    return source.getFields().get(getFirstValueIndex());
  }

  private int getFirstValueIndex() {
    return Math.max(0, Iterables.indexOf(source.getFields(), field -> !field.isBlank()));
  }

  private void recordRow() {
    isReportingErrors = !invalidLines.isEmpty();
    boolean mayBeFooter =
        (ambiguousLineNumber != 0 || source.followsEmptyLine() || source.hasFooterLabelAsKey())
            && resemblesFooter();
    if (!mayBeFooter) {
      ambiguousLineNumber = 0;
      hasEmptyLineBetweenRows |= rowCount++ > 0 && source.followsEmptyLine();
      profile.addRow(source.getFields());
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
