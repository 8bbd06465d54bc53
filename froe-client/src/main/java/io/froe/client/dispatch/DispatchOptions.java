package io.froe.client.dispatch;

import java.time.Duration;

/** The limits of a {@link Dispatcher}. {@code ClientSettings} describes each of them. */
public record DispatchOptions(
    Duration attemptTimeout,
    long bufferBytes,
    long holdBufferBytes,
    long batchBytes,
    int maxConcurrentBatches,
    int readConnectionCount,
    int writeConnectionCount,
    boolean usesTokens,
    Duration unknownTableTimeout) {}
