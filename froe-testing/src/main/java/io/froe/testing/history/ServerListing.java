package io.froe.testing.history;

import io.froe.protocol.ServerList;

/** One answer to ListServers, with the times of its request and its response. */
public record ServerListing(long startNanos, long endNanos, ServerList servers) {}
