package io.froe.bench.balance;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.cli.cluster.LocalCluster;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.SplitRangeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** Moves and splits random ranges, and times writes to each of them meanwhile. */
record RangeOperationBenchmark(
    LocalCluster cluster, WriteLedger ledger, RowFormat format, int deviceCount) {
  private static final int OPERATION_COUNT = 10;
  private static final int WRITES_PER_SECOND = 200;
  private static final Duration TIME_AFTER_OPERATION = Duration.ofMillis(300);

  BalanceResult.Pauses measurePauses() {
    return new BalanceResult.Pauses(
        repeatOperation(
            key -> {
              var request =
                  MoveRangeRequest.newBuilder().setTable(TableDriver.TABLE_ID).setRowKey(key);
              cluster.getAdminClient().callAdmin(stub -> stub.moveRange(request.build()));
            }),
        repeatOperation(
            key -> {
              var request =
                  SplitRangeRequest.newBuilder().setTable(TableDriver.TABLE_ID).setSplitKey(key);
              cluster.getAdminClient().callAdmin(stub -> stub.splitRange(request.build()));
            }));
  }

  private List<Double> repeatOperation(Consumer<ByteString> operation) {
    List<Double> pauseMillis = new ArrayList<>();
    for (int index = 0; index < OPERATION_COUNT; index++) {
      int device = ThreadLocalRandom.current().nextInt(deviceCount);
      long startNanos = System.nanoTime();
      LoadRunner writes =
          LoadRunner.start(
              LoadRunner.Plan.createOpenLoop(1, WRITES_PER_SECOND, 1),
              unused -> ledger.writeRows(new int[] {device}));
      operation.accept(ByteString.copyFrom(format.createKey(device, 0)));
      Uninterruptibles.sleepUninterruptibly(TIME_AFTER_OPERATION);
      writes.stop();
      pauseMillis.add(
          writes.getLatencies().summarizeInterval(startNanos, System.nanoTime()).maxMillis());
    }
    return pauseMillis.stream().sorted().toList();
  }
}
