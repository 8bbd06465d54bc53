package io.froe.bench.recovery;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The rows that each server holds unflushed at the fault. A server's writes cycle through its
 * devices, so the keys of any device can be computed.
 */
final class Backlog {

  private static final int BATCH_BYTES = 116_000;

  private final List<TableDriver> drivers;
  private final RowFormat format;
  private final WriteLedger ledger;

  private final int[] owners;
  private final int[] positionsByDevice;
  private final List<ServerRows> rowsByServer = new ArrayList<>();

  private record ServerRows(int[] devices, int firstTime, int writeCount, BacklogShape shape) {}

  Backlog(
      List<TableDriver> drivers,
      BacklogShape victimShape,
      RowFormat format,
      WriteLedger ledger,
      List<Integer> rangeOwners,
      int deviceCount,
      int serverCount,
      boolean isByRange,
      IntUnaryOperator getWriteCount) {
    this.drivers = drivers;
    this.format = format;
    this.ledger = ledger;

    owners = rangeOwners.stream().mapToInt(Integer::intValue).toArray();
    positionsByDevice = new int[deviceCount];
    for (int server = 0; server < serverCount; server++) {
      int owner = server;
      BacklogShape shape = server == 0 ? victimShape : BacklogShape.NEW_ROWS;
      int writeCount = Math.max(1, getWriteCount.applyAsInt(server) / shape.editsPerRow);
      int[] devices =
          IntStream.range(0, deviceCount)
              .filter(device -> getOwner(device) == owner)
              .limit(writeCount)
              .toArray();
      if (isByRange) {
        devices =
            Arrays.stream(devices)
                .boxed()
                .sorted(
                    Comparator.comparingInt(device -> format.getRangeIndex(device, owners.length)))
                .mapToInt(Integer::intValue)
                .toArray();
      }
      for (int position = 0; position < devices.length; position++) {
        positionsByDevice[devices[position]] = position;
      }
      int count = devices.length == 0 ? 0 : writeCount;
      rowsByServer.add(new ServerRows(devices, ledger.reserveTimes(count), count, shape));
    }
  }

  int getValueBytes() {
    return format.valueBytes();
  }

  int getWriteCount() {
    return rowsByServer.stream().mapToInt(ServerRows::writeCount).sum();
  }

  /** Starts to write the rows. Each server's batches are spread evenly over the load. */
  LoadRunner startLoad(int concurrency, int threadCount) {
    int batchSize = getBatchSize();
    record Batch(ServerRows rows, int offset) {}
    List<Batch> batches = new ArrayList<>();
    for (ServerRows rows : rowsByServer) {
      for (int offset = 0; offset < rows.writeCount(); offset += batchSize) {
        batches.add(new Batch(rows, offset));
      }
    }
    batches.sort(
        (first, second) ->
            Long.compare(
                (long) first.offset() * second.rows().writeCount(),
                (long) second.offset() * first.rows().writeCount()));
    return LoadRunner.start(
        new LoadRunner.Plan(batchSize, 0, concurrency, threadCount, batches.size()),
        index -> {
          Batch batch = batches.get((int) index);
          return writeBatch(batch.rows(), batch.offset(), batchSize);
        });
  }

  /** For {@link BacklogShape#ONE_CELL}: overwrites the first row, and then restores its value. */
  void overwriteFirstRow(int threadCount) {
    ServerRows rows = rowsByServer.get(0);
    byte[] key = format.createKey(rows.devices()[0], rows.firstTime());
    int batchSize = getBatchSize();
    long batchCount = (long) rows.writeCount() * (rows.shape().editsPerRow - 1) / batchSize;
    LongAdder overwriteCount = new LongAdder();
    LoadRunner load =
        LoadRunner.start(
            new LoadRunner.Plan(batchSize, 0, 96, threadCount, batchCount),
            index -> {
              byte[][] keys = new byte[batchSize][];
              byte[][] values = new byte[batchSize][];
              Arrays.fill(keys, key);
              Arrays.setAll(
                  values, row -> format.createValue(format.createKey(-1, index * batchSize + row)));
              return drawDriver()
                  .replaceRows(keys, values)
                  .thenAccept(BacklogShape::checkAcknowledged)
                  .thenRun(overwriteCount::increment)
                  .thenApply(done -> batchSize);
            });
    while (load.isSending()) {
      sleepUninterruptibly(Duration.ofMillis(100));
    }
    load.stop();
    checkState(overwriteCount.sum() == batchCount, "some overwrites were not acknowledged");
    BacklogShape.checkAcknowledged(
        drawDriver()
            .replaceRows(new byte[][] {key}, new byte[][] {format.createValue(key)})
            .join());
  }

  /** Returns the devices that have rows, on the servers that {@code isIncluded} accepts. */
  int[] getDevices(IntPredicate isIncluded) {
    return IntStream.range(0, rowsByServer.size())
        .filter(isIncluded)
        .flatMap(server -> Arrays.stream(rowsByServer.get(server).devices()))
        .toArray();
  }

  /**
   * Returns one device with rows from each range of the servers that {@code isIncluded} accepts.
   */
  int[] getDeviceOfEachRange(IntPredicate isIncluded) {
    int[] devicesByRange = new int[owners.length];
    Arrays.fill(devicesByRange, -1);
    for (int device : getDevices(isIncluded)) {
      int rangeIndex = format.getRangeIndex(device, owners.length);
      if (devicesByRange[rangeIndex] < 0) {
        devicesByRange[rangeIndex] = device;
      }
    }
    return Arrays.stream(devicesByRange).filter(device -> device >= 0).toArray();
  }

  /** Returns the key of a random row of {@code device}. */
  byte[] drawKey(int device) {
    ServerRows rows = rowsByServer.get(getOwner(device));
    int position = positionsByDevice[device];
    int cycleLength = rows.devices().length;
    int rowCount = (rows.writeCount() - position + cycleLength - 1) / cycleLength;
    long cycle = ThreadLocalRandom.current().nextInt(rowCount);
    return format.createKey(device, rows.firstTime() + position + cycle * cycleLength);
  }

  private CompletableFuture<Integer> writeBatch(ServerRows rows, int offset, int batchSize) {
    int[] devices = new int[Math.min(batchSize, rows.writeCount() - offset)];
    Arrays.setAll(devices, index -> rows.devices()[(offset + index) % rows.devices().length]);
    return ledger.writeRows(
        devices,
        rows.firstTime() + offset,
        (keys, values) -> rows.shape().writeRows(drawDriver(), keys, values));
  }

  private TableDriver drawDriver() {
    return drivers.get(ThreadLocalRandom.current().nextInt(drivers.size()));
  }

  private int getBatchSize() {
    return Math.max(1, BATCH_BYTES / (RowFormat.KEY_BYTES + format.valueBytes()));
  }

  private int getOwner(int device) {
    return owners[format.getRangeIndex(device, owners.length)];
  }
}
