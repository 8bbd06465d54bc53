package io.froe.runtime;

import java.util.concurrent.CompletableFuture;

/**
 * What one process knows of its cluster's version (I13). See docs/internals/versions.md.
 *
 * <p>It only grows, and only after the version is durable. Processes learn of it at different
 * times, so it decides what a process stores and sends, never what it reads or accepts.
 * Thread-safe.
 */
public final class ClusterVersion {
  /** The version of data that records none, and of a peer that states none: commit 6d95c1a5. */
  public static final int UNSTATED = 4;

  /** The version of the previous release, commit 97f906be. */
  public static final int PREVIOUS = 5;

  public static final int NEWEST = 6;

  private final CompletableFuture<Void> finalization = new CompletableFuture<>();

  /** Returns whether the formats and messages of {@link #NEWEST} may be stored and sent. */
  public boolean isFinalized() {
    return finalization.isDone();
  }

  public int getNumber() {
    return isFinalized() ? NEWEST : PREVIOUS;
  }

  /** Accepts a version that the cluster has durably reached. A lower one, or 0, has no effect. */
  public void acceptNumber(int number) {
    if (number >= NEWEST) {
      finalization.complete(null);
    }
  }

  /** Runs {@code action}, which must not block, once the version is finalized. */
  public void runWhenFinalized(Runnable action) {
    var unused = finalization.thenRun(action);
  }
}
