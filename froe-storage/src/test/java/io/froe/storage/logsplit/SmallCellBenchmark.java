package io.froe.storage.logsplit;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.compression.Zstandard;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.EditPacker;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.memtable.Memtable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Measures the memtable, log and replay cost of each 8-byte value, in 100 ranges on one thread. The
 * argument is the number of cells in a row, up to 10.
 */
public final class SmallCellBenchmark {
  private static final int RANGE_COUNT = 100;
  private static final int VALUE_COUNT = 3_000_000;
  private static final int VALUES_PER_BLOCK = 2000;
  private static final int ROUND_COUNT = 4;
  private static final List<ByteString> QUALIFIERS =
      Stream.of(
              "temperature",
              "humidity",
              "pressure",
              "voltage",
              "current",
              "battery",
              "rssi",
              "uptime",
              "bytes_sent",
              "error_count")
          .map(ByteString::copyFromUtf8)
          .toList();

  private SmallCellBenchmark() {}

  public static void main(String[] arguments) throws IOException, InvalidRequestException {
    int cellCount = Integer.parseInt(arguments[0]);
    List<byte[]> records = createRecords(cellCount);
    long logBytes = 0;
    long compressedBytes = 0;
    for (List<byte[]> group : Lists.partition(records, VALUES_PER_BLOCK / cellCount)) {
      byte[] block = TestEdits.createBlock(group);
      logBytes += block.length;
      compressedBytes +=
          Zstandard.compressBytes(
              Zstandard.FAST_LEVEL, block, 0, block.length, new byte[2 * block.length], 0);
    }
    System.out.printf(
        "log %d B, compressed %.1f B",
        logBytes / VALUE_COUNT, (double) compressedBytes / VALUE_COUNT);
    measureMemtables(records);
    measureReplay(records, VALUES_PER_BLOCK / cellCount);
  }

  /** A record's epoch is the index of its range. */
  private static List<byte[]> createRecords(int cellCount) throws InvalidRequestException {
    SplittableRandom random = new SplittableRandom(1);
    EditEncoder edit = new EditEncoder();
    long[] counters = new long[RANGE_COUNT];
    List<byte[]> records = new ArrayList<>();
    for (int i = 0; i < VALUE_COUNT / cellCount; i++) {
      int rangeIndex = random.nextInt(RANGE_COUNT);
      long millis = 1_800_000_000_000L + i;
      String row =
          "device-" + (1_000_000 + 2500 * rangeIndex + random.nextInt(2500)) + "#" + millis;
      edit.beginEdit(ByteString.copyFromUtf8(row), null, ByteString.EMPTY);
      for (ByteString qualifier : QUALIFIERS.subList(0, cellCount)) {
        byte[] value = Longs.toByteArray(Double.doubleToLongBits(random.nextInt(1000) / 10.0));
        edit.addMutation(EntryType.PUT, 1, qualifier, 1000 * millis, ByteString.copyFrom(value));
      }
      edit.finishEdit(rangeIndex, ++counters[rangeIndex], 0);
      records.add(
          Arrays.copyOfRange(
              edit.getBuffer(), edit.getOffset(), edit.getOffset() + edit.getLength()));
    }
    return records;
  }

  private static void measureMemtables(List<byte[]> records) {
    EditReader reader = new EditReader();
    EntryEncoder entries = new EntryEncoder(256);
    long nanos = Long.MAX_VALUE;
    long memoryBytes = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Memtable> memtables = Stream.generate(Memtable::new).limit(RANGE_COUNT).toList();
      List<EditPacker> packers = Stream.generate(EditPacker::new).limit(RANGE_COUNT).toList();
      long startNanos = getCpuNanos();
      for (byte[] record : records) {
        reader.reset(record, 0, record.length);
        for (boolean isFirst = true; reader.hasNextEntry(); isFirst = false) {
          entries.clear();
          if (!isFirst || !packers.get((int) reader.getEpoch()).tryPackEdit(reader, entries)) {
            reader.addNextEntry(entries);
          }
          memtables.get((int) reader.getEpoch()).add(entries.getBuffer(), 0);
        }
      }
      nanos = Math.min(nanos, getCpuNanos() - startNanos);
      memoryBytes =
          memtables.stream().mapToLong(Memtable::getMemoryBytes).sum()
              + packers.stream().mapToLong(EditPacker::getMemoryBytes).sum();
    }
    System.out.printf(", memtable %d B and %d ns", memoryBytes / VALUE_COUNT, nanos / VALUE_COUNT);
  }

  private static void measureReplay(List<byte[]> records, int recordsPerBlock) throws IOException {
    List<byte[]> rangeRecords =
        records.stream().filter(record -> EditReader.getEpoch(record, 0) == 1).toList();
    List<byte[]> blocks =
        Lists.partition(rangeRecords, recordsPerBlock).stream()
            .map(TestEdits::createBlock)
            .toList();
    BlockDecoder decoder = new BlockDecoder();
    long nanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = getCpuNanos();
      for (int i = 0; i < RANGE_COUNT; i++) {
        IntervalSorter sorter =
            new IntervalSorter(new SlabAllocator(4 << 20), 1, rangeRecords.size());
        for (byte[] block : blocks) {
          decoder.openBlock(block, 0, block.length);
          sorter.tryAddBlock(decoder, Integer.MAX_VALUE);
        }
        sorter.sortEntries();
      }
      nanos = Math.min(nanos, getCpuNanos() - startNanos);
    }
    System.out.printf(", replay %d ns%n", nanos / VALUE_COUNT);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
