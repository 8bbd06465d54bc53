package io.froe.server.routing;

import io.froe.client.routing.RoutingSource;
import io.froe.client.routing.RoutingTable;
import io.froe.storage.range.context.RangeContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a server knows every table. No table is created until each server has suspended it or
 * is dead, so the proof is that none is suspended and that the read lease holds. Thread-safe.
 */
public final class CoordinatorRoutes implements RoutingSource {
  private final RoutingTable routingTable;
  private final RangeContext context;
  private final AtomicBoolean isConfirming = new AtomicBoolean();
  private volatile @Nullable Long confirmedNanos;

  public CoordinatorRoutes(RoutingTable routingTable, RangeContext context) {
    this.routingTable = routingTable;
    this.context = context;
  }

  /** Starts a confirmation if the last one is older than {@code nanos}. */
  @Override
  public boolean isRefreshedSince(long nanos) {
    if (!isConfirmedSince(nanos) && isConfirming.compareAndSet(false, true)) {
      confirmTables().whenComplete((unused, failure) -> isConfirming.set(false));
    }
    return isConfirmedSince(nanos);
  }

  @Override
  public String describeDelay() {
    return routingTable.getVersion() == null
        ? "the server has not yet reached a coordinator"
        : "the server cannot confirm its list of tables: a table is being changed, or the log does not sync";
  }

  /** Completes if the routing table has every table that existed at the call, and else fails. */
  CompletableFuture<Void> confirmTables() {
    long startNanos = context.getEnvironment().getMonotonicNanos();
    if (routingTable.getVersion() == null || !context.getSuspendedTableNames().isEmpty()) {
      return CompletableFuture.failedFuture(createError());
    }
    return context
        .getLog()
        .awaitReadLease()
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                throw createError();
              }
              confirmedNanos = startNanos;
              return null;
            });
  }

  private boolean isConfirmedSince(long nanos) {
    Long lastNanos = confirmedNanos;
    return lastNanos != null && lastNanos - nanos >= 0;
  }

  private StatusRuntimeException createError() {
    return Status.UNAVAILABLE.withDescription(describeDelay()).asRuntimeException();
  }
}
