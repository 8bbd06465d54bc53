package io.froe.storage.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/** Turns tables of numbers, one row for each sample, into the entries of common schemas. */
public final class SeriesSamples {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int SAMPLES_PER_DEVICE = 1440;

  /** The other devices of the range, whose writes lie between two of one device's. */
  private static final int DEVICES_PER_RANGE = 40;

  private SeriesSamples() {}

  /** Where the time of a sample is. */
  public enum Schema {
    TEXT_KEY,
    REVERSED_BINARY_KEY,
    VERSIONS,
    QUALIFIERS
  }

  /** How the numbers of one sample become cells. */
  public enum ValueFormat {
    DOUBLES,
    LITTLE_ENDIAN_FLOATS,
    TEXT,
    PACKED_DOUBLES,
    PACKED_MIXED,
    JSON,
    RANDOM;

    List<byte[]> encodeCells(double[] sample, Random random) {
      List<byte[]> cells = new ArrayList<>();
      ByteBuffer packed = ByteBuffer.allocate(Double.BYTES * sample.length + 1);
      StringJoiner json = new StringJoiner(",", "{", "}");
      if (this == PACKED_MIXED) {
        packed.order(ByteOrder.LITTLE_ENDIAN).put((byte) 1);
      }
      for (int i = 0; i < sample.length; i++) {
        double number = sample[i];
        switch (this) {
          case DOUBLES -> cells.add(ByteBuffer.allocate(8).putDouble(number).array());
          case LITTLE_ENDIAN_FLOATS ->
              cells.add(
                  ByteBuffer.allocate(4)
                      .order(ByteOrder.LITTLE_ENDIAN)
                      .putFloat((float) number)
                      .array());
          case TEXT -> cells.add(formatNumber(number).getBytes(UTF_8));
          case PACKED_DOUBLES -> packed.putDouble(number);
          case PACKED_MIXED -> {
            if (i % 2 == 0) {
              packed.putFloat((float) number);
            } else {
              packed.putShort((short) Math.round(10 * number));
            }
          }
          case JSON -> json.add("\"field_" + (char) ('a' + i % 26) + "\":" + formatNumber(number));
          case RANDOM -> cells.add(ByteBuffer.allocate(8).putLong(random.nextLong()).array());
        }
      }
      if (!cells.isEmpty()) {
        return cells;
      }
      return List.of(
          this == JSON
              ? json.toString().getBytes(UTF_8)
              : Arrays.copyOf(packed.array(), packed.position()));
    }
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }

  /** Returns samples of six gauges with one or two decimals, two states and two counters. */
  public static List<double[]> generateSamples(int sampleCount) {
    Random random = new Random(1);
    long[] state = {215, 480, 10130, 1200, -3, 150, 100, -70, 86_400, 5_000_000};
    List<double[]> samples = new ArrayList<>();
    for (int sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
      double[] sample = new double[state.length];
      state[8] += 60;
      state[9] += 900 + random.nextInt(200);
      for (int i = 0; i < state.length; i++) {
        if (i < 6 || (i < 8 && random.nextInt(20) == 0)) {
          state[i] += random.nextInt(3) - 1;
        }
        sample[i] = state[i] / (i < 3 ? 10.0 : i < 6 ? 100.0 : 1.0);
      }
      samples.add(sample);
    }
    return samples;
  }

  /** Returns sorted entries. Each device has a sample a minute, with jitter, for one day. */
  public static List<Entry> createEntries(
      List<double[]> samples, Schema schema, ValueFormat format) {
    Random random = new Random(2);
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      long device = index / SAMPLES_PER_DEVICE * 0x9E3779B97F4A7C15L;
      long minute = index % SAMPLES_PER_DEVICE;
      long millis = START_MILLIS + 60_000 * minute + random.nextInt(20);
      long counter = 1 + minute * DEVICES_PER_RANGE + random.nextInt(DEVICES_PER_RANGE);
      List<byte[]> cells = format.encodeCells(samples.get(index), random);
      String deviceName = "sensor/" + Long.toHexString(device >>> 32);
      for (int i = 0; i < cells.size(); i++) {
        String metric = Integer.toString(((i + 1) * 0x2545F491) >>> 1, 36) + "_m";
        byte[] row =
            switch (schema) {
              case TEXT_KEY -> (deviceName + "#" + millis).getBytes(UTF_8);
              case REVERSED_BINARY_KEY ->
                  ByteBuffer.allocate(16).putLong(device).putLong(Long.MAX_VALUE - millis).array();
              case VERSIONS -> (deviceName + "#20270115").getBytes(UTF_8);
              case QUALIFIERS -> (deviceName + "#" + metric).getBytes(UTF_8);
            };
        byte[] qualifier = (schema == Schema.QUALIFIERS ? "" + millis : metric).getBytes(UTF_8);
        EntryEncoder encoder = new EntryEncoder(0);
        encoder
            .setRow(row, 0, row.length)
            .setSequence(7, counter, i)
            .addEntry(
                EntryType.PUT,
                1,
                qualifier,
                0,
                qualifier.length,
                1000 * millis,
                cells.get(i),
                0,
                cells.get(i).length);
        entries.add(Entry.of(encoder.getBuffer(), 0));
      }
    }
    entries.sort(Entry::compareKey);
    return entries;
  }
}
