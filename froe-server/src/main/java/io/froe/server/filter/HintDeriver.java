package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives read hints from the leading members of a filter's chain.
 *
 * <p>The resolver applies bounds, then the version limit, then the cell limit. A member is pushed
 * down only if moving it to that position leaves the filter's result unchanged. An interleave gets
 * every cell that any of its branches needs.
 */
final class HintDeriver {
  /** Bounds the uncounted work of testing one column. */
  private static final int MAX_TEST_COUNT = 24;

  private static final int STEPS_PER_INTERVAL = 4;
  private static final int BYTES_PER_INTERVAL = 64;

  private final TableSchema schema;
  private final FilterCompiler compiler;
  private final FilterMeter meter;

  /** All but the columns. */
  private ReadHints hints;

  /** Null for all. */
  private @Nullable ColumnSet columns;

  /** Rejects some of the columns that regular expressions do, in {@code testCount} tests. */
  private BiPredicate<Integer, ByteString> columnTest = (familyId, qualifier) -> true;

  private int testCount;

  // Whether the hints select exactly the columns that the members so far select, each once.
  private boolean isExact = true;
  // Whether the hints do everything else that the members so far do.
  private boolean isComplete = true;

  /** Hints, and whether they leave nothing for the filter to do. */
  record Derivation(ReadHints hints, boolean replacesFilter) {}

  private HintDeriver(
      TableSchema schema, FilterCompiler compiler, FilterMeter meter, ReadHints hints) {
    this.schema = schema;
    this.compiler = compiler;
    this.meter = meter;
    this.hints = hints;
  }

  static Derivation deriveHints(
      RowFilter filter, TableSchema schema, FilterCompiler compiler, FilterMeter meter) {
    HintDeriver deriver = new HintDeriver(schema, compiler, meter, ReadHints.ALL);
    boolean isPushedDown = deriver.pushDown(filter);
    return new Derivation(
        deriver.createHints(), isPushedDown && deriver.isExact && deriver.isComplete);
  }

  private ReadHints createHints() {
    ReadHints result = columns == null ? hints : columns.applyTo(hints);
    return testCount == 0 ? result : result.withColumnFilter(this::mayContainColumn);
  }

  private boolean mayContainColumn(int familyId, ByteString qualifier) {
    return (columns == null || columns.containsColumn(familyId, qualifier))
        && columnTest.test(familyId, qualifier);
  }

  /** Returns whether the members that follow {@code filter} may still be pushed down. */
  private boolean pushDown(RowFilter filter) {
    switch (filter.getFilterCase()) {
      case CHAIN -> {
        return filter.getChain().getFiltersList().stream().allMatch(this::pushDown);
      }
      case INTERLEAVE -> {
        return pushDownBranches(filter.getInterleave().getFiltersList());
      }
      case FAMILY_NAME_REGEX_FILTER ->
          restrictColumns(
              new ColumnSet(
                  compiler.matchFamilies(filter.getFamilyNameRegexFilterBytes()),
                  List.of(ColumnSet.ALL_QUALIFIERS)));
      case COLUMN_RANGE_FILTER -> {
        Family family = schema.findFamily(filter.getColumnRangeFilter().getFamilyName());
        ByteInterval qualifiers = ByteInterval.fromColumnRange(filter.getColumnRangeFilter());
        restrictColumns(
            new ColumnSet(
                Stream.ofNullable(family).toList(),
                List.of(ColumnSet.createInterval(qualifiers.start(), qualifiers.end()))));
      }
      case COLUMN_QUALIFIER_REGEX_FILTER ->
          restrictQualifiers(filter.getColumnQualifierRegexFilter());
      case TIMESTAMP_RANGE_FILTER -> {
        if (hints.maxVersions() != Integer.MAX_VALUE) {
          return false;
        }
        Range<Long> range = FilterCompiler.convertTimestampRange(filter.getTimestampRangeFilter());
        // In hints this end is no bound, and so admits a cell with that very timestamp.
        isComplete &= !range.hasUpperBound() || range.upperEndpoint() != Long.MAX_VALUE;
        hints =
            hints.withTimestamps(
                Math.max(hints.startMicros(), range.lowerEndpoint()),
                Math.min(
                    hints.endMicros(),
                    range.hasUpperBound() ? range.upperEndpoint() : Long.MAX_VALUE));
      }
      case CELLS_PER_COLUMN_LIMIT_FILTER ->
          hints =
              hints.withMaxVersions(
                  Math.min(hints.maxVersions(), filter.getCellsPerColumnLimitFilter()));
      case CELLS_PER_ROW_LIMIT_FILTER -> {
        if (isExact) {
          hints = hints.withMaxCells(filter.getCellsPerRowLimitFilter());
        }
        return false;
      }
      case PASS_ALL_FILTER -> {}
      case ROW_KEY_REGEX_FILTER,
          ROW_SAMPLE_FILTER,
          STRIP_VALUE_TRANSFORMER,
          APPLY_LABEL_TRANSFORMER ->
          isComplete = false;
      default -> {
        return false;
      }
    }
    return true;
  }

  private boolean pushDownBranches(List<RowFilter> filters) {
    List<HintDeriver> branches = new ArrayList<>();
    boolean areAllPushedDown = true;
    for (RowFilter filter : filters) {
      HintDeriver branch = new HintDeriver(schema, compiler, meter, hints);
      areAllPushedDown &= branch.pushDown(filter);
      isExact &= branch.isExact;
      isComplete &= branch.isComplete;
      branches.add(branch);
    }
    if (branches.isEmpty()) {
      return false;
    }
    restrictToBranchColumns(branches);
    // A branch that passes only some rows would leave the cells of its columns in a cell limit.
    isExact &= branches.stream().allMatch(branch -> branch.isComplete);
    List<ReadHints> branchHints = Lists.transform(branches, branch -> branch.hints);
    ReadHints first = branchHints.get(0);
    if (branchHints.stream()
        .allMatch(
            other ->
                other.startMicros() == first.startMicros()
                    && other.endMicros() == first.endMicros())) {
      hints =
          hints.withMaxVersions(
              branchHints.stream().mapToInt(ReadHints::maxVersions).max().orElseThrow());
    }
    hints =
        hints.withTimestamps(
            branchHints.stream().mapToLong(ReadHints::startMicros).min().orElseThrow(),
            branchHints.stream().mapToLong(ReadHints::endMicros).max().orElseThrow());
    return areAllPushedDown && branchHints.stream().allMatch(hints::equals);
  }

  private void restrictToBranchColumns(List<HintDeriver> branches) {
    List<ColumnSet> sets =
        branches.stream().flatMap(branch -> Stream.ofNullable(branch.columns)).toList();
    isExact &= sets.size() == branches.size() && ColumnSet.areDisjoint(sets);
    if (sets.size() == branches.size()) {
      restrictColumns(ColumnSet.createUnion(sets));
    }
    int branchTestCount = branches.stream().mapToInt(branch -> branch.testCount).sum();
    if (branchTestCount > 0) {
      addColumnTest(
          branchTestCount + branches.size(),
          (familyId, qualifier) ->
              branches.stream().anyMatch(branch -> branch.mayContainColumn(familyId, qualifier)));
    }
  }

  private void restrictQualifiers(ByteString regex) {
    List<String> literals = RegexLiterals.findLiterals(regex);
    if (literals != null) {
      restrictColumns(
          new ColumnSet(
              schema.getFamilies(),
              Lists.transform(literals, literal -> Range.closedOpen(literal, literal + '\0'))));
      return;
    }
    isExact = false;
    BytePattern pattern = compiler.getQualifierPattern(regex);
    addColumnTest(1, (familyId, qualifier) -> pattern.mayMatch(qualifier));
  }

  private void restrictColumns(ColumnSet other) {
    long intervalCount = other.countIntervals() + (columns == null ? 0L : columns.countIntervals());
    meter.consumeSteps(STEPS_PER_INTERVAL * intervalCount);
    meter.addProgram(0, BYTES_PER_INTERVAL * intervalCount);
    columns = columns == null ? other : columns.intersectWith(other);
  }

  private void addColumnTest(int addedCount, BiPredicate<Integer, ByteString> test) {
    if (testCount + addedCount <= MAX_TEST_COUNT) {
      testCount += addedCount;
      columnTest = columnTest.and(test);
    }
  }
}
