package io.froe.testing.compatibility;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.TimestampRange;
import com.google.bigtable.v2.Value;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Draws valid requests over a small alphabet, so that they often meet in one cell.
 *
 * <p>The API leaves the order of families and of an interleave's duplicates open. So cells are
 * counted across a row only within one family, and never after an interleave.
 */
final class RandomRequests {
  static final List<String> FAMILIES = List.of("f", "g");
  // Not min or max, for which the emulator keeps the last input.
  static final String SUM_FAMILY = "sum";
  static final List<String> SPLIT_KEYS = List.of("a\0", "b", "c");

  private static final List<String> ROW_KEYS =
      List.of("a", "a\0", "aa", "ab", "b", "b\n", "ba", "c", "cc", "\377");
  private static final List<String> QUALIFIERS = List.of("", "p", "q", "q\0", "qq", "\376");
  private static final List<String> VALUES = List.of("", "1", "12", "a", "ab", "b\n", "\375");
  private static final List<String> PATTERNS =
      List.of("a.*", ".", "\\C*", "[pq1]\\C?", "b\\C", "q|cc|ab", ".*");

  /** Read-modify-write keeps a future timestamp, so its results do not depend on a clock. */
  private static final long FUTURE_MICROS = 9_000_000_000_000_000L;

  private final Random random;
  private final String tableName;

  RandomRequests(Random random, String tableName) {
    this.random = random;
    this.tableName = tableName;
  }

  static ByteString toBytes(String text) {
    return ByteString.copyFrom(text, ISO_8859_1);
  }

  MutateRowRequest drawWrite() {
    return MutateRowRequest.newBuilder()
        .setTableName(tableName)
        .setRowKey(drawBytes(ROW_KEYS))
        .addAllMutations(drawMutations())
        .build();
  }

  /** The rows are distinct, because the order of entries is undefined. */
  MutateRowsRequest drawBatch() {
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder().setTableName(tableName);
    Stream.generate(() -> drawBytes(ROW_KEYS))
        .limit(5)
        .distinct()
        .forEach(
            key -> request.addEntriesBuilder().setRowKey(key).addAllMutations(drawMutations()));
    return request.build();
  }

  CheckAndMutateRowRequest drawConditionalWrite() {
    CheckAndMutateRowRequest.Builder request =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(drawBytes(ROW_KEYS))
            .addAllTrueMutations(drawMutations())
            .addAllFalseMutations(drawMutations());
    return (random.nextInt(4) == 0 ? request : request.setPredicateFilter(drawFilter(1))).build();
  }

  /** Returns a write that stores an operand, for the rules of {@link #drawModification}. */
  MutateRowRequest drawOperandWrite() {
    return drawWrite().toBuilder()
        .clearMutations()
        .addMutations(
            Mutation.newBuilder()
                .setSetCell(
                    drawSetCell()
                        .setTimestampMicros(FUTURE_MICROS)
                        .setValue(toBytes("\0\0\0\0\0\0\0\1"))))
        .build();
  }

  ReadModifyWriteRowRequest drawModification(MutateRowRequest operandWrite) {
    Mutation.SetCell operand = operandWrite.getMutations(0).getSetCell();
    ReadModifyWriteRule.Builder rule =
        ReadModifyWriteRule.newBuilder()
            .setFamilyName(operand.getFamilyName())
            .setColumnQualifier(operand.getColumnQualifier());
    ReadModifyWriteRowRequest.Builder request =
        ReadModifyWriteRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(operandWrite.getRowKey())
            .addRules(rule.setIncrementAmount(random.nextLong()));
    if (random.nextBoolean()) {
      request.addRules(rule.setAppendValue(toBytes("z")));
    }
    return request.build();
  }

  ReadRowsRequest drawRead() {
    ReadRowsRequest.Builder request =
        ReadRowsRequest.newBuilder()
            .setTableName(tableName)
            .setReversed(random.nextInt(3) == 0)
            .setRowsLimit(random.nextBoolean() ? 0 : random.nextInt(5));
    for (int count = random.nextInt(3); count > 0; count--) {
      request.getRowsBuilder().addRowKeys(drawBytes(ROW_KEYS));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      List<ByteString> bounds = drawBounds(ROW_KEYS);
      RowRange.Builder range = request.getRowsBuilder().addRowRangesBuilder();
      setBound(
          () -> range.setStartKeyClosed(bounds.get(0)), () -> range.setStartKeyOpen(bounds.get(0)));
      setBound(
          () -> range.setEndKeyClosed(bounds.get(1)), () -> range.setEndKeyOpen(bounds.get(1)));
    }
    return switch (random.nextInt(6)) {
      case 0 -> request.build();
      case 1 -> request.setFilter(createChain(drawInterleave(), drawSelection())).build();
      case 2 ->
          request
              .setFilter(
                  createChain(
                      drawFilter(2), RowFilter.newBuilder().setApplyLabelTransformer("x").build()))
              .build();
      default -> request.setFilter(drawFilter(2)).build();
    };
  }

  private List<Mutation> drawMutations() {
    return Stream.generate(this::drawMutation).limit(1 + random.nextInt(5)).toList();
  }

  private Mutation drawMutation() {
    Mutation.Builder mutation = Mutation.newBuilder();
    switch (random.nextInt(60)) {
      case 0 -> mutation.getDeleteFromRowBuilder();
      case 1 -> mutation.getDeleteFromFamilyBuilder().setFamilyName(drawElement(FAMILIES));
      case 2, 3, 4, 5, 6, 7, 8, 9 ->
          mutation
              .getDeleteFromColumnBuilder()
              .setFamilyName(drawElement(FAMILIES))
              .setColumnQualifier(drawBytes(QUALIFIERS))
              .setTimeRange(drawTimeRange());
      case 10 -> mutation.getDeleteFromFamilyBuilder().setFamilyName(SUM_FAMILY);
      case 11, 12, 13, 14, 15, 16, 17, 18, 19 ->
          mutation
              .getAddToCellBuilder()
              .setFamilyName(SUM_FAMILY)
              .setColumnQualifier(Value.newBuilder().setRawValue(toBytes("q")))
              .setTimestamp(Value.newBuilder().setRawTimestampMicros(1000L * random.nextInt(2)))
              .setInput(Value.newBuilder().setIntValue(random.nextInt(200) - 100));
      default -> mutation.setSetCell(drawSetCell());
    }
    return mutation.build();
  }

  private Mutation.SetCell.Builder drawSetCell() {
    return Mutation.SetCell.newBuilder()
        .setFamilyName(drawElement(FAMILIES))
        .setColumnQualifier(drawBytes(QUALIFIERS))
        .setTimestampMicros(1000L * random.nextInt(5))
        .setValue(drawBytes(VALUES));
  }

  /** Draws a filter whose output has no duplicates. */
  private RowFilter drawFilter(int depth) {
    RowFilter.Builder filter = RowFilter.newBuilder();
    switch (random.nextInt(depth == 0 ? 6 : 10)) {
      case 0 -> filter.setCellsPerColumnLimitFilter(1 + random.nextInt(2));
      case 1 -> filter.setStripValueTransformer(true);
      case 2 -> {
        int count = 1 + random.nextInt(3);
        return createChain(
            RowFilter.newBuilder().setFamilyNameRegexFilter(drawElement(FAMILIES)).build(),
            (random.nextBoolean()
                    ? filter.setCellsPerRowLimitFilter(count)
                    : filter.setCellsPerRowOffsetFilter(count))
                .build());
      }
      case 6, 7, 8 -> {
        return createChain(drawFilter(depth - 1), drawFilter(depth - 1));
      }
      case 9 -> {
        RowFilter.Condition.Builder condition =
            filter.getConditionBuilder().setPredicateFilter(drawFilter(depth - 1));
        condition.setTrueFilter(drawFilter(depth - 1));
        if (random.nextBoolean()) {
          condition.setFalseFilter(drawFilter(depth - 1));
        }
      }
      default -> {
        return drawSelection();
      }
    }
    return filter.build();
  }

  private RowFilter drawInterleave() {
    return RowFilter.newBuilder()
        .setInterleave(
            RowFilter.Interleave.newBuilder().addFilters(drawFilter(1)).addFilters(drawFilter(1)))
        .build();
  }

  /** Draws a filter that judges each cell by itself. */
  private RowFilter drawSelection() {
    RowFilter.Builder filter = RowFilter.newBuilder();
    switch (random.nextInt(9)) {
      case 0 -> filter.setRowKeyRegexFilter(drawBytes(PATTERNS));
      case 1 -> filter.setFamilyNameRegexFilter(drawElement(List.of("f", "[fg]", "g.*", "h")));
      case 2 -> filter.setColumnQualifierRegexFilter(drawBytes(PATTERNS));
      case 3 -> filter.setValueRegexFilter(drawBytes(PATTERNS));
      case 4 -> filter.setTimestampRangeFilter(drawTimeRange());
      case 5 -> {
        List<ByteString> bounds = drawBounds(QUALIFIERS);
        ColumnRange.Builder range =
            filter.getColumnRangeFilterBuilder().setFamilyName(drawElement(FAMILIES));
        setBound(
            () -> range.setStartQualifierClosed(bounds.get(0)),
            () -> range.setStartQualifierOpen(bounds.get(0)));
        setBound(
            () -> range.setEndQualifierClosed(bounds.get(1)),
            () -> range.setEndQualifierOpen(bounds.get(1)));
      }
      case 6 -> {
        List<ByteString> bounds = drawBounds(VALUES);
        ValueRange.Builder range = filter.getValueRangeFilterBuilder();
        setBound(
            () -> range.setStartValueClosed(bounds.get(0)),
            () -> range.setStartValueOpen(bounds.get(0)));
        setBound(
            () -> range.setEndValueClosed(bounds.get(1)),
            () -> range.setEndValueOpen(bounds.get(1)));
      }
      case 7 -> filter.setBlockAllFilter(true);
      default -> filter.setPassAllFilter(true);
    }
    return filter.build();
  }

  private TimestampRange drawTimeRange() {
    long start = 1000L * random.nextInt(4);
    return TimestampRange.newBuilder()
        .setStartTimestampMicros(start)
        .setEndTimestampMicros(random.nextBoolean() ? 0 : start + 1000L * (1 + random.nextInt(2)))
        .build();
  }

  /** Makes a bound closed, open or absent. */
  private void setBound(Runnable setClosed, Runnable setOpen) {
    drawElement(List.<Runnable>of(setClosed, setOpen, () -> {})).run();
  }

  private List<ByteString> drawBounds(List<String> sortedValues) {
    return random
        .ints(0, sortedValues.size())
        .distinct()
        .limit(2)
        .sorted()
        .mapToObj(index -> toBytes(sortedValues.get(index)))
        .toList();
  }

  private ByteString drawBytes(List<String> values) {
    return toBytes(drawElement(values));
  }

  private <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static RowFilter createChain(RowFilter first, RowFilter second) {
    return RowFilter.newBuilder()
        .setChain(RowFilter.Chain.newBuilder().addFilters(first).addFilters(second))
        .build();
  }
}
