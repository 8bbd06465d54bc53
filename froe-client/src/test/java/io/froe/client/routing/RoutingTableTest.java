package io.froe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RoutingTableTest {
  private final Random random = new Random(3);
  private final RoutingTable table = new RoutingTable();
  private long nextEpoch = 1;

  @Test
  void followsRandomSplitsMergesAndMovesAsDoesEachRelayedCopy() {
    NavigableMap<ByteString, RangeRoute> expected = new TreeMap<>(RowKeys::compareKeys);
    expected.put(ByteString.EMPTY, createRoute(ByteString.EMPTY, ByteString.EMPTY));
    table.apply(createSnapshot(1, 1).addAllRoutes(expected.values()).build());
    RoutingTable copy = new RoutingTable();

    for (int index = 2; index < 500; index++) {
      List<RangeRoute> before = List.copyOf(expected.values());
      for (int count = 0; count < 3; count++) {
        changeRoutes(expected);
      }
      List<RangeRoute> changed = new ArrayList<>(expected.descendingMap().values());
      changed.removeAll(before);
      table.apply(createDelta(1, index).addAllRoutes(changed).build());

      assertThat(table.findTable("t").getRoutes()).isEqualTo(List.copyOf(expected.values()));
      ByteString key = drawKey();
      assertThat(table.findTable("t").findRoute(key))
          .isEqualTo(expected.floorEntry(key).getValue());
      if (random.nextInt(5) == 0) {
        table.getUpdatesAfter(copy.getVersion()).forEach(copy::apply);
        assertThat(copy.findTable("t").getRoutes()).isEqualTo(table.findTable("t").getRoutes());
      }
    }
  }

  @Test
  void ignoresOlderTermAndSendsSnapshotToCopyOlderThanHistory() {
    table.apply(createSnapshot(2, 5).build());
    table.apply(createDelta(1, 9).addDeletedTableIds(1).build());
    assertThat(table.findTable("t")).isNotNull();

    table.apply(createDelta(2, 6).addDeletedTableIds(1).build());
    assertThat(table.findTable("t")).isNull();
    assertThat(table.getUpdatesAfter(createDelta(2, 4).getVersion()))
        .containsExactly(createDelta(2, 6).setIsSnapshot(true).build());
    assertThat(table.getUpdatesAfter(createDelta(2, 5).getVersion()))
        .containsExactly(createDelta(2, 6).addDeletedTableIds(1).build());
    assertThat(table.getUpdatesAfter(table.getVersion())).isEmpty();
  }

  private void changeRoutes(NavigableMap<ByteString, RangeRoute> routes) {
    ByteString key = drawKey();
    RangeRoute route = routes.floorEntry(key).getValue();
    ByteString startKey = route.getStartKey();
    ByteString endKey = route.getEndKey();
    int kind = random.nextInt(4);
    if (kind == 0 && !endKey.isEmpty()) {
      endKey = routes.remove(endKey).getEndKey();
    } else if (kind > 1 && !key.equals(startKey)) {
      routes.put(key, createRoute(key, endKey));
      endKey = key;
    }
    routes.put(startKey, createRoute(startKey, endKey));
  }

  /** Draws keys that often share their first 8 bytes, or differ only in trailing zeros. */
  private ByteString drawKey() {
    byte[] key = new byte[1 + random.nextInt(11)];
    for (int index = 0; index < key.length; index++) {
      key[index] = random.nextInt(6) == 0 ? (byte) 0xf0 : 0;
    }
    return ByteString.copyFrom(key);
  }

  private RangeRoute createRoute(ByteString startKey, ByteString endKey) {
    return RangeRoute.newBuilder()
        .setTableId(1)
        .setStartKey(startKey)
        .setEndKey(endKey)
        .setEpoch(nextEpoch++)
        .build();
  }

  private static RoutingUpdate.Builder createSnapshot(long term, long index) {
    return createDelta(term, index)
        .setIsSnapshot(true)
        .addTables(TableDescriptor.newBuilder().setId(1).setName("t"));
  }

  private static RoutingUpdate.Builder createDelta(long term, long index) {
    return RoutingUpdate.newBuilder()
        .setVersion(CatalogVersion.newBuilder().setTerm(term).setIndex(index));
  }
}
