package io.froe.storage.benchmark;

import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.memtable.Memtable;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Fills 200 memtables in random order on one thread, then seeks and scans them. Arguments: design
 * ({@code tree} or {@code sorted-runs}), entry count, and length of the keys' shared prefix.
 */
public final class MemtableBenchmark {
  private static final int RANGE_COUNT = 200;
  private static final int SEEK_COUNT = 1_000_000;

  private MemtableBenchmark() {}

  interface Design {
    void add(byte[] entry) throws IOException;

    /** Returns the total length of up to {@code limit} entries from {@code target}. */
    long scan(Entry target, int limit) throws IOException;
  }

  static long scanCursor(CellCursor cursor, Entry target, int limit) throws IOException {
    long length = 0;
    for (Entry entry = cursor.seek(target);
        entry != null;
        entry = --limit > 0 ? cursor.next() : null) {
      length += entry.getLength();
    }
    return length;
  }

  private static final class Tree implements Design {
    final Memtable memtable = new Memtable();

    @Override
    public void add(byte[] entry) {
      memtable.add(entry, 0);
    }

    @Override
    public long scan(Entry target, int limit) throws IOException {
      return scanCursor(memtable.openCursor(ReadMode.BLOCKING), target, limit);
    }
  }

  public static void main(String[] arguments) throws IOException {
    Supplier<Design> factory =
        switch (arguments[0]) {
          case "tree" -> Tree::new;
          case "sorted-runs" -> SortedRuns::new;
          default -> throw new IllegalArgumentException("unknown design=" + arguments[0]);
        };
    long entryCount = Long.parseLong(arguments[1]);
    TelemetryEntries entries = new TelemetryEntries(Integer.parseInt(arguments[2]));
    List<Design> tables = Stream.generate(factory).limit(RANGE_COUNT).toList();
    int[] counters = new int[RANGE_COUNT];
    SplittableRandom random = new SplittableRandom(2);

    long startNanos = getCpuNanos();
    for (long i = 0; i < entryCount; i++) {
      int rangeIndex = random.nextInt(RANGE_COUNT);
      tables.get(rangeIndex).add(entries.encodeEntry(rangeIndex, ++counters[rangeIndex]));
    }
    long addNanos = (getCpuNanos() - startNanos) / entryCount;
    GarbageCollectorMXBean collector = ManagementFactory.getGarbageCollectorMXBeans().get(0);
    String pauses =
        collector.getCollectionCount()
            + " pauses of "
            + collector.getCollectionTime()
            + " ms in all";
    System.gc();
    long heapBytes =
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / entryCount;

    long totalLength = 0;
    startNanos = getCpuNanos();
    for (int i = 0; i < SEEK_COUNT; i++) {
      int rangeIndex = random.nextInt(RANGE_COUNT);
      byte[] row = entries.getRow(rangeIndex, 1 + random.nextInt(counters[rangeIndex]));
      totalLength += tables.get(rangeIndex).scan(SeekKeys.beforeRow(row), 2);
    }
    long seekNanos = (getCpuNanos() - startNanos) / SEEK_COUNT;
    startNanos = getCpuNanos();
    for (Design table : tables) {
      totalLength += table.scan(SeekKeys.beforeAll(), Integer.MAX_VALUE);
    }
    System.out.printf(
        "%s: add %d ns, seek %d ns, scan %d ns, heap %d B/entry, %s, checksum %d%n",
        String.join(" ", arguments),
        addNanos,
        seekNanos,
        (getCpuNanos() - startNanos) / entryCount,
        heapBytes,
        pauses,
        totalLength);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
