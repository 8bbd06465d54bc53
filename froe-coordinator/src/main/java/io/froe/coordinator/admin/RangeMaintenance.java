package io.froe.coordinator.admin;

import static io.froe.coordinator.catalog.RequestErrors.createError;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogListener;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.TableDecisions;
import io.froe.coordinator.store.CatalogLog;
import io.froe.protocol.MaintenanceRequest;
import io.froe.protocol.MaintenanceServiceGrpc;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeSelection;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has the owners flush or compact ranges, and follows ranges that move or split meanwhile. Confined
 * to the event loop, where its futures complete.
 */
public final class RangeMaintenance implements CatalogListener {
  private static final Duration CALL_TIMEOUT = Duration.ofHours(24);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPT_COUNT = 120;

  private final Transport transport;
  private final CatalogLog log;
  private final Catalog catalog;
  private final ListMultimap<Long, CompletableFuture<?>> callsByOwner =
      MultimapBuilder.treeKeys().arrayListValues().build();

  public RangeMaintenance(Transport transport, CatalogLog log) {
    this.transport = transport;
    this.log = log;
    catalog = log.getCatalog();
  }

  CompletableFuture<Void> maintainRanges(RangeSelection selection, boolean shouldCompact) {
    List<RangeDescriptor> ranges = TableDecisions.selectRanges(catalog, selection);
    return maintainSpans(ranges, shouldCompact, 1);
  }

  public CompletableFuture<Void> flushServer(CatalogServer server) {
    List<RangeDescriptor> ranges = server.getRangeIds().stream().map(catalog::getRange).toList();
    return maintainSpans(ranges, /* shouldCompact= */ false, 1);
  }

  /** Completes when every edit that the table's owners had applied at the call is committed. */
  CompletableFuture<Void> flushTable(CatalogTable table) {
    return maintainSpans(table.getRanges(), /* shouldCompact= */ false, 1);
  }

  /** A silent server would hold its calls until their timeout. */
  @Override
  public void onServerFencing(CatalogServer server) {
    callsByOwner
        .removeAll(server.getIncarnation())
        .forEach(
            call ->
                call.completeExceptionally(
                    createError(Status.UNAVAILABLE, "%s is fenced", server)));
  }

  /** Calls the present owners of the keys of {@code spans}, which may be outdated ranges. */
  private CompletableFuture<Void> maintainSpans(
      Collection<RangeDescriptor> spans, boolean shouldCompact, int attemptNumber) {
    ListMultimap<Long, RangeDescriptor> rangesByOwner =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (RangeDescriptor span : spans) {
      CatalogTable table = catalog.findTable(span.getTableId());
      if (table == null) {
        return CompletableFuture.failedFuture(
            createError(Status.NOT_FOUND, "the table was deleted"));
      }
      table.getOverlappingRanges(span).forEach(range -> rangesByOwner.put(range.getOwner(), range));
    }
    return CompletableFuture.allOf(
        rangesByOwner.keySet().stream()
            .map(owner -> maintainOwner(rangesByOwner.get(owner), shouldCompact, attemptNumber))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> maintainOwner(
      List<RangeDescriptor> ranges, boolean shouldCompact, int attemptNumber) {
    long owner = ranges.get(0).getOwner();
    CompletableFuture<?> call = callOwner(ranges, shouldCompact);
    callsByOwner.put(owner, call);
    return call.handleAsync(
            (response, failure) -> {
              callsByOwner.remove(owner, call);
              if (failure == null) {
                return CompletableFuture.<Void>completedFuture(null);
              }
              Status status = Status.fromThrowable(failure);
              if (status.getCode() != Status.Code.UNAVAILABLE
                  || attemptNumber == MAX_ATTEMPT_COUNT) {
                return CompletableFuture.<Void>failedFuture(status.asRuntimeException());
              }
              CompletableFuture<Void> delay = new CompletableFuture<>();
              log.getLoop().schedule(RETRY_DELAY, () -> delay.complete(null));
              return delay.thenCompose(
                  unused -> maintainSpans(ranges, shouldCompact, attemptNumber + 1));
            },
            log.getLoop())
        .thenCompose(Function.identity());
  }

  private CompletableFuture<?> callOwner(List<RangeDescriptor> ranges, boolean shouldCompact) {
    CatalogServer owner = catalog.findServer(ranges.get(0).getOwner());
    if (owner == null || !owner.isLive()) {
      return CompletableFuture.failedFuture(
          createError(Status.UNAVAILABLE, "range=%s has no live owner", ranges.get(0).getId()));
    }
    MaintenanceRequest request =
        MaintenanceRequest.newBuilder()
            .addAllEpochs(ranges.stream().map(RangeDescriptor::getEpoch).distinct().toList())
            .setShouldCompact(shouldCompact)
            .build();
    CompletableFuture<Void> durable = new CompletableFuture<>();
    log.runWhenDurable(() -> durable.complete(null));
    return durable.thenCompose(
        unused ->
            UnaryCalls.startCall(
                transport.getChannel(owner.getAddress().getEndpoint()),
                MaintenanceServiceGrpc.getMaintainRangesMethod(),
                request,
                transport.createDeadline(CALL_TIMEOUT)));
  }
}
