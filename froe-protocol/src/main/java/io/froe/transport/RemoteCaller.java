package io.froe.transport;

import java.util.function.BooleanSupplier;

/**
 * The caller of one call that a server executes.
 *
 * @param lease the lease of the call's connection, which says nothing once the call has ended
 * @param hasEnded returns true before any acknowledgment behind the cancellation renews the lease
 * @param expiryMarginNanos how long before the call's deadline its attempts expire, because the
 *     caller's own timeout may have started earlier
 */
public record RemoteCaller(CallerLease lease, BooleanSupplier hasEnded, long expiryMarginNanos) {
  public RemoteCaller(CallerLease lease, BooleanSupplier hasEnded) {
    this(lease, hasEnded, /* expiryMarginNanos= */ 0);
  }
}
