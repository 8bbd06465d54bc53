package io.froe.bench.distributed;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.load.DeviceSampler;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.client.FroeClient;
import io.froe.client.routing.TableRoutes;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.ServerAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The consecutive ranges that one generator writes and verifies, indexed from 0. Adjacent ranges of
 * a new table are on different servers, so each slice spans the whole cluster.
 *
 * <p>Each range has a probe row, which the latest {@link #writeProbeRows} wrote. Thread-safe.
 */
final class TableSlice {
  private static final int CONCURRENT_SCAN_COUNT = 64;
  private static final Duration TABLE_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final DistributedOptions options;
  private final FroeClient client;
  private final FroeDriver driver;
  private final RowFormat format;
  private final WriteLedger ledger;
  private final int[] devices;
  private final int[] probeDevices;
  private volatile int firstProbeTime;
  private final DeviceSampler sampler;
  private final WriteErrors writeErrors = new WriteErrors();

  TableSlice(DistributedOptions options, FroeClient client, RowFormat format, int deviceCount) {
    this.options = options;
    this.client = client;
    this.format = format;
    driver = new FroeDriver(client, options.tableId, options.cells.getLayout());
    ledger = new WriteLedger(driver, format);
    devices =
        IntStream.range(0, deviceCount)
            .filter(
                device ->
                    format.getRangeIndex(device, options.generatorCount) == options.generatorIndex)
            .toArray();
    probeDevices = new int[options.rangeCount / options.generatorCount];
    Arrays.fill(probeDevices, -1);
    Arrays.stream(devices).forEach(device -> probeDevices[getRangeIndex(device)] = device);
    checkArgument(
        Arrays.stream(probeDevices).allMatch(device -> device >= 0),
        "--devices=%s leaves some of --ranges=%s without a device",
        deviceCount,
        options.rangeCount);
    sampler = new DeviceSampler(devices, options.skew);
  }

  void createTable() throws IOException {
    driver.createTable(RowFormat.createSplitKeys(options.rangeCount));
  }

  /** Waits for the table, and returns when each range has acknowledged its probe row. */
  void writeProbeRows() throws IOException {
    long deadline = System.nanoTime() + TABLE_TIMEOUT.toNanos();
    while (client.getRoutingTable().findTable(driver.getTableName()) == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("generator 0 did not create table=" + driver.getTableName());
      }
      sleepUninterruptibly(POLL_INTERVAL);
    }
    firstProbeTime = ledger.reserveTimes(probeDevices.length);
    int rowCount = ledger.writeRows(probeDevices, firstProbeTime).join();
    if (rowCount != probeDevices.length) {
      throw new IOException(
          "only %d of %d ranges acknowledged a write".formatted(rowCount, probeDevices.length));
    }
  }

  int getRangeCount() {
    return probeDevices.length;
  }

  int getRangeIndex(int device) {
    return format.getRangeIndex(device, options.rangeCount) % probeDevices.length;
  }

  int getProbeDevice(int rangeIndex) {
    return probeDevices[rangeIndex];
  }

  Map<String, int[]> groupDevicesByOwner() {
    List<String> owners = IntStream.range(0, getRangeCount()).mapToObj(this::getOwnerName).toList();
    return Arrays.stream(devices)
        .boxed()
        .collect(
            Collectors.groupingBy(
                device -> owners.get(getRangeIndex(device)),
                Collectors.collectingAndThen(Collectors.toList(), Ints::toArray)));
  }

  int[] drawDevices(int count) {
    return sampler.drawDevices(count);
  }

  /** Writes a new row for each device, and reports the index of each that is acknowledged. */
  CompletableFuture<Integer> writeRows(int[] rowDevices, IntConsumer onAcknowledged) {
    return ledger.writeRows(
        rowDevices,
        ledger.reserveTimes(rowDevices.length),
        (keys, values) ->
            driver.writeObservedRows(keys, values, onAcknowledged, writeErrors::recordError));
  }

  WriteErrors getWriteErrors() {
    return writeErrors;
  }

  /** Completes with 1 after an answer, which the ledger checks, and with 0 after an error. */
  CompletableFuture<Integer> readProbeRow(int rangeIndex) {
    return ledger.readRow(createProbeKey(rangeIndex));
  }

  /** Returns the client's current route, which is empty while it knows none. */
  RangeRoute getRoute(int rangeIndex) {
    TableRoutes table = client.getRoutingTable().findTable(driver.getTableName());
    RangeRoute route =
        table == null ? null : table.findRoute(ByteString.copyFrom(createProbeKey(rangeIndex)));
    return route == null ? RangeRoute.getDefaultInstance() : route;
  }

  /** Returns an empty string for a range without an owner. */
  String getOwnerName(int rangeIndex) {
    ServerAddress owner = client.getRoutingTable().findServer(getRoute(rangeIndex).getOwner());
    return owner == null ? "" : owner.getName();
  }

  /**
   * Returns the part of each server's ranges that lies in this slice, by the server's index. It
   * asks the coordinator, because the client has only the routes that it has used.
   */
  Map<Integer, Double> fetchServerShares() throws IOException {
    Multiset<Integer> totalCounts = HashMultiset.create(driver.getRangeOwners());
    Map<Integer, Double> shares = new HashMap<>();
    IntStream.range(0, getRangeCount())
        .mapToObj(this::getOwnerName)
        .filter(name -> !name.isEmpty())
        .map(FroeDriver::parseServerIndex)
        .filter(totalCounts::contains)
        .forEach(owner -> shares.merge(owner, 1.0 / totalCounts.count(owner), Double::sum));
    return shares;
  }

  boolean hasServer(long incarnation) {
    return client.getRoutingTable().findServer(incarnation) != null;
  }

  void flushTable() throws IOException {
    driver.flushTable();
  }

  void addRoutingListener(Runnable listener) {
    client.getRoutingTable().addListener(listener);
  }

  WriteLedger.Verification verifyRows() throws IOException {
    return ledger.verifySlice(
        options.generatorIndex, options.generatorCount, CONCURRENT_SCAN_COUNT);
  }

  private byte[] createProbeKey(int rangeIndex) {
    return format.createKey(probeDevices[rangeIndex], firstProbeTime + rangeIndex);
  }
}
