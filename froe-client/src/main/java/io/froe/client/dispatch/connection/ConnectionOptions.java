package io.froe.client.dispatch.connection;

import io.froe.runtime.memory.MemoryBudget;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The limits of a {@link RemoteConnection}.
 *
 * @param largePageBudget the memory of large rows that are still arriving, or null for no limit
 */
public record ConnectionOptions(
    Duration attemptTimeout,
    int readConnectionCount,
    int writeConnectionCount,
    @Nullable MemoryBudget largePageBudget) {}
