package io.froe.simulation;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Suspends one task or one call until {@link #resume}, while the rest of its process runs. */
public final class Breakpoint {
  final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private @Nullable SimulatedProcess process;

  Breakpoint() {}

  public boolean isReached() {
    return process != null;
  }

  /** Returns the process that reached the breakpoint. */
  public SimulatedProcess getProcess() {
    checkState(process != null, "the breakpoint has not been reached");
    return process;
  }

  public void resume() {
    resumption.complete(null);
  }

  void markReached(SimulatedProcess reachingProcess) {
    process = reachingProcess;
  }
}
