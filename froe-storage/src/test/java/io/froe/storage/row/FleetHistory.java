package io.froe.storage.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.Sequence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The edits of a range's devices: 5% late, 1% repeated, and 0.1% of the clocks years ahead. */
final class FleetHistory {
  static final long START_MICROS = 1_800_000_000_000_000L;
  static final long INTERVAL_MICROS = 60_000_000;
  private static final long WRONG_CLOCK_MICROS = 200_000_000_000_000L;

  enum RowSchema {
    ROW_PER_DEVICE,
    ROW_PER_SAMPLE
  }

  enum ValueFormat {
    DECIMAL_DOUBLE,
    RANDOM_DOUBLE,
    TEXT
  }

  private final Random random;
  private final RowSchema schema;
  private final ValueFormat format;
  private final int[] deviceOrder;
  private final long[][] hundredths;
  private int roundCount;
  private long counter;

  FleetHistory(
      Random random, RowSchema schema, ValueFormat format, int deviceCount, int metricCount) {
    this.random = random;
    this.schema = schema;
    this.format = format;
    deviceOrder = IntStream.range(0, deviceCount).toArray();
    hundredths = new long[deviceCount][];
    for (int device = 0; device < deviceCount; device++) {
      hundredths[device] = random.longs(metricCount, 0, 10_000).toArray();
    }
  }

  static byte[] getQualifier(int metric) {
    return ("metric" + metric).getBytes(UTF_8);
  }

  long getNowMicros() {
    return START_MICROS + roundCount * INTERVAL_MICROS;
  }

  Sequence getLastEdit() {
    return Sequence.afterEdit(1, counter);
  }

  byte[] getRowKey(int device, long timestamp) {
    String suffix = schema == RowSchema.ROW_PER_DEVICE ? "2027-01-15" : "" + timestamp / 1000;
    return ("site" + (100 + device / 100) + "#pump-" + (100_000 + device) + "#" + suffix)
        .getBytes(UTF_8);
  }

  /** Returns an encoder for a new edit of {@code row}. */
  EntryEncoder startEdit(byte[] row) {
    return new EntryEncoder(0).setRow(row, 0, row.length).setSequence(1, ++counter, 0);
  }

  /** Passes on one sample of each device, which lacks {@code missingPercent} of its metrics. */
  void generateRound(int missingPercent, Consumer<List<Entry>> output) {
    Collections.shuffle(Ints.asList(deviceOrder), random);
    for (int device : deviceOrder) {
      long timestamp = getNowMicros() + (device % 1000 == 2 ? WRONG_CLOCK_MICROS : 0);
      // The sample of a round is late if its number says so, and then comes ten rounds later.
      if ((device + roundCount) % 20 != 0) {
        generateSample(device, timestamp, missingPercent, output);
      }
      if ((device + roundCount) % 20 == 10 && roundCount >= 10) {
        generateSample(device, timestamp - 10 * INTERVAL_MICROS, missingPercent, output);
      }
      if (random.nextInt(100) == 0) {
        generateSample(
            device,
            timestamp - random.nextInt(Math.min(3, roundCount) + 1) * INTERVAL_MICROS,
            missingPercent,
            output);
      }
    }
    roundCount++;
  }

  private void generateSample(
      int device, long timestamp, int missingPercent, Consumer<List<Entry>> output) {
    EntryEncoder encoder = startEdit(getRowKey(device, timestamp));
    List<Entry> entries = new ArrayList<>();
    for (int metric = 0; metric < hundredths[device].length; metric++) {
      hundredths[device][metric] += random.nextInt(-50, 51);
      byte[] qualifier = getQualifier(metric);
      byte[] value = encodeValue(hundredths[device][metric] / 100.0);
      if (random.nextInt(100) >= missingPercent) {
        int offset =
            encoder
                .setSequence(1, counter, entries.size())
                .addEntry(
                    EntryType.PUT,
                    1,
                    qualifier,
                    0,
                    qualifier.length,
                    timestamp,
                    value,
                    0,
                    value.length);
        entries.add(Entry.of(encoder.getBuffer(), offset));
      }
    }
    if (!entries.isEmpty()) {
      output.accept(entries);
    }
  }

  private byte[] encodeValue(double value) {
    return switch (format) {
      case DECIMAL_DOUBLE -> Longs.toByteArray(Double.doubleToLongBits(value));
      case RANDOM_DOUBLE -> Longs.toByteArray(Double.doubleToLongBits(value + random.nextDouble()));
      case TEXT -> Double.toString(value).getBytes(UTF_8);
    };
  }
}
