package io.froe.simulation;

import io.froe.runtime.Cancellable;
import io.froe.runtime.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A set of processes on a virtual clock, whose whole execution is a function of one seed.
 *
 * <p>The test thread may call blocking product code directly: whenever it blocks, in {@link
 * #runFor}, in a file store call or in {@code Environment.await}, the simulation runs. An exception
 * that escapes a simulated task is thrown from that call as an {@link AssertionError}.
 *
 * <pre>{@code
 * try (Simulation simulation = new Simulation(17)) {
 *   SimulatedProcess process = simulation.createProcess("server-0");
 *   FileStore fileStore = new SimulatedHdfs(simulation).connect(process);
 *   fileStore.createDirectories("/logs");
 * }
 * }</pre>
 */
public final class Simulation implements AutoCloseable {
  /** The virtual time after which a wait by the test thread fails. */
  static final Duration DRIVER_TIMEOUT = Duration.ofMinutes(10);

  private static final long WALL_ORIGIN_MICROS = 1_800_000_000_000_000L;

  final Scheduler scheduler = new Scheduler();
  private final long seed;
  private final SplittableRandom random;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Map<String, Long> probeCounts = new HashMap<>();
  private final List<BiConsumer<SimulatedProcess, String>> probeListeners =
      new CopyOnWriteArrayList<>();
  private @Nullable Consumer<String> traceSink;
  private double taskStallProbability;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  public long getSeed() {
    return seed;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a value whose logarithm is uniform, so that each order of magnitude occurs. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  /** Returns the virtual time since the start. */
  public long getNowNanos() {
    return scheduler.getNowNanos();
  }

  /** Returns the wall time of a process that has no clock offset. */
  public long getWallMicros() {
    return WALL_ORIGIN_MICROS + getNowNanos() / 1000;
  }

  /** Creates a process on a host of the same name. A restart is a new process. */
  public SimulatedProcess createProcess(String name) {
    return createProcess(name, name);
  }

  public SimulatedProcess createProcess(String name, String host) {
    return createProcess(name, host, random.split());
  }

  SimulatedProcess createProcess(String name, String host, SplittableRandom processRandom) {
    SimulatedProcess process = new SimulatedProcess(this, name, host, processRandom);
    processes.add(process);
    return process;
  }

  /** Returns the process whose code is running, or null in the test thread and in the models. */
  public @Nullable SimulatedProcess getCurrentProcess() {
    return scheduler.getCurrentProcess();
  }

  /** Runs {@code action}, which must not block, after {@code delay} and outside any process. */
  public Cancellable schedule(Duration delay, Runnable action) {
    return scheduler.scheduleCallback(null, delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    scheduler.runUntil(() -> false, duration.toNanos());
  }

  /** Runs until {@code condition}, which is evaluated after each event, holds. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("condition is false after timeout=" + timeout + ", seed=" + seed);
    }
  }

  /** Returns whether {@code condition} held within {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    return scheduler.runUntil(condition, timeout.toNanos());
  }

  /** Runs until {@code future} completes, and returns its result or throws its failure. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) throws IOException {
    runUntil(future::isDone, DRIVER_TIMEOUT);
    return Failures.joinFuture(future);
  }

  /** Ends the run from any task: the pending call of the test thread throws. */
  public void reportFailure(Throwable failure) {
    scheduler.reportFailure(failure);
  }

  /** Delays this fraction of task starts and wake-ups by up to half a second. */
  public void setTaskStallProbability(double probability) {
    taskStallProbability = probability;
  }

  public long getProbeCount(String probe) {
    return probeCounts.getOrDefault(probe, 0L);
  }

  public SortedMap<String, Long> getProbeCounts() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(probeCounts));
  }

  /** Counts an event of a model or of a test, next to the product's probes. */
  public void countProbe(String probe) {
    probeCounts.merge(probe, 1L, Long::sum);
  }

  /** Calls {@code listener}, which must not block, inside every {@code reachProbe}. */
  public Cancellable addProbeListener(BiConsumer<SimulatedProcess, String> listener) {
    probeListeners.add(listener);
    return () -> probeListeners.remove(listener);
  }

  /**
   * Calls {@code action} once, inside the next {@code reachProbe(probe)}, with the process that
   * reached it. A crash of that process takes effect at the probe. So does a pause in a pool task;
   * a timer or network callback first runs to its end, and its messages wait for the resumption.
   *
   * @return completes with the process
   */
  public CompletableFuture<SimulatedProcess> triggerOnProbe(
      String probe, Consumer<SimulatedProcess> action) {
    CompletableFuture<SimulatedProcess> reached = new CompletableFuture<>();
    Cancellable listener =
        addProbeListener(
            (process, name) -> {
              if (name.equals(probe) && reached.complete(process)) {
                action.accept(process);
              }
            });
    var unused = reached.thenRun(listener::cancel);
    return reached;
  }

  /** Suspends the next pool task that reaches {@code probe}, before its next blocking call. */
  public Breakpoint addBreakpoint(String probe) {
    Breakpoint breakpoint = new Breakpoint();
    var unused =
        triggerOnProbe(
            probe,
            process -> {
              Scheduler.Task task = scheduler.getCurrentTask();
              if (task == null) {
                reportFailure(new AssertionError("probe=" + probe + " is not in a pool task"));
              } else {
                breakpoint.markReached(process);
                task.pendingBreakpoint = breakpoint;
              }
            });
    return breakpoint;
  }

  /** Sends one line for each probe, fault, file operation and call to {@code sink}. */
  public void enableTrace(Consumer<String> sink) {
    traceSink = sink;
  }

  public void writeTrace(Supplier<String> message) {
    if (traceSink != null) {
      SimulatedProcess process = getCurrentProcess();
      traceSink.accept(
          String.format(
              "%11.6f %-14s %s",
              getNowNanos() / 1e9, process == null ? "-" : process, message.get()));
    }
  }

  /** Returns a hash of all events so far. Two runs of one seed have equal hashes. */
  public long getTraceHash() {
    return scheduler.getTraceHash();
  }

  public long getEventCount() {
    return scheduler.getEventCount();
  }

  /** Crashes every process, which releases their threads. */
  @Override
  public void close() {
    probeListeners.clear();
    traceSink = null;
    processes.forEach(SimulatedProcess::markCrashed);
    scheduler.shutDown();
  }

  long drawSchedulingDelayNanos() {
    return drawBoolean(taskStallProbability)
        ? drawLogUniform(1_000_000, 500_000_000)
        : 1 + random.nextLong(20_000);
  }

  void notifyProbe(SimulatedProcess process, String probe) {
    countProbe(probe);
    scheduler.addToTraceHash(probe.hashCode());
    writeTrace(() -> "probe " + probe);
    for (BiConsumer<SimulatedProcess, String> listener : probeListeners) {
      listener.accept(process, probe);
    }
  }
}
