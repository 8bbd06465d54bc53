package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.TimestampRange;
import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.froe.storage.row.Cell;
import io.froe.storage.row.Family;
import io.froe.storage.row.TableSchema;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Turns a filter message into steps, and rejects an invalid one. */
final class FilterCompiler {
  private static final int MAX_DEPTH = 20;
  // Chained interleaves multiply cells exponentially.
  private static final int MAX_EXTRA_CELLS = 1_000_000;
  private static final int COMPILE_STEPS_PER_NODE = 4;
  private static final int CELLS_PER_STEP = 2;
  private static final int COMPARED_BYTES_PER_STEP = 32;
  private static final FilterStep PASS_ALL = (row, cells, sink) -> cells;
  private static final FilterStep BLOCK_ALL = (row, cells, sink) -> List.of();

  final Comparator<Cell> cellOrder;
  final RowPass pass = new RowPass();
  private final TableSchema schema;
  private final LongSupplier sampleSeed;
  private final FilterMeter meter;
  private final Map<ByteString, BytePattern> qualifierPatterns = new HashMap<>();
  private boolean hasSink;
  private int sampleCount;

  /** The position of a step in its filter. */
  private enum Scope {
    /** Only chains enclose the step, so all output that is not sunk flows through it. */
    ROOT,
    INTERLEAVE,
    CONDITION
  }

  FilterCompiler(TableSchema schema, LongSupplier sampleSeed, FilterMeter meter) {
    this.schema = schema;
    this.sampleSeed = sampleSeed;
    this.meter = meter;
    cellOrder =
        Comparator.comparingInt(this::getFamilyId)
            .thenComparing(Cell::qualifier, this::compareQualifiers)
            .thenComparing(Comparator.comparingLong(Cell::timestampMicros).reversed());
  }

  FilterStep compileRoot(RowFilter filter) {
    return compileStep(filter, 1, Scope.ROOT);
  }

  static void checkFilter(boolean isValid, String template, Object... arguments) {
    if (!isValid) {
      throw createError(Strings.lenientFormat(template, arguments));
    }
  }

  static RuntimeException createError(String cause) {
    return Status.INVALID_ARGUMENT.withDescription("invalid filter: " + cause).asRuntimeException();
  }

  /** Returns the families whose names match {@code regex}. */
  List<Family> matchFamilies(ByteString regex) {
    BytePattern pattern = BytePattern.compile("family_name_regex_filter", regex, meter);
    return schema.getFamilies().stream()
        .filter(family -> pattern.matches(ByteString.copyFromUtf8(family.name())))
        .toList();
  }

  BytePattern getQualifierPattern(ByteString regex) {
    return qualifierPatterns.computeIfAbsent(
        regex, unused -> BytePattern.compile("column_qualifier_regex_filter", regex, meter));
  }

  private FilterStep compileStep(RowFilter filter, int depth, Scope scope) {
    checkFilter(depth <= MAX_DEPTH, "it is nested deeper than the limit of %s", MAX_DEPTH);
    meter.consumeSteps(COMPILE_STEPS_PER_NODE);
    FilterStep step = compileNode(filter, depth, scope);
    return (row, cells, sink) -> {
      meter.consumeSteps(1 + cells.size() / CELLS_PER_STEP);
      meter.holdCells(cells.size());
      List<Cell> output = step.applyStep(row, cells, sink);
      meter.holdCells(-cells.size());
      return output;
    };
  }

  private FilterStep compileNode(RowFilter filter, int depth, Scope scope) {
    return switch (filter.getFilterCase()) {
      case FILTER_NOT_SET -> PASS_ALL;
      case CHAIN -> compileChain(filter.getChain().getFiltersList(), depth, scope);
      case INTERLEAVE ->
          compileInterleave(
              compileSteps(
                  filter.getInterleave().getFiltersList(),
                  depth,
                  scope == Scope.ROOT ? Scope.INTERLEAVE : scope));
      case CONDITION -> compileCondition(filter.getCondition(), depth);
      case SINK -> {
        checkFilter(scope != Scope.CONDITION, "a sink cannot be inside a condition");
        hasSink = true;
        yield requireTrue(
            "sink",
            filter.getSink(),
            (row, cells, sink) -> {
              meter.holdCells(cells.size());
              sink.addAll(cells);
              checkCellCount(sink.size(), row.cells().size());
              return List.of();
            });
      }
      case PASS_ALL_FILTER -> requireTrue("pass_all_filter", filter.getPassAllFilter(), PASS_ALL);
      case BLOCK_ALL_FILTER ->
          requireTrue("block_all_filter", filter.getBlockAllFilter(), BLOCK_ALL);
      case ROW_KEY_REGEX_FILTER -> {
        BytePattern pattern =
            BytePattern.compile("row_key_regex_filter", filter.getRowKeyRegexFilter(), meter);
        yield selectRows(pattern::matches);
      }
      case ROW_SAMPLE_FILTER -> {
        double probability = filter.getRowSampleFilter();
        checkFilter(
            probability > 0 && probability < 1,
            "row_sample_filter=%s is not between 0 and 1",
            probability);
        yield sampleRows(probability);
      }
      case FAMILY_NAME_REGEX_FILTER -> {
        Set<String> names =
            matchFamilies(filter.getFamilyNameRegexFilterBytes()).stream()
                .map(Family::name)
                .collect(Collectors.toSet());
        yield selectCells(cell -> names.contains(cell.family()));
      }
      case COLUMN_QUALIFIER_REGEX_FILTER -> {
        BytePattern pattern = getQualifierPattern(filter.getColumnQualifierRegexFilter());
        yield selectCells(cell -> pattern.matches(cell.qualifier()));
      }
      case COLUMN_RANGE_FILTER -> {
        String family = filter.getColumnRangeFilter().getFamilyName();
        ByteInterval qualifiers = ByteInterval.fromColumnRange(filter.getColumnRangeFilter());
        yield compareCells(
            filter, cell -> cell.family().equals(family) && qualifiers.contains(cell.qualifier()));
      }
      case TIMESTAMP_RANGE_FILTER -> {
        Range<Long> timestamps = convertTimestampRange(filter.getTimestampRangeFilter());
        yield selectCells(cell -> timestamps.contains(cell.timestampMicros()));
      }
      case VALUE_REGEX_FILTER -> {
        BytePattern pattern =
            BytePattern.compile("value_regex_filter", filter.getValueRegexFilter(), meter);
        yield selectCells(cell -> pattern.matches(cell.value()));
      }
      case VALUE_RANGE_FILTER -> {
        ByteInterval values = ByteInterval.fromValueRange(filter.getValueRangeFilter());
        yield compareCells(filter, cell -> values.contains(cell.value()));
      }
      case VALUE_BITMASK_FILTER -> {
        ByteString mask = filter.getValueBitmaskFilter().getMask();
        yield compareCells(filter, cell -> hasAllBits(cell.value(), mask));
      }
      case CELLS_PER_ROW_OFFSET_FILTER -> {
        int offset =
            requireMinimum("cells_per_row_offset_filter", filter.getCellsPerRowOffsetFilter(), 0);
        yield new CountingSteps.CellInterval(pass, offset, Long.MAX_VALUE, () -> {});
      }
      case CELLS_PER_ROW_LIMIT_FILTER -> {
        int limit =
            requireMinimum("cells_per_row_limit_filter", filter.getCellsPerRowLimitFilter(), 1);
        yield new CountingSteps.CellInterval(
            pass,
            0,
            limit,
            () -> {
              if (scope == Scope.ROOT && !hasSink) {
                pass.markLimitReached();
              }
            });
      }
      case CELLS_PER_COLUMN_LIMIT_FILTER -> {
        int limit =
            requireMinimum(
                "cells_per_column_limit_filter", filter.getCellsPerColumnLimitFilter(), 1);
        yield new CountingSteps.VersionLimit(pass, limit);
      }
      case STRIP_VALUE_TRANSFORMER ->
          requireTrue(
              "strip_value_transformer",
              filter.getStripValueTransformer(),
              transformCells(cell -> copyCell(cell, ByteString.EMPTY, cell.labels())));
      case APPLY_LABEL_TRANSFORMER -> {
        String label = filter.getApplyLabelTransformer();
        checkFilter(
            label.matches("[a-z0-9-]{1,15}"),
            "apply_label_transformer=%s must have 1 to 15 characters from [a-z0-9-]",
            label);
        List<String> labels = List.of(label);
        yield transformCells(cell -> copyCell(cell, cell.value(), labels));
      }
    };
  }

  private List<FilterStep> compileSteps(List<RowFilter> filters, int depth, Scope scope) {
    return filters.stream().map(filter -> compileStep(filter, depth + 1, scope)).toList();
  }

  private FilterStep compileChain(List<RowFilter> filters, int depth, Scope scope) {
    List<FilterStep> steps = compileSteps(filters, depth, scope);
    checkFilter(
        filters.stream().filter(FilterCompiler::appliesLabel).count() <= 1,
        "a chain can have only one member that applies a label");
    return (row, cells, sink) -> {
      List<Cell> output = cells;
      for (FilterStep step : steps) {
        output = step.applyStep(row, output, sink);
      }
      return output;
    };
  }

  private FilterStep compileInterleave(List<FilterStep> steps) {
    return (row, cells, sink) -> {
      List<Cell> output = new ArrayList<>();
      for (FilterStep step : steps) {
        List<Cell> branchOutput = step.applyStep(row, cells, sink);
        meter.holdCells(branchOutput.size());
        output.addAll(branchOutput);
        checkCellCount(output.size(), row.cells().size());
      }
      output.sort(cellOrder);
      meter.holdCells(-output.size());
      return output;
    };
  }

  private FilterStep compileCondition(RowFilter.Condition condition, int depth) {
    FilterStep predicate = compileStep(condition.getPredicateFilter(), depth + 1, Scope.CONDITION);
    FilterStep trueStep =
        condition.hasTrueFilter()
            ? compileStep(condition.getTrueFilter(), depth + 1, Scope.CONDITION)
            : BLOCK_ALL;
    FilterStep falseStep =
        condition.hasFalseFilter()
            ? compileStep(condition.getFalseFilter(), depth + 1, Scope.CONDITION)
            : BLOCK_ALL;
    RowPass.Decision decision = pass.new Decision();
    return (row, cells, sink) -> {
      Boolean isMatch =
          decision.evaluatePredicate(() -> !predicate.applyStep(row, cells, sink).isEmpty());
      return isMatch == null
          ? List.of()
          : (isMatch ? trueStep : falseStep).applyStep(row, cells, sink);
    };
  }

  /** A row that passes may be read again, so another draw for it would lower its probability. */
  private FilterStep sampleRows(double probability) {
    long seed = sampleSeed.getAsLong();
    int sampleIndex = sampleCount++;
    return selectRows(
        key -> {
          Hasher hasher = Hashing.murmur3_128().newHasher().putLong(seed).putInt(sampleIndex);
          long hash = hasher.putBytes(key.asReadOnlyByteBuffer()).hash().asLong();
          return (hash >>> 11) * 0x1.0p-53 < probability;
        });
  }

  private FilterStep selectRows(Predicate<ByteString> isSelectedKey) {
    RowPass.Decision decision = pass.new Decision();
    return (row, cells, sink) ->
        decision.evaluateOnce(() -> isSelectedKey.test(row.key())) ? cells : List.of();
  }

  /** Returns the timestamps that {@code range} selects. An end of 0 is unbounded. */
  static Range<Long> convertTimestampRange(TimestampRange range) {
    long start = range.getStartTimestampMicros();
    long end = range.getEndTimestampMicros();
    checkFilter(
        start >= 0 && (end == 0 || start <= end),
        "timestamp_range_filter has start=%s and end=%s",
        start,
        end);
    return end == 0 ? Range.atLeast(start) : Range.closedOpen(start, end);
  }

  private static boolean appliesLabel(RowFilter filter) {
    return switch (filter.getFilterCase()) {
      case APPLY_LABEL_TRANSFORMER -> true;
      case CHAIN ->
          filter.getChain().getFiltersList().stream().anyMatch(FilterCompiler::appliesLabel);
      case INTERLEAVE ->
          filter.getInterleave().getFiltersList().stream().anyMatch(FilterCompiler::appliesLabel);
      case CONDITION ->
          appliesLabel(filter.getCondition().getTrueFilter())
              || appliesLabel(filter.getCondition().getFalseFilter());
      default -> false;
    };
  }

  static void checkCellCount(long outputCount, long inputCount) {
    checkFilter(
        outputCount - inputCount <= MAX_EXTRA_CELLS,
        "it adds more than the limit of %s duplicate cells to a row",
        MAX_EXTRA_CELLS);
  }

  private static FilterStep requireTrue(String field, boolean value, FilterStep step) {
    checkFilter(value, "%s must be true if it is set", field);
    return step;
  }

  private static int requireMinimum(String field, int value, int minimum) {
    checkFilter(value >= minimum, "%s=%s is less than %s", field, value, minimum);
    return value;
  }

  /** Selects cells by comparing each with the bytes in {@code filter}. */
  private FilterStep compareCells(RowFilter filter, Predicate<Cell> isSelected) {
    int stepsPerCell = filter.getSerializedSize() / COMPARED_BYTES_PER_STEP;
    return selectCells(
        cell -> {
          meter.consumeSteps(stepsPerCell);
          return isSelected.test(cell);
        });
  }

  private int compareQualifiers(ByteString left, ByteString right) {
    meter.consumeSteps(1 + left.size() / COMPARED_BYTES_PER_STEP);
    return ByteString.unsignedLexicographicalComparator().compare(left, right);
  }

  private static FilterStep selectCells(Predicate<Cell> isSelected) {
    return (row, cells, sink) -> {
      List<Cell> output = new ArrayList<>(cells);
      output.removeIf(isSelected.negate());
      return output;
    };
  }

  private static FilterStep transformCells(UnaryOperator<Cell> transform) {
    return (row, cells, sink) -> cells.stream().map(transform).toList();
  }

  private static Cell copyCell(Cell cell, ByteString value, List<String> labels) {
    return new Cell(cell.family(), cell.qualifier(), cell.timestampMicros(), value, labels);
  }

  private static boolean hasAllBits(ByteString value, ByteString mask) {
    boolean isMatch = value.size() == mask.size();
    for (int index = 0; isMatch && index < mask.size(); index++) {
      isMatch = (value.byteAt(index) & mask.byteAt(index)) == mask.byteAt(index);
    }
    return isMatch;
  }

  private int getFamilyId(Cell cell) {
    Family family = schema.findFamily(cell.family());
    return family == null ? Integer.MAX_VALUE : family.id();
  }
}
