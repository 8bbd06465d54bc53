package io.froe.client.dispatch;

import com.google.bigtable.v2.RowFilter;
import io.froe.protocol.RangeRequest;
import java.util.List;

/**
 * Checks a filter's depth before it is sent. Protobuf parses 100 nested messages, so an owner could
 * not refuse a much deeper filter: it would end the stream that the read shares with others.
 */
final class FilterDepth {
  /** The limit of the Bigtable API. */
  static final int MAX_DEPTH = 20;

  private FilterDepth() {}

  static boolean exceedsLimit(RangeRequest request) {
    return exceedsLimit(
        request.hasScan()
            ? request.getScan().getFilter()
            : request.getCheckAndMutate().getPredicateFilter(),
        /* depth= */ 1);
  }

  private static boolean exceedsLimit(RowFilter filter, int depth) {
    List<RowFilter> members =
        switch (filter.getFilterCase()) {
          case CHAIN -> filter.getChain().getFiltersList();
          case INTERLEAVE -> filter.getInterleave().getFiltersList();
          case CONDITION ->
              List.of(
                  filter.getCondition().getPredicateFilter(),
                  filter.getCondition().getTrueFilter(),
                  filter.getCondition().getFalseFilter());
          default -> List.of();
        };
    for (RowFilter member : members) {
      if (depth == MAX_DEPTH || exceedsLimit(member, depth + 1)) {
        return true;
      }
    }
    return false;
  }
}
