package io.froe.bench.driver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.reflect.Reflection;
import io.froe.bench.driver.TableDriver.FieldRow;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** A table in a map, which a test can damage to see that a benchmark's checks notice. */
public final class InMemoryTable {
  public final NavigableMap<byte[], Map<String, byte[]>> rows =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Returns a driver that has the methods for reading and writing. */
  public TableDriver createDriver() {
    return Reflection.newProxy(
        TableDriver.class,
        (proxy, method, arguments) -> completedFuture(call(method.getName(), arguments)));
  }

  @SuppressWarnings("unchecked")
  private synchronized Object call(String methodName, Object[] arguments) {
    switch (methodName) {
      case "writeRows" -> {
        byte[][] keys = (byte[][]) arguments[0];
        for (int i = 0; i < keys.length; i++) {
          getFields(keys[i]).put(TableDriver.QUALIFIER, ((byte[][]) arguments[1])[i]);
        }
        return new BitSet();
      }
      case "writeRecord" -> {
        FieldRow record = (FieldRow) arguments[0];
        getFields(record.key()).putAll(record.fields());
        return null;
      }
      case "readRow" -> {
        return rows.getOrDefault(arguments[0], Map.of())
            .getOrDefault(TableDriver.QUALIFIER, new byte[0]);
      }
      case "readRecord" -> {
        byte[] key = (byte[]) arguments[0];
        visitFields(new FieldRow(key, rows.getOrDefault(key, Map.of())), arguments[1]);
        return null;
      }
      case "scanRecords" -> {
        streamRows((byte[]) arguments[0], (int) arguments[1])
            .forEach(row -> visitFields(row, arguments[2]));
        return null;
      }
      case "scanRows" -> {
        byte[] endKey = (byte[]) arguments[1];
        streamRows((byte[]) arguments[0], (int) arguments[2])
            .filter(row -> endKey.length == 0 || Arrays.compareUnsigned(row.key(), endKey) < 0)
            .forEach(
                row ->
                    ((BiConsumer<byte[], byte[]>) arguments[3])
                        .accept(row.key(), row.fields().get(TableDriver.QUALIFIER)));
        return null;
      }
      default -> throw new UnsupportedOperationException(methodName);
    }
  }

  private static void visitFields(FieldRow row, Object consumer) {
    row.fields()
        .forEach(
            (name, value) ->
                ((TableDriver.FieldConsumer) consumer).acceptField(row.key(), name, value));
  }

  private Map<String, byte[]> getFields(byte[] key) {
    return rows.computeIfAbsent(key, unused -> new HashMap<>());
  }

  private Stream<FieldRow> streamRows(byte[] startKey, int rowLimit) {
    return rows.tailMap(startKey).entrySet().stream()
        .limit(rowLimit == 0 ? Long.MAX_VALUE : rowLimit)
        .map(row -> new FieldRow(row.getKey(), new HashMap<>(row.getValue())));
  }
}
