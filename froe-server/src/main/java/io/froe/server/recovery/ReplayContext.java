package io.froe.server.recovery;

import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.storage.logsplit.ReplayMemory;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What all replays on one server share.
 *
 * @param warmExecutor has a normal priority, for the little that a standby lacks
 */
record ReplayContext(
    Environment environment,
    QueueClient queue,
    TailReader tailReader,
    Supplier<PieceFetcher> fetcherFactory,
    ReplayMemory memory,
    Executor executor,
    Executor warmExecutor,
    int localThreadCount,
    int remoteThreadCount,
    Predicate<ServerAddress> isOnOtherHost) {}
