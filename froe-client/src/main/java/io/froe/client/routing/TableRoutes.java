package io.froe.client.routing;

import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routes of one table, in key order. Immutable. */
public final class TableRoutes {
  private final TableDescriptor table;
  private final RangeRoute[] routes;
  // The search reads this array alone unless prefixes tie, which avoids three cache misses a step.
  private final long[] startKeyPrefixes;

  TableRoutes(TableDescriptor table) {
    this(table, new RangeRoute[0], new long[0]);
  }

  private TableRoutes(TableDescriptor table, RangeRoute[] routes, long[] startKeyPrefixes) {
    this.table = table;
    this.routes = routes;
    this.startKeyPrefixes = startKeyPrefixes;
  }

  public TableDescriptor getTable() {
    return table;
  }

  public List<RangeRoute> getRoutes() {
    return Collections.unmodifiableList(Arrays.asList(routes));
  }

  /** Returns the route of the range that holds {@code key}. */
  public @Nullable RangeRoute findRoute(ByteString key) {
    int index = countStartKeysBelow(key, /* includesEqual= */ true) - 1;
    return index < 0 ? null : routes[index];
  }

  /** Returns the route of the range in which a scan of {@code interval} starts. */
  public @Nullable RangeRoute findFirstRoute(KeyInterval interval, boolean isReversed) {
    if (!isReversed || interval.getIsSingleRow()) {
      return findRoute(interval.getStartKey());
    }
    int index = countStartKeysBeforeEnd(interval.getEndKey()) - 1;
    return index < 0 ? null : routes[index];
  }

  TableRoutes withTable(TableDescriptor newTable) {
    return new TableRoutes(newTable, routes, startKeyPrefixes);
  }

  /** Returns a copy in which {@code replacements} replace every route that they overlap. */
  TableRoutes withRoutes(List<RangeRoute> replacements) {
    List<RangeRoute> sorted = new ArrayList<>(replacements);
    sorted.sort(Comparator.comparing(RangeRoute::getStartKey, RowKeys::compareKeys));
    RangeRoute[] newRoutes = new RangeRoute[routes.length + sorted.size()];
    long[] newPrefixes = new long[newRoutes.length];
    int count = 0;
    int sourceIndex = 0;
    for (RangeRoute route : sorted) {
      int overlapIndex = countStartKeysBelow(route.getStartKey(), /* includesEqual= */ true);
      if (overlapIndex > 0
          && RowKeys.isBeforeEnd(route.getStartKey(), routes[overlapIndex - 1].getEndKey())) {
        overlapIndex--;
      }
      count += copyRoutes(sourceIndex, overlapIndex, newRoutes, newPrefixes, count);
      newRoutes[count] = route;
      newPrefixes[count++] = RowKeys.getPrefix(route.getStartKey());
      sourceIndex = countStartKeysBeforeEnd(route.getEndKey());
    }
    count += copyRoutes(sourceIndex, routes.length, newRoutes, newPrefixes, count);
    return new TableRoutes(
        table, Arrays.copyOf(newRoutes, count), Arrays.copyOf(newPrefixes, count));
  }

  private int copyRoutes(int from, int to, RangeRoute[] target, long[] prefixes, int offset) {
    int count = Math.max(0, to - from);
    System.arraycopy(routes, from, target, offset, count);
    System.arraycopy(startKeyPrefixes, from, prefixes, offset, count);
    return count;
  }

  private int countStartKeysBeforeEnd(ByteString endKey) {
    return endKey.isEmpty()
        ? routes.length
        : countStartKeysBelow(endKey, /* includesEqual= */ false);
  }

  private int countStartKeysBelow(ByteString key, boolean includesEqual) {
    long prefix = RowKeys.getPrefix(key);
    int low = 0;
    int high = routes.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = Long.compare(startKeyPrefixes[middle], prefix);
      if (order == 0) {
        order = RowKeys.compareKeys(routes[middle].getStartKey(), key);
      }
      if (order < 0 || (order == 0 && includesEqual)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
