package io.froe.server.filter;

import java.util.List;
import java.util.Random;

/** Generates valid filters in the text format. */
final class RandomFilters {
  private static final List<String> LEAVES =
      List.of(
          "family_name_regex_filter: 'f|h'",
          "column_qualifier_regex_filter: '(a{1,3}|.*[0-4]7)'",
          "column_qualifier_regex_filter: '(?i)Q0*2[89]99'",
          "column_range_filter {family_name: 'f' start_qualifier_open: 'q0001500'}",
          "timestamp_range_filter {start_timestamp_micros: 2}",
          "cells_per_column_limit_filter: 2",
          "cells_per_row_limit_filter: 3",
          "cells_per_row_limit_filter: 2000",
          "cells_per_row_offset_filter: 1500",
          "row_key_regex_filter: 'r\\\\C*'",
          "row_sample_filter: 0.5",
          "value_range_filter {start_value_closed: '7'}",
          "value_bitmask_filter {mask: '\\001'}",
          "strip_value_transformer: true",
          "block_all_filter: true",
          "pass_all_filter: true");

  private RandomFilters() {}

  /** Returns an equivalent filter of which no member becomes a bound or a limit of the hints. */
  static String hideFromHints(String filter) {
    return "chain {filters {value_range_filter {}} filters {interleave {filters {"
        + filter
        + "}}}}";
  }

  static String createFilter(Random random, int depth, boolean allowsSink) {
    int choice = random.nextInt(depth == 0 ? 1 : 5);
    return switch (choice) {
      case 0 ->
          allowsSink && random.nextInt(12) == 0
              ? "sink: true"
              : LEAVES.get(random.nextInt(LEAVES.size()));
      case 1 ->
          String.format(
              "condition {predicate_filter {%s} true_filter {%s} false_filter {%s}}",
              createFilter(random, depth - 1, false),
              createFilter(random, depth - 1, false),
              createFilter(random, depth - 1, false));
      default ->
          String.format(
              "%s {filters {%s} filters {%s}}",
              choice == 2 ? "interleave" : "chain",
              createFilter(random, depth - 1, allowsSink),
              createFilter(random, depth - 1, allowsSink));
    };
  }
}
