package io.froe.storage.cell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;

/** Creates entries for tests, and checks cursors against a sorted set. */
public final class TestEntries {
  private static final byte[] KEY_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

  private TestEntries() {}

  public static NavigableSet<Entry> createSortedSet() {
    return new TreeSet<>(Entry::compareKey);
  }

  public static Entry createPut(
      String row, String qualifier, long timestamp, long counter, byte[] value) {
    byte[] rowBytes = row.getBytes(UTF_8);
    byte[] qualifierBytes = qualifier.getBytes(UTF_8);
    EntryEncoder encoder = new EntryEncoder(0);
    encoder
        .setRow(rowBytes, 0, rowBytes.length)
        .setSequence(1, counter, 0)
        .addEntry(
            EntryType.PUT,
            1,
            qualifierBytes,
            0,
            qualifierBytes.length,
            timestamp,
            value,
            0,
            value.length);
    return Entry.of(encoder.getBuffer(), 0);
  }

  /** Returns {@code prefixLength} equal bytes, then few distinct values, so that keys collide. */
  public static byte[] createRandomKey(Random random, int prefixLength, int suffixLength) {
    byte[] key = new byte[prefixLength + suffixLength];
    Arrays.fill(key, (byte) 0x7F);
    for (int i = prefixLength; i < key.length; i++) {
      key[i] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  /** Returns an entry of any type, whose row mostly has a prefix of {@code prefixLength} bytes. */
  public static Entry createRandomEntry(Random random, int prefixLength, long counter) {
    int rowPrefixLength = random.nextInt(50) == 0 ? random.nextInt(prefixLength + 1) : prefixLength;
    byte[] row =
        createRandomKey(random, rowPrefixLength, 1 + random.nextInt(1 + random.nextInt(20)));
    byte[] qualifier = createRandomKey(random, 0, random.nextInt(3));
    byte[] value = new byte[random.nextInt(100) == 0 ? random.nextInt(3000) : random.nextInt(20)];
    random.nextBytes(value);
    int familyId = 1 + random.nextInt(2) * 255;
    EntryEncoder encoder = new EntryEncoder(0);
    encoder
        .setRow(row, 0, row.length)
        .setSequence(1 + random.nextInt(200), counter, random.nextInt(200));
    switch (random.nextInt(400)) {
      case 0 -> encoder.addDropRowRange(row, new byte[0]);
      case 1, 2, 3, 4 -> encoder.addDeleteRow();
      case 5, 6, 7, 8 -> encoder.addDeleteFamily(familyId);
      case 9, 10, 11, 12 ->
          encoder.addDeleteTimeRange(
              familyId, qualifier, 0, qualifier.length, random.nextInt(2), random.nextInt(3), 0);
      default ->
          encoder.addEntry(
              EntryType.PUT,
              familyId,
              qualifier,
              0,
              qualifier.length,
              random.nextInt(3),
              value,
              0,
              value.length);
    }
    return Entry.of(encoder.getBuffer(), 0);
  }

  public static NavigableSet<Entry> createRandomEntries(
      Random random, int prefixLength, int count) {
    NavigableSet<Entry> entries = createSortedSet();
    for (int counter = 1; counter <= count; counter++) {
      entries.add(createRandomEntry(random, prefixLength, counter));
    }
    return entries;
  }

  /** Returns the cells of {@code writeCount} writes in their order. Many rows are written again. */
  public static List<Entry> createRowWrites(Random random, int prefixLength, int writeCount) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < writeCount; i++) {
      String row =
          "r".repeat(prefixLength)
              + random.nextInt(1 << random.nextInt(16))
              + "\0".repeat(random.nextInt(2));
      boolean isSorted = random.nextBoolean();
      int cellCount = 1 + random.nextInt(1 << random.nextInt(7));
      for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
        String qualifier = "" + (isSorted ? 100 + cellIndex : random.nextInt(200));
        entries.add(createPut(row, qualifier, random.nextInt(3), entries.size(), new byte[0]));
      }
    }
    return entries;
  }

  /** Returns the encoded entry, or null for null. */
  public static ByteString toBytes(Entry entry) {
    return entry == null
        ? null
        : ByteString.copyFrom(entry.getBuffer(), entry.getOffset(), entry.getLength());
  }

  public static List<ByteString> readAll(CellCursor cursor) throws IOException {
    List<ByteString> entries = new ArrayList<>();
    for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
      entries.add(toBytes(entry));
    }
    return entries;
  }

  /** Checks a full pass, then random moves of every kind, against {@code expected}. */
  public static void assertCursorMatches(
      CellCursor cursor, NavigableSet<Entry> expected, Random random, int prefixLength)
      throws IOException {
    assertThat(readAll(cursor)).isEqualTo(expected.stream().map(TestEntries::toBytes).toList());
    assertThat(toBytes(cursor.findLastBefore(null)))
        .isEqualTo(expected.isEmpty() ? null : toBytes(expected.last()));
    List<Entry> stored = List.copyOf(expected);
    Entry current = null;
    for (int step = 0; step < 400; step++) {
      Entry target =
          stored.isEmpty() || random.nextBoolean()
              ? createRandomEntry(random, prefixLength, 0)
              : stored.get(random.nextInt(stored.size()));
      int choice = random.nextInt(8);
      if (choice == 0) {
        assertThat(toBytes(cursor.findLastBefore(target)))
            .isEqualTo(toBytes(expected.lower(target)));
        current = null;
        continue;
      }
      Entry actual;
      if (current == null || choice == 1) {
        actual = cursor.seek(target);
        current = expected.ceiling(target);
      } else if (choice <= 3) {
        Entry forwardTarget =
            choice == 2 && target.compareKey(current) > 0 ? target : SeekKeys.afterRow(current);
        actual = cursor.seekForward(forwardTarget);
        current = expected.ceiling(forwardTarget);
      } else {
        actual = cursor.next();
        current = expected.higher(current);
      }
      assertThat(toBytes(actual)).isEqualTo(toBytes(current));
    }
  }
}
