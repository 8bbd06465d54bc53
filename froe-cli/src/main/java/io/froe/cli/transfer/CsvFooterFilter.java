package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Iterables;
import io.froe.cli.command.Report;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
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
  private static final String AMBIGUITY_MESSAGE =
      "the line may be a row or a footer; pass --footer-lines 0 to import it, or --footer-lines N to skip the last N lines";

  private record InvalidLine(long lineNumber, String message) {}

  private record Row(long lineNumber, String key, List<String> fields) {}

  private final CsvRowSource source;

  /** The errors since the last row. */
  private final Deque<InvalidLine> invalidLines = new ArrayDeque<>();

  /** The latest valid rows, if they resemble a footer. */
  private final List<Row> trailingRows = new ArrayList<>();

  private final RowProfile profile = new RowProfile();

  /** The distinct labels of statistics in the invalid lines. Two of them confirm a footer. */
  private final Set<String> statisticLabels = new HashSet<>();

  private boolean mayStartWithRow;
  private boolean isReportingErrors;
  private long lineNumber;
  private long rowCount;
  private boolean hasEmptyLineBetweenRows;

  /** Whether {@link #trailingRows} are an error if no other row follows them. */
  private boolean isAmbiguous;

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
    Row row = new Row(lineNumber, source.getKeyField(), source.getFields());
    checkArgument(
        source.isExport() || rowCount == 0 || !FieldPatterns.isRule(row.fields),
        "the line may be a row or a horizontal rule; remove it, or pass --footer-lines 0 to import"
            + " it");
    checkArgument(
        source.isExport()
            || rowCount < 2
            || !profile.hasOnlyTimeKeys()
            || row.key.chars().noneMatch(Character::isLetter)
            || FieldPatterns.isTime(row.key)
            || source.hasTimeAndValue(),
        "the row key '%s' is no time, unlike those above it, so %s",
        row.key,
        AMBIGUITY_MESSAGE);
    if ((isAmbiguous || source.followsEmptyLine() || hasLabelAsKey(row))
        && trailingRows.size() < MAX_FOOTER_RECORD_COUNT
        && resemblesFooter()) {
      trailingRows.add(row);
      isAmbiguous |=
          source.followsEmptyLine()
              || profile.hasOnlyNumericKeys()
              || FooterPatterns.isImplausibleKey(row.key)
              || !row.key.equals(trailingRows.get(0).key);
      return;
    }
    hasEmptyLineBetweenRows |= rowCount > 0 && source.followsEmptyLine();
    trailingRows.add(row);
    trailingRows.forEach(trailingRow -> profile.addRow(trailingRow.key, trailingRow.fields));
    rowCount += trailingRows.size();
    trailingRows.clear();
    isAmbiguous = false;
  }

  /** Any text in a column named "key" may be a row key, unless the other keys are numeric. */
  private boolean hasLabelAsKey(Row row) {
    return !source.isExport()
        && (!source.hasColumnNamedKey() || profile.hasOnlyNumericKeys())
        && FooterPatterns.isLabel(row.key);
  }

  private void refuseAmbiguousLine() {
    if (isAmbiguous) {
      isAmbiguous = false;
      lineNumber = trailingRows.get(0).lineNumber;
      throw new IllegalArgumentException(AMBIGUITY_MESSAGE);
    }
  }
}
