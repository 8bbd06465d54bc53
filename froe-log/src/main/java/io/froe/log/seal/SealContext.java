package io.froe.log.seal;

import io.froe.log.copy.PrefixCopier;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import java.util.concurrent.Executor;

/**
 * What all attempts of one {@link LogSealer} share.
 *
 * @param readExecutor reads the links of closed files
 * @param fenceExecutor fences HDFS files, where a silent DataNode holds a thread until its timeout
 * @param verificationExecutor reads the tail from single replicas
 * @param copyExecutor bounds the memory of the tail copies
 */
record SealContext(
    Environment environment,
    LogStore fileStore,
    Settings settings,
    Executor readExecutor,
    Executor fenceExecutor,
    Executor verificationExecutor,
    Executor copyExecutor,
    PrefixCopier prefixCopier,
    LastReplicaWait lastReplicaWait) {}
