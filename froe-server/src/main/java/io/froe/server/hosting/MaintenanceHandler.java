package io.froe.server.hosting;

import io.froe.protocol.MaintenanceRequest;
import io.froe.protocol.MaintenanceResponse;
import io.froe.protocol.MaintenanceServiceGrpc;
import io.froe.protocol.RangeState;
import io.froe.runtime.Environment;
import io.froe.storage.range.Range;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs the flushes and compactions that an operator asks for, one request of each kind at a time.
 */
final class MaintenanceHandler extends MaintenanceServiceGrpc.MaintenanceServiceImplBase {
  private final Executor eventThread;
  private final Executor pool;
  // Backups and log repairs must not wait for a compaction, which can take hours.
  private final Executor compactionPool;
  private final HostedRanges ranges;

  MaintenanceHandler(Environment environment, Executor eventThread, HostedRanges ranges) {
    this.eventThread = eventThread;
    this.ranges = ranges;
    pool = environment.createExecutor("operator-maintenance", 1);
    compactionPool = environment.createExecutor("operator-compaction", 1);
  }

  @Override
  public void maintainRanges(
      MaintenanceRequest request, StreamObserver<MaintenanceResponse> observer) {
    UnaryCalls.sendResponse(
        Environment.submitTask(eventThread, () -> findRanges(request))
            .thenCompose(
                selected ->
                    Environment.submitTask(
                        request.getShouldCompact() ? compactionPool : pool,
                        () -> runMaintenance(request, selected))),
        observer);
  }

  private List<Range> findRanges(MaintenanceRequest request) {
    List<Range> selected = new ArrayList<>();
    for (long epoch : request.getEpochsList()) {
      HostedRange hosted = ranges.findEpoch(epoch);
      if (hosted == null) {
        throw createError("the server has no range with epoch=" + epoch);
      }
      selected.add(hosted.range);
    }
    return selected;
  }

  private static MaintenanceResponse runMaintenance(
      MaintenanceRequest request, List<Range> selected) {
    for (Range range : selected) {
      checkServing(range);
      try {
        if (request.getShouldCompact()) {
          range.compact(/* isFull= */ true);
        } else {
          range.flush();
        }
      } catch (IOException e) {
        throw createError(range + ": " + e.getMessage());
      }
      checkServing(range);
    }
    return MaintenanceResponse.getDefaultInstance();
  }

  private static void checkServing(Range range) {
    if (range.getState() != RangeState.SERVING) {
      throw createError(range + " has state=" + range.getState());
    }
  }

  private static RuntimeException createError(String description) {
    return Status.UNAVAILABLE.withDescription(description).asRuntimeException();
  }
}
