package io.froe.simulation;

import io.froe.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries the calls of one client to the simulated cluster, with latency and injected faults.
 *
 * <p>A call takes effect outside its process, so one that was sent takes effect even if the caller
 * crashes, pauses or gets an error meanwhile. Without a process, calls run at once, under a lock.
 */
final class FileCalls {
  /** The effect of a call, which runs atomically. */
  interface Effect<T> {
    T apply() throws IOException;
  }

  private static final long MAX_FAULT_DELAY_NANOS = 2_000_000_000L;

  private final SimulatedHdfs hdfs;
  private final Simulation simulation;
  private final @Nullable SimulatedProcess process;

  FileCalls(SimulatedHdfs hdfs, @Nullable SimulatedProcess process) {
    this.hdfs = hdfs;
    this.simulation = hdfs.simulation;
    this.process = process;
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Waits, without a fault of its own. */
  void waitNanos(long nanos) {
    if (process != null) {
      process.sleep(Duration.ofNanos(nanos));
    }
  }

  <T> T call(FileOperation operation, String path, Effect<T> effect) throws IOException {
    return call(operation, path, () -> 0, effect);
  }

  /**
   * Blocks until the response arrives.
   *
   * @param start runs when the request leaves, and returns the extra nanoseconds until its effect
   */
  <T> T call(FileOperation operation, String path, LongSupplier start, Effect<T> effect)
      throws IOException {
    if (process == null) {
      synchronized (hdfs) {
        long unusedDelay = start.getAsLong();
        return effect.apply();
      }
    }
    FileFault fault = chooseFault(process, operation, path);
    Scheduler.Task task = process.enterBlockingCall();
    CompletableFuture<T> response = new CompletableFuture<>();
    if (!hdfs.isHostReachable(process.getHost())) {
      failLater(response, SimulatedHdfs.SOCKET_TIMEOUT_NANOS, "timeout", operation, path);
    } else {
      sendRequest(operation, path, fault, start, effect, response);
    }
    process.waitForFuture(task, response);
    return Failures.joinFuture(response);
  }

  /** Blocks for successive calls that have no effect, if the NameNode has costs. */
  void awaitNameNodeCalls(String path, NameNodeCall... nameNodeCalls) {
    if (process != null && hdfs.getNameNode().hasCosts()) {
      for (NameNodeCall call : nameNodeCalls) {
        simulation.writeTrace(() -> call + " " + path);
        waitNanos(Math.max(0, hdfs.getRemainingFailoverNanos()) + drawLatency());
        waitNanos(hdfs.getNameNode().enqueueCall(call.isEdit()) + drawLatency());
      }
    }
  }

  /** Blocks for the breakpoints and the delay of a call that travels on another connection. */
  @Nullable FileFault awaitDispatch(FileOperation operation, String path) {
    FileFault fault = process == null ? null : chooseFault(process, operation, path);
    if (fault == FileFault.SLOW) {
      waitNanos(simulation.drawLogUniform(1_000_000, MAX_FAULT_DELAY_NANOS));
    }
    return fault;
  }

  private @Nullable FileFault chooseFault(
      SimulatedProcess caller, FileOperation operation, String path) {
    caller.enterBlockingCall();
    hdfs.countOperation(operation);
    waitAtBreakpoint(caller, operation, path);
    FileFault fault = hdfs.chooseFault(caller, operation, path);
    caller.enterBlockingCall();
    caller.throwIfCrashed();
    if (operation != FileOperation.EXISTS || fault != null) {
      simulation.writeTrace(() -> operation + " " + path + (fault == null ? "" : " " + fault));
    }
    return fault;
  }

  private <T> void sendRequest(
      FileOperation operation,
      String path,
      @Nullable FileFault fault,
      LongSupplier start,
      Effect<T> effect,
      CompletableFuture<T> response) {
    long latency = drawLatency();
    if (fault != null) {
      simulation.countProbe("hdfs.fault." + fault);
    }
    if (fault == FileFault.FAIL_BEFORE || fault == FileFault.FAIL_THEN_APPLY) {
      failLater(response, latency, "injected failure", operation, path);
    }
    if (fault == FileFault.FAIL_BEFORE) {
      return;
    }
    if (fault == FileFault.SLOW || fault == FileFault.FAIL_THEN_APPLY) {
      latency += simulation.drawLogUniform(1_000_000, MAX_FAULT_DELAY_NANOS);
    }
    simulation.scheduler.scheduleCallback(
        null,
        latency + start.getAsLong(),
        () -> applyEffect(operation, path, fault == FileFault.FAIL_AFTER, effect, response));
  }

  private <T> void applyEffect(
      FileOperation operation,
      String path,
      boolean isResponseLost,
      Effect<T> effect,
      CompletableFuture<T> response) {
    if (operation.needsNameNode() && hdfs.getRemainingFailoverNanos() > 0) {
      simulation.scheduler.scheduleCallback(
          null,
          hdfs.getRemainingFailoverNanos(),
          () -> applyEffect(operation, path, isResponseLost, effect, response));
      return;
    }
    if (operation.needsNameNode() && !hdfs.canReachNameNode(process)) {
      long delay = simulation.drawLogUniform(20_000_000, SimulatedHdfs.SOCKET_TIMEOUT_NANOS);
      failLater(response, delay, "NameNode is unavailable", operation, path);
      return;
    }
    Runnable respond;
    try {
      T result = effect.apply();
      respond = () -> response.complete(result);
    } catch (IOException e) {
      respond = () -> response.completeExceptionally(e);
    }
    // The writer of a file makes the calls of its close.
    boolean isCharged = operation.needsNameNode() && operation != FileOperation.CLOSE;
    long delay =
        drawLatency() + (isCharged ? hdfs.getNameNode().enqueueCall(operation.isEdit()) : 0);
    if (isResponseLost) {
      failLater(response, delay, "injected loss of the response", operation, path);
    } else {
      simulation.scheduler.scheduleCallback(null, delay, respond);
    }
  }

  private void failLater(
      CompletableFuture<?> response,
      long delay,
      String cause,
      FileOperation operation,
      String path) {
    IOException failure = new IOException(cause + ": operation=" + operation + ", path=" + path);
    simulation.scheduler.scheduleCallback(
        null, delay, () -> response.completeExceptionally(failure));
  }

  private long drawLatency() {
    return 100_000 + simulation.getRandom().nextLong(900_000);
  }

  private void waitAtBreakpoint(SimulatedProcess caller, FileOperation operation, String path) {
    for (Iterator<SimulatedHdfs.FileBreakpoint> iterator = hdfs.breakpoints.iterator();
        iterator.hasNext(); ) {
      SimulatedHdfs.FileBreakpoint candidate = iterator.next();
      if (candidate.operation() == operation && path.contains(candidate.pathPart())) {
        iterator.remove();
        candidate.breakpoint().markReached(caller);
        caller.waitForFuture(caller.enterBlockingCall(), candidate.breakpoint().resumption);
        return;
      }
    }
  }
}
