package io.froe.bench.recovery;

import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The rows that each server holds unflushed at the fault. A server's writes cycle through its
 * devices, so the keys of any device can be computed.
 */
final class Backlog {
  private static final int BATCH_BYTES = 116_000;

  private final RowFormat format;
  private final WriteLedger ledger;
  private final int[] owners;
  private final int[] positionsByDevice;
  private final List<ServerRows> rowsByServer = new ArrayList<>();

  private record ServerRows(int[] devices, int firstTime, int writeCount) {}

  Backlog(
      RowFormat format,
      WriteLedger ledger,
      List<Integer> rangeOwners,
      int deviceCount,
      int serverCount,
      IntUnaryOperator getWriteCount) {
    this.format = format;
    this.ledger = ledger;
    owners = rangeOwners.stream().mapToInt(Integer::intValue).toArray();
    positionsByDevice = new int[deviceCount];
    for (int server = 0; server < serverCount; server++) {
      int owner = server;
      int writeCount = getWriteCount.applyAsInt(server);
      int[] devices =
          IntStream.range(0, deviceCount)
              .filter(device -> getOwner(device) == owner)
              .limit(writeCount)
              .toArray();
      for (int position = 0; position < devices.length; position++) {
        positionsByDevice[devices[position]] = position;
      }
      int count = devices.length == 0 ? 0 : writeCount;
      rowsByServer.add(new ServerRows(devices, ledger.reserveTimes(count), count));
    }
  }

  int getWriteCount() {
    return rowsByServer.stream().mapToInt(ServerRows::writeCount).sum();
  }

  /** Starts to write the rows. Each server's batches are spread evenly over the load. */
  LoadRunner startLoad(int threadCount) {
    int batchSize = Math.max(1, BATCH_BYTES / (RowFormat.KEY_BYTES + format.valueBytes()));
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
        new LoadRunner.Plan(batchSize, 0, 96, threadCount, batches.size()),
        index -> {
          Batch batch = batches.get((int) index);
          return writeBatch(batch.rows(), batch.offset(), batchSize);
        });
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
      devicesByRange[format.getRangeIndex(device, owners.length)] = device;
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
    return ledger.writeRows(devices, rows.firstTime() + offset);
  }

  private int getOwner(int device) {
    return owners[format.getRangeIndex(device, owners.length)];
  }
}
