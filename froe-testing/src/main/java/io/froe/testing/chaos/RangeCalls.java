package io.froe.testing.chaos;

import com.google.protobuf.ByteString;
import io.froe.cli.admin.AdminClient;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.RangeStatus;
import io.froe.protocol.SplitRangeRequest;
import io.froe.testing.history.WorkloadOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The admin calls on the ranges of the workload's table. */
final class RangeCalls {
  private static final Duration CALL_WINDOW = Duration.ofMillis(120);

  private RangeCalls() {}

  static ByteString getSlotKey(int slotIndex) {
    return ByteString.copyFromUtf8(WorkloadOptions.formatSlotKey(slotIndex));
  }

  static ByteString drawKey(Injection fault) {
    return getSlotKey(fault.random.nextInt(fault.options.slotCount()));
  }

  static RangeStatus findRange(Injection fault, ByteString key) {
    return fault.cluster.getAdminClient().listRanges(fault.options.tableName()).stream()
        .filter(
            range ->
                ByteString.unsignedLexicographicalComparator()
                        .compare(range.getRoute().getStartKey(), key)
                    <= 0)
        .reduce((first, second) -> second)
        .orElseThrow();
  }

  static void splitRange(Injection fault, ByteString key) {
    SplitRangeRequest request =
        SplitRangeRequest.newBuilder().setTable(fault.options.tableName()).setSplitKey(key).build();
    fault.cluster.getAdminClient().callAdmin(stub -> stub.splitRange(request));
  }

  /** Starts a move, a split, a flush or a compaction, and returns at a random point of it. */
  static void startRandomCall(Injection fault, ByteString key) {
    AdminClient admin = fault.cluster.getAdminClient();
    String table = fault.options.tableName();
    RangeSelection allRanges = RangeSelection.newBuilder().setTable(table).build();
    MoveRangeRequest move = MoveRangeRequest.newBuilder().setTable(table).setRowKey(key).build();
    int choice = fault.random.nextInt(4);
    Runnable call =
        switch (choice) {
          case 0 -> () -> admin.callAdmin(stub -> stub.moveRange(move));
          case 1 -> () -> splitRange(fault, key);
          case 2 -> () -> admin.callAdmin(stub -> stub.flushRanges(allRanges));
          default -> () -> admin.callAdmin(stub -> stub.compactRanges(allRanges));
        };
    fault.markDisruptive();
    fault.addStep(List.of("move", "split", "flush", "compact").get(choice));
    // The fault may fail the call. The history shows whether data was affected.
    var unused = CompletableFuture.runAsync(call);
    fault.waitUpTo(CALL_WINDOW);
  }
}
