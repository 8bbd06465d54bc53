package io.froe.simulation;

import static com.google.common.base.Preconditions.checkNotNull;

import io.froe.runtime.Cancellable;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The environment of one simulated process, and the handle through which a test pauses or crashes
 * it. A crashed process has no further effect: its events are dropped, and its tasks are unwound by
 * {@link ProcessKilledError}. Confined to the simulation.
 */
public final class SimulatedProcess implements Environment {
  private final Simulation simulation;
  private final Scheduler scheduler;
  private final String name;
  private final String host;
  private final SplittableRandom random;
  private final long monotonicOriginNanos;
  private final List<Scheduler.Event> deferredEvents = new ArrayList<>();
  private final List<Runnable> deferredActions = new ArrayList<>();
  private final List<Runnable> crashListeners = new ArrayList<>();
  private final Map<String, SimulatedExecutor> executorsByName = new HashMap<>();
  private MeterRegistry meterRegistry = new CompositeMeterRegistry();
  private ClusterVersion clusterVersion = new ClusterVersion();
  private int processorCount = 2;
  private long wallOffsetMicros;
  private double clockRate = 1;
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean hasTimeSlice = true;
  private long pauseStartNanos;
  private long totalPauseNanos;
  private @Nullable String haltReason;
  private @Nullable Throwable haltCause;

  SimulatedProcess(Simulation simulation, String name, String host, SplittableRandom random) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.name = name;
    this.host = host;
    clusterVersion.acceptNumber(ClusterVersion.NEWEST);
    this.random = random;
    monotonicOriginNanos = random.nextLong(-(1L << 50), 1L << 50);
  }

  public String getName() {
    return name;
  }

  /** Makes every thread of this process count as having, or having used up, its time slice. */
  public void setHasTimeSlice(boolean hasTimeSlice) {
    this.hasTimeSlice = hasTimeSlice;
  }

  /** Only delays {@code task}; the network's own delays stand for the unread requests. */
  @Override
  public boolean tryDeferPoll(Duration delay, Runnable task) {
    schedule(delay, task);
    return true;
  }

  @Override
  public boolean hasTimeSlice(Duration limit) {
    return hasTimeSlice;
  }

  public String getHost() {
    return host;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Returns the argument of {@link #halt}, or null if the process has not halted itself. */
  public @Nullable String getHaltReason() {
    return haltReason;
  }

  public @Nullable Throwable getHaltCause() {
    return haltCause;
  }

  /** Runs {@code task}, which may block, concurrently with the test thread. */
  public <T extends @Nullable Object> CompletableFuture<T> startTask(Callable<T> task) {
    return Environment.submitTask(createExecutor("test", 1), task);
  }

  /** Ends the process as SIGKILL does. */
  public void crash() {
    if (isAlive) {
      simulation.writeTrace(() -> "crash " + name);
      markCrashed();
      scheduler.killTasks(this);
      crashListeners.forEach(Runnable::run);
    }
  }

  /** Stops the process as SIGSTOP does. Its clocks continue. */
  public void pause() {
    if (isAlive && !isPaused) {
      simulation.writeTrace(() -> "pause " + name);
      isPaused = true;
      pauseStartNanos = scheduler.getNowNanos();
    }
  }

  public void resume() {
    if (isPaused) {
      simulation.writeTrace(() -> "resume " + name);
      isPaused = false;
      totalPauseNanos += scheduler.getNowNanos() - pauseStartNanos;
      deferredEvents.forEach(scheduler::addEvent);
      deferredEvents.clear();
      deferredActions.forEach(Runnable::run);
      deferredActions.clear();
    }
  }

  public void setClockOffset(Duration offset) {
    wallOffsetMicros = offset.toNanos() / 1000;
  }

  /** Sets the rate of the monotonic clock and of the timers. Only before the process uses them. */
  public void setClockRate(double rate) {
    clockRate = rate;
  }

  /** A new process counts as finalized. This undoes that, before the process runs any code. */
  public void resetClusterVersion() {
    clusterVersion = new ClusterVersion();
  }

  public void setProcessorCount(int count) {
    processorCount = count;
  }

  /** Replaces the default registry, which discards all values. */
  public void setMeterRegistry(MeterRegistry registry) {
    meterRegistry = registry;
  }

  /** Calls {@code listener}, which must not block, when the process crashes or halts. */
  public void addCrashListener(Runnable listener) {
    crashListeners.add(listener);
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + (long) (scheduler.getNowNanos() * clockRate);
  }

  @Override
  public long getWallMicros() {
    return simulation.getWallMicros() + wallOffsetMicros;
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public int getProcessorCount() {
    return processorCount;
  }

  @Override
  public Executor createExecutor(String executorName, int threadCount) {
    SimulatedExecutor executor = new SimulatedExecutor(this, threadCount);
    executorsByName.put(executorName, executor);
    return executor;
  }

  /** Returns the last executor that was created with {@code executorName}. */
  public SimulatedExecutor getExecutor(String executorName) {
    return checkNotNull(executorsByName.get(executorName), "no executorName=%s", executorName);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    return scheduler.scheduleCallback(this, toVirtualNanos(delay), task);
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration delay, Runnable task) {
    RepeatingTimer timer = new RepeatingTimer(delay, task);
    schedule(delay, timer);
    return timer;
  }

  @Override
  public void sleep(Duration duration) {
    Scheduler.Task task = enterBlockingCall();
    if (task == null) {
      simulation.runFor(duration);
    } else {
      scheduler.scheduleResumption(
          task, toVirtualNanos(duration) + simulation.drawSchedulingDelayNanos());
      scheduler.blockTask(task);
    }
  }

  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) throws IOException {
    waitForFuture(enterBlockingCall(), future);
    return Failures.joinFuture(future);
  }

  @Override
  public void reachProbe(String probe) {
    if (isAlive) {
      simulation.notifyProbe(this, probe);
    }
    if (scheduler.getCurrentProcess() == this) {
      throwIfCrashed();
      Scheduler.Task task = scheduler.getCurrentTask();
      if (isPaused && task != null) {
        scheduler.freezeTask(task);
      }
    }
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public void halt(String reason, @Nullable Throwable cause) {
    if (isAlive) {
      simulation.writeTrace(() -> "halt: " + reason + (cause == null ? "" : ": " + cause));
      haltReason = reason;
      haltCause = cause;
      crash();
    }
    if (scheduler.getCurrentProcess() == this) {
      throwIfCrashed();
    }
  }

  @Override
  public String toString() {
    return name;
  }

  Simulation getSimulation() {
    return simulation;
  }

  long getTotalPauseNanos() {
    return totalPauseNanos;
  }

  void markCrashed() {
    isAlive = false;
    isPaused = false;
    deferredEvents.clear();
  }

  void throwIfCrashed() {
    if (!isAlive) {
      throw new ProcessKilledError(name);
    }
  }

  /** Runs an externally visible action: never after a crash, and in order after a pause. */
  void runOrDefer(Runnable action) {
    if (isPaused) {
      deferredActions.add(action);
    } else if (isAlive) {
      action.run();
    }
  }

  /** Returns whether {@code event} runs now. Otherwise it is deferred or dropped. */
  boolean admitEvent(Scheduler.Event event) {
    if (isPaused) {
      deferredEvents.add(event);
    }
    return isAlive && !isPaused;
  }

  /** Applies crashes, pauses and breakpoints. Returns the calling task, or null for the driver. */
  Scheduler.@Nullable Task enterBlockingCall() {
    if (scheduler.isInDriver()) {
      return null;
    }
    throwIfCrashed();
    Scheduler.Task task = scheduler.getCurrentTask();
    if (task == null) {
      AssertionError error =
          new AssertionError("process=" + name + " blocks in a timer or a network callback");
      scheduler.reportFailure(error);
      throw error;
    }
    if (isPaused && scheduler.getCurrentProcess() == this) {
      scheduler.freezeTask(task);
    }
    Breakpoint breakpoint = task.pendingBreakpoint;
    if (breakpoint != null) {
      task.pendingBreakpoint = null;
      waitForFuture(task, breakpoint.resumption);
    }
    return task;
  }

  void waitForFuture(Scheduler.@Nullable Task task, CompletableFuture<?> future) {
    if (task == null) {
      simulation.runUntil(future::isDone, Simulation.DRIVER_TIMEOUT);
    } else if (!future.isDone()) {
      var unused =
          future.whenComplete(
              (result, failure) ->
                  scheduler.scheduleResumption(task, simulation.drawSchedulingDelayNanos()));
      scheduler.blockTask(task);
    }
  }

  private long toVirtualNanos(Duration duration) {
    return (long) Math.ceil(duration.toNanos() / clockRate);
  }

  private final class RepeatingTimer implements Runnable, Cancellable {
    private final Duration delay;
    private final Runnable task;
    private boolean isCancelled;

    RepeatingTimer(Duration delay, Runnable task) {
      this.delay = delay;
      this.task = task;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
        schedule(delay, this);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
