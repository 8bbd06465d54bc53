package io.froe.storage.range;

import static io.froe.storage.range.RangeFixture.deleteRow;
import static io.froe.storage.range.RangeFixture.deleteVersion;
import static io.froe.storage.range.RangeFixture.scanValues;
import static io.froe.storage.range.RangeFixture.setCell;
import static io.froe.storage.range.RangeFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.GcRule;
import io.froe.protocol.RangeState;
import io.froe.storage.range.context.RangeSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a range with a map under random edits, rule changes, flushes, moves and crashes. */
class RangeModelTest {
  private final TreeMap<String, TreeMap<Long, String>> versionsByKey = new TreeMap<>();
  private int maxVersions = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void matchesModelWhateverTheStorageLayout(long seed) throws Exception {
    try (RangeFixture fixture = new RangeFixture(seed)) {
      fixture.setSetting(RangeSettings.EARLY_WRITES, "true");
      fixture.setSetting(RangeSettings.COMPACTION_MIN_FILES, "2");
      SplittableRandom random = new SplittableRandom(seed);
      Range range = fixture.createRange();
      for (int step = 0; step < 300; step++) {
        applyRandomEdit(fixture, range, random, step);
        switch (random.nextInt(40)) {
          case 0 -> range = fixture.moveRange(recoverIfNeeded(fixture, range));
          case 1 -> range = fixture.crashOwner(range);
          case 2 -> range.compact(true);
          case 3, 4, 5 -> range.compact(false);
          case 6, 7, 8, 9, 10 -> range.flush();
          case 11, 12 -> fixture.getOwner(range).trimLog();
          case 13 -> {
            maxVersions = random.nextInt(1, 5);
            fixture.changeGcRule(GcRule.newBuilder().setMaxNumVersions(maxVersions).build());
            versionsByKey.values().forEach(this::collectVersions);
            if (random.nextBoolean()) {
              fixture.simulation.await(range.setSchema(fixture.getSchema()));
            } else {
              range = fixture.crashOwner(range);
            }
          }
          default -> {}
        }
        if (range.getState() == RangeState.SERVING || random.nextInt(4) == 0) {
          assertThat(scanValues(recoverIfNeeded(fixture, range)))
              .as("step=%d", step)
              .isEqualTo(getExpectedValues());
        }
      }
    }
  }

  private static Range recoverIfNeeded(RangeFixture fixture, Range range) throws IOException {
    if (range.getState() == RangeState.RECOVERING) {
      fixture.replayLogs(range);
    }
    return range;
  }

  private void applyRandomEdit(RangeFixture fixture, Range range, SplittableRandom random, int step)
      throws Exception {
    String key = "row" + random.nextInt(4);
    long timestampMicros = 1000L * random.nextInt(6);
    TreeMap<Long, String> versions = versionsByKey.computeIfAbsent(key, unused -> new TreeMap<>());
    int choice = random.nextInt(30);
    if (choice == 0 && range.getState() == RangeState.SERVING) {
      fixture.simulation.await(
          range.dropRows(toBytes(key), toBytes("row3"), RangeFixture.createAttempt(range)));
      versionsByKey.subMap(key, "row3").clear();
    } else if (choice < 2) {
      fixture.mutateRow(range, key, deleteRow());
      versions.clear();
    } else if (choice < 10) {
      fixture.mutateRow(range, key, deleteVersion(timestampMicros));
      versions.remove(timestampMicros);
    } else {
      fixture.mutateRow(range, key, setCell(timestampMicros, "value" + step));
      versions.put(timestampMicros, "value" + step);
      collectVersions(versions);
    }
  }

  private void collectVersions(NavigableMap<Long, String> versions) {
    while (versions.size() > maxVersions) {
      versions.pollFirstEntry();
    }
  }

  private List<String> getExpectedValues() {
    List<String> values = new ArrayList<>();
    versionsByKey.forEach(
        (key, versions) ->
            versions.descendingMap().values().forEach(value -> values.add(key + "=" + value)));
    return values;
  }
}
