package io.froe.client.routing;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The routes of one table, in key order. Immutable.
 *
 * <p>They cover every key once. Where they are not loaded, a <i>gap</i> stands in: one route with
 * {@code is_missing} and no owner, which may span many ranges. A lookup that finds a gap has its
 * page loaded. A change copies only the arrays that it touches, and their index.
 */
public final class TableRoutes {
  private static final int MAX_ARRAY_LENGTH = 256;

  private final TableDescriptor table;
  private final Consumer<RouteLookup> gapListener;
  private final RouteArray[] arrays;

  /** Only the start keys of these are current. */
  private final RouteArray firstRoutes;

  /** Creates a table that consists of one gap. */
  TableRoutes(TableDescriptor table, Consumer<RouteLookup> gapListener) {
    this(
        table,
        gapListener,
        List.of(
            new RouteArray(
                List.of(
                    RouteOverlay.createGap(table.getId(), ByteString.EMPTY, ByteString.EMPTY)))));
  }

  private TableRoutes(
      TableDescriptor table, Consumer<RouteLookup> gapListener, List<RouteArray> arrays) {
    this.table = table;
    this.gapListener = gapListener;
    this.arrays = arrays.toArray(RouteArray[]::new);
    firstRoutes = new RouteArray(Lists.transform(arrays, array -> array.getRoute(0)));
  }

  /** {@code arrays} must have the keys of those of {@code original}. */
  private TableRoutes(TableRoutes original, RouteArray[] arrays) {
    table = original.table;
    gapListener = original.gapListener;
    firstRoutes = original.firstRoutes;
    this.arrays = arrays;
  }

  public TableDescriptor getTable() {
    return table;
  }

  /** Returns a copy of all routes and gaps. */
  public List<RangeRoute> getRoutes() {
    return listRoutes(0, arrays.length);
  }

  /** Returns the route of the range that holds {@code key}, or its gap. */
  public RangeRoute findRoute(ByteString key) {
    return findOrRequestRoute(key, /* isBeforeKey= */ false);
  }

  /** Returns the route of the range in which a scan of {@code interval} starts, or its gap. */
  public RangeRoute findFirstRoute(KeyInterval interval, boolean isReversed) {
    return !isReversed || interval.getIsSingleRow()
        ? findRoute(interval.getStartKey())
        : findOrRequestRoute(interval.getEndKey(), /* isBeforeKey= */ true);
  }

  RangeRoute findOrRequestRoute(ByteString key, boolean isBeforeKey) {
    RangeRoute route = getRoute(key, isBeforeKey);
    if (route.getIsMissing()) {
      gapListener.accept(new RouteLookup(table.getId(), key, isBeforeKey));
    }
    return route;
  }

  RangeRoute getRoute(ByteString key, boolean isBeforeKey) {
    RouteArray array = arrays[firstRoutes.findIndex(key, isBeforeKey)];
    return array.getRoute(array.findIndex(key, isBeforeKey));
  }

  /** Iterates from the route that holds {@code key} to the end of the table. */
  public Iterator<RangeRoute> iterateRoutes(ByteString key) {
    int arrayIndex = firstRoutes.findIndex(key, /* isBeforeKey= */ false);
    Iterator<RangeRoute> routes =
        Iterators.concat(
            Arrays.stream(arrays, arrayIndex, arrays.length)
                .map(array -> array.getRoutes().iterator())
                .iterator());
    Iterators.advance(routes, arrays[arrayIndex].findIndex(key, /* isBeforeKey= */ false));
    return routes;
  }

  long sumMemoryBytes() {
    return Arrays.stream(arrays).mapToLong(RouteArray::getMemoryBytes).sum();
  }

  int countRoutes() {
    return Arrays.stream(arrays).mapToInt(array -> array.getRoutes().size()).sum();
  }

  Optional<RangeRoute> findFirstGap() {
    return Arrays.stream(arrays).map(RouteArray::findFirstGap).filter(Objects::nonNull).findFirst();
  }

  List<RangeRoute> selectRoutes(OwnerChanges changes) {
    return Arrays.stream(arrays).flatMap(array -> array.selectRoutes(changes)).toList();
  }

  TableRoutes withTable(TableDescriptor newTable) {
    return new TableRoutes(newTable, gapListener, Arrays.asList(arrays));
  }

  TableRoutes withoutRoutes() {
    return new TableRoutes(table, gapListener);
  }

  TableRoutes withOwners(OwnerChanges changes) {
    RouteArray[] newArrays = new RouteArray[arrays.length];
    Arrays.setAll(newArrays, index -> arrays[index].withOwners(changes));
    return new TableRoutes(this, newArrays);
  }

  /** Returns a copy in which {@code replacements} replace every route that they overlap. */
  TableRoutes withRoutes(List<RangeRoute> replacements) {
    // A new owner leaves the keys alone, so it costs only a copy of one array's references.
    RouteArray[] newArrays = arrays.clone();
    List<RangeRoute> reshapingRoutes = new ArrayList<>();
    for (RangeRoute route : replacements) {
      int index = findStartArray(route);
      RouteArray array = newArrays[index].tryReplaceRoute(route);
      if (array == null) {
        reshapingRoutes.add(route);
      } else {
        newArrays[index] = array;
      }
    }
    TableRoutes result = new TableRoutes(this, newArrays);
    return reshapingRoutes.isEmpty() ? result : result.overlayRoutes(reshapingRoutes);
  }

  private TableRoutes overlayRoutes(List<RangeRoute> replacements) {
    List<RangeRoute> sorted = new ArrayList<>(replacements);
    sorted.sort(Comparator.comparing(RangeRoute::getStartKey, RowKeys::compareKeys));
    List<RouteArray> newArrays = new ArrayList<>();
    int arrayEnd = 0;
    for (int start = 0, end = 0; start < sorted.size(); start = end) {
      int arrayStart = findStartArray(sorted.get(start));
      newArrays.addAll(Arrays.asList(arrays).subList(arrayEnd, arrayStart));
      do {
        arrayEnd =
            firstRoutes.findIndex(sorted.get(end++).getEndKey(), /* isBeforeKey= */ true) + 1;
      } while (end < sorted.size() && findStartArray(sorted.get(end)) < arrayEnd);
      List<RangeRoute> routes =
          RouteOverlay.replaceRoutes(listRoutes(arrayStart, arrayEnd), sorted.subList(start, end));
      int arrayCount = IntMath.divide(routes.size(), MAX_ARRAY_LENGTH, RoundingMode.UP);
      Lists.partition(routes, IntMath.divide(routes.size(), arrayCount, RoundingMode.UP))
          .forEach(part -> newArrays.add(new RouteArray(part)));
    }
    newArrays.addAll(Arrays.asList(arrays).subList(arrayEnd, arrays.length));
    return new TableRoutes(table, gapListener, newArrays);
  }

  private int findStartArray(RangeRoute route) {
    return firstRoutes.findIndex(route.getStartKey(), /* isBeforeKey= */ false);
  }

  private List<RangeRoute> listRoutes(int arrayStart, int arrayEnd) {
    return Arrays.stream(arrays, arrayStart, arrayEnd)
        .flatMap(array -> array.getRoutes().stream())
        .toList();
  }
}
