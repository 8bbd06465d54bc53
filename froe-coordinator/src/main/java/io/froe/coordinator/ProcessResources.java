package io.froe.coordinator;

import io.froe.coordinator.durability.ReplicaMonitor;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.coordinator.version.MemberProber;
import io.froe.log.seal.LogSealer;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.transport.Transport;
import java.util.concurrent.Executor;

/** What the terms of one coordinator process share. */
record ProcessResources(
    Environment environment,
    Settings settings,
    FileStore fileStore,
    Transport transport,
    MemberProber memberProber,
    LogSealer sealer,
    SplitTaskQueue splitQueue,
    Executor sealExecutor,
    Executor gcExecutor,
    Executor durabilityExecutor,
    Executor verificationExecutor,
    Executor adminExecutor) {
  /** A seal mostly waits, without limit if it lacks replicas. A cold start has one per server. */
  private static final int SEAL_THREAD_COUNT = 1024;

  private static final int GC_THREAD_COUNT = 4;

  static ProcessResources createResources(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      Transport transport,
      MemberProber memberProber) {
    LogSealer sealer = new LogSealer(environment, fileStore, settings);
    return new ProcessResources(
        environment,
        settings,
        fileStore,
        transport,
        memberProber,
        sealer,
        new SplitTaskQueue(environment, settings),
        environment.createExecutor("recovery", SEAL_THREAD_COUNT),
        environment.createExecutor("gc", GC_THREAD_COUNT),
        environment.createExecutor("durability", ReplicaMonitor.THREAD_COUNT),
        environment.createExecutor("verification", ReplicaMonitor.VERIFICATION_THREAD_COUNT),
        environment.createExecutor("admin", 1));
  }
}
