package io.froe.client.routing;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the absence of a table from a {@link RoutingTable} means that it does not exist.
 */
public interface RoutingSource {
  /** Returns whether the routes were confirmed at or after the monotonic time {@code nanos}. */
  boolean isRefreshedSince(long nanos);

  /** Returns why the routes are not confirmed, for an error message. */
  String describeDelay();

  /** Reports that the server at {@code endpoint} keeps denying a range that the routes give it. */
  default void reportOutdatedRoutes(String endpoint) {}

  /** Returns the status with which the source last refused this caller's credentials, if it did. */
  default @Nullable Status findRefusal() {
    return null;
  }
}
