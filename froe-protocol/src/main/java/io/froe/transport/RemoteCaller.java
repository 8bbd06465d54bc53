package io.froe.transport;

import java.util.function.BooleanSupplier;

/**
 * The caller of one call that a server executes.
 *
 * @param lease the lease of the call's connection, which says nothing once the call has ended
 * @param hasEnded returns true before any acknowledgment behind the cancellation renews the lease
 */
public record RemoteCaller(CallerLease lease, BooleanSupplier hasEnded) {}
