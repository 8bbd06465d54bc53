package io.froe.daemon.lock;

/** Keeps one part of ZooKeeper's state as desired, or reports it. Confined to one thread. */
interface Reconciler {
  /** Runs while connected. After an exception it runs again, so it must be idempotent. */
  void reconcileState() throws Exception;

  /** Runs, possibly many times, while ZooKeeper is unreachable. */
  default void handleDisconnection() {}
}
