package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;

/**
 * Derives read hints from the leading members of a filter's chain.
 *
 * <p>The resolver applies bounds, then the version limit, then the cell limit. A member is pushed
 * down only if moving it to that position leaves the filter's result unchanged.
 */
final class HintDeriver {
  private final TableSchema schema;
  private final FilterCompiler compiler;
  private ReadHints hints = ReadHints.ALL;
  // Whether the hints select exactly the columns that the members so far select.
  private boolean isExact = true;
  // Whether the hints do everything else that the members so far do.
  private boolean isComplete = true;

  /** Hints, and whether they leave nothing for the filter to do. */
  record Derivation(ReadHints hints, boolean replacesFilter) {}

  private HintDeriver(TableSchema schema, FilterCompiler compiler) {
    this.schema = schema;
    this.compiler = compiler;
  }

  static Derivation deriveHints(RowFilter filter, TableSchema schema, FilterCompiler compiler) {
    HintDeriver deriver = new HintDeriver(schema, compiler);
    boolean isPushedDown = deriver.pushDown(filter);
    return new Derivation(deriver.hints, isPushedDown && deriver.isExact && deriver.isComplete);
  }

  /** Returns whether the members that follow {@code filter} may still be pushed down. */
  private boolean pushDown(RowFilter filter) {
    switch (filter.getFilterCase()) {
      case CHAIN -> {
        return filter.getChain().getFiltersList().stream().allMatch(this::pushDown);
      }
      case FAMILY_NAME_REGEX_FILTER ->
          restrictFamilies(compiler.matchFamilies(filter.getFamilyNameRegexFilterBytes()).stream());
      case COLUMN_RANGE_FILTER -> {
        restrictFamilies(
            Stream.ofNullable(schema.findFamily(filter.getColumnRangeFilter().getFamilyName())));
        ByteInterval qualifiers = ByteInterval.fromColumnRange(filter.getColumnRangeFilter());
        restrictQualifiers(hints.withQualifiers(qualifiers.start(), qualifiers.end()));
      }
      case COLUMN_QUALIFIER_REGEX_FILTER -> {
        ByteString regex = filter.getColumnQualifierRegexFilter();
        if (regex.toString(StandardCharsets.ISO_8859_1).matches("\\w*")) {
          restrictQualifiers(hints.withQualifier(regex));
        } else {
          isExact = false;
        }
      }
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

  private void restrictFamilies(Stream<Family> families) {
    List<Integer> ids =
        families
            .map(Family::id)
            .filter(id -> hints.familyIds() == null || hints.familyIds().contains(id))
            .toList();
    hints = hints.withFamilyIds(ids);
  }

  private void restrictQualifiers(ReadHints restricted) {
    if (hints.startQualifier().isEmpty() && hints.endQualifier() == null) {
      hints = restricted;
    } else {
      isExact = false;
    }
  }
}
