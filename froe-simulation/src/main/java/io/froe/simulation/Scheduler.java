package io.froe.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The event queue and the virtual clock.
 *
 * <p>Exactly one thread has control, and only that thread accesses simulated state. A task that
 * blocks dispatches the next events on its own thread: callbacks run inline, and control moves to
 * another carrier thread only to start or resume another task. The driver, which is the thread of
 * the test, dispatches nothing: it waits, and detects a carrier that blocks outside the simulation.
 */
final class Scheduler {
  private static final Executor CARRIER_POOL =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("carrier-%d").build());
  private static final long WATCHDOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_IDLE_WATCHDOG_INTERVALS = 3;
  private static final int MAX_EVENTS_PER_INSTANT = 2_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Set<Task> blockedTasks = new LinkedHashSet<>();
  private final RunPermit driverPermit = new RunPermit();
  private BooleanSupplier driverCondition = () -> true;
  private long driverDeadlineNanos;
  private long nowNanos;
  private long nextSequence;
  private long eventCount;
  private int eventCountAtInstant;
  private long traceHash;
  private boolean isDriverWaiting;
  private boolean isDeadlocked;
  private @Nullable Task currentTask;
  private @Nullable SimulatedProcess currentProcess;
  private @Nullable Throwable failure;
  private volatile Thread controllingThread = Thread.currentThread();

  /** The permission of one thread to run. Its volatile field orders all simulated state. */
  private static final class RunPermit {
    private Thread thread = Thread.currentThread();
    private volatile boolean isGranted;
  }

  /** A unit of work that may block. */
  static final class Task {
    private final SimulatedProcess process;
    private final Runnable body;
    private @Nullable RunPermit permit;
    private boolean isFrozen;
    @Nullable Breakpoint pendingBreakpoint;

    private Task(SimulatedProcess process, Runnable body) {
      this.process = process;
      this.body = body;
    }
  }

  /** A callback, or the start or resumption of a task. */
  static final class Event implements Comparable<Event>, Cancellable {
    private final long timeNanos;
    private final long sequence;
    private final @Nullable SimulatedProcess process;
    private final @Nullable Task task;
    private @Nullable Runnable callback;

    private Event(
        long timeNanos,
        long sequence,
        @Nullable SimulatedProcess process,
        @Nullable Task task,
        @Nullable Runnable callback) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.process = process;
      this.task = task;
      this.callback = callback;
    }

    @Override
    public void cancel() {
      callback = null;
    }

    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  long getTraceHash() {
    return traceHash;
  }

  void addToTraceHash(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }

  boolean isInDriver() {
    return !isDriverWaiting;
  }

  @Nullable Task getCurrentTask() {
    return currentTask;
  }

  @Nullable SimulatedProcess getCurrentProcess() {
    return currentProcess;
  }

  /** Schedules a non-blocking callback. A null {@code process} is never paused or crashed. */
  Event scheduleCallback(@Nullable SimulatedProcess process, long delayNanos, Runnable callback) {
    return addEvent(new Event(computeTime(delayNanos), nextSequence++, process, null, callback));
  }

  void scheduleTask(SimulatedProcess process, long delayNanos, Runnable body) {
    scheduleResumption(new Task(process, body), delayNanos);
  }

  /** Must be called once for each {@link #blockTask}, before or during it. */
  void scheduleResumption(Task task, long delayNanos) {
    addEvent(new Event(computeTime(delayNanos), nextSequence++, task.process, task, null));
  }

  /**
   * Blocks {@code task}, whose process is paused, and resumes it before any other of its events.
   */
  void freezeTask(Task task) {
    addEvent(new Event(Long.MIN_VALUE, nextSequence++, task.process, task, null));
    task.isFrozen = true;
    blockTask(task);
    task.isFrozen = false;
  }

  Event addEvent(Event event) {
    events.add(event);
    return event;
  }

  /** Blocks {@code task}, which is the current one, until its resumption is dispatched. */
  void blockTask(Task task) {
    RunPermit permit = task.permit == null ? new RunPermit() : task.permit;
    task.permit = permit;
    blockedTasks.add(task);
    Task next = dispatchCallbacks();
    if (next != task) {
      transferControl(next);
      while (!permit.isGranted) {
        LockSupport.park(this);
      }
      permit.isGranted = false;
    }
    blockedTasks.remove(task);
    enterTask(task);
    task.process.throwIfCrashed();
  }

  /** Unwinds the blocked tasks of {@code process}, which has crashed. */
  void killTasks(SimulatedProcess process) {
    for (Task task : blockedTasks) {
      if (task.process == process) {
        scheduleUnwinding(task);
      }
    }
  }

  /** Runs events until {@code condition} holds or the timeout passes. Only for the driver. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    checkState(isInDriver(), "only the test thread may run the simulation");
    driverCondition = condition;
    driverDeadlineNanos = computeTime(timeoutNanos);
    if (failure == null && !condition.getAsBoolean()) {
      isDriverWaiting = true;
      driverPermit.thread = Thread.currentThread();
      CARRIER_POOL.execute(() -> runCarrier(null));
      awaitDriverPermit();
      isDriverWaiting = false;
    }
    Throwable thrown = failure;
    if (thrown != null) {
      failure = null;
      throw new AssertionError(
          "simulation failed at time=" + Duration.ofNanos(nowNanos) + ": " + thrown, thrown);
    }
    return condition.getAsBoolean();
  }

  /** Ends the run: the driver's pending call throws. The first failure is the one reported. */
  void reportFailure(Throwable thrown) {
    if (failure == null) {
      failure = thrown;
    }
  }

  /** Releases the carrier threads. All processes have crashed. */
  void shutDown() {
    List<Task> tasks = new ArrayList<>(blockedTasks);
    events.clear();
    tasks.forEach(this::scheduleUnwinding);
    while (!isDeadlocked && !blockedTasks.isEmpty()) {
      try {
        runUntil(blockedTasks::isEmpty, 0);
      } catch (AssertionError expected) {
        // Cleanup code that fails while its task is unwound has no effect on any result.
      }
    }
    events.clear();
  }

  /** A frozen task goes first, because it may hold a lock that the others need to unwind. */
  private void scheduleUnwinding(Task task) {
    addEvent(
        new Event(task.isFrozen ? Long.MIN_VALUE : nowNanos, nextSequence++, null, task, null));
  }

  private long computeTime(long delayNanos) {
    return nowNanos + Math.min(Math.max(0, delayNanos), Long.MAX_VALUE / 4);
  }

  private void runCarrier(@Nullable Task firstTask) {
    controllingThread = Thread.currentThread();
    Task task = firstTask == null ? dispatchCallbacks() : firstTask;
    while (task != null && task.permit == null) {
      enterTask(task);
      runGuarded(task.body);
      task = dispatchCallbacks();
    }
    transferControl(task);
  }

  private void enterTask(Task task) {
    currentTask = task;
    currentProcess = task.process;
  }

  private void runGuarded(Runnable runnable) {
    try {
      runnable.run();
    } catch (Throwable thrown) {
      boolean isUnwinding = currentProcess != null && !currentProcess.isAlive();
      if (!isUnwinding && !(thrown instanceof ProcessKilledError)) {
        reportFailure(
            new AssertionError("uncaught in process=" + currentProcess + ": " + thrown, thrown));
      }
    }
  }

  /** Runs callbacks until a task is due, and returns it. Null means that the driver is due. */
  private @Nullable Task dispatchCallbacks() {
    currentTask = null;
    currentProcess = null;
    while (!isDriverDue()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > driverDeadlineNanos) {
        nowNanos = driverDeadlineNanos;
        break;
      }
      events.remove();
      if (!admitEvent(event)) {
        continue;
      }
      advanceClock(event);
      if (event.callback == null) {
        return event.task;
      }
      currentProcess = event.process;
      runGuarded(event.callback);
      currentProcess = null;
    }
    return null;
  }

  private boolean isDriverDue() {
    try {
      return failure != null || driverCondition.getAsBoolean();
    } catch (Throwable thrown) {
      reportFailure(thrown);
      return true;
    }
  }

  private boolean admitEvent(Event event) {
    if (event.task == null && event.callback == null) {
      return false;
    }
    return event.process == null || event.process.admitEvent(event);
  }

  private void advanceClock(Event event) {
    eventCount++;
    addToTraceHash(event.timeNanos * 31 + event.sequence);
    if (event.timeNanos > nowNanos) {
      nowNanos = event.timeNanos;
      eventCountAtInstant = 0;
    } else if (++eventCountAtInstant == MAX_EVENTS_PER_INSTANT) {
      reportFailure(new AssertionError("livelock: process=" + event.process + " never waits"));
    }
  }

  private void transferControl(@Nullable Task task) {
    RunPermit permit = task == null ? driverPermit : task.permit;
    if (permit == null) {
      CARRIER_POOL.execute(() -> runCarrier(task));
      return;
    }
    Thread thread = permit.thread;
    controllingThread = thread;
    permit.isGranted = true;
    LockSupport.unpark(thread);
  }

  private void awaitDriverPermit() {
    long lastEventCount = -1;
    int idleIntervalCount = 0;
    long nextCheckNanos = System.nanoTime() + WATCHDOG_INTERVAL_NANOS;
    while (!driverPermit.isGranted) {
      LockSupport.parkNanos(this, WATCHDOG_INTERVAL_NANOS);
      if (System.nanoTime() - nextCheckNanos < 0) {
        continue;
      }
      nextCheckNanos = System.nanoTime() + WATCHDOG_INTERVAL_NANOS;
      Thread thread = controllingThread;
      idleIntervalCount = eventCount == lastEventCount ? idleIntervalCount + 1 : 0;
      lastEventCount = eventCount;
      int weight = thread.getState() == Thread.State.RUNNABLE ? 6 : 1;
      if (idleIntervalCount >= weight * MAX_IDLE_WATCHDOG_INTERVALS && !driverPermit.isGranted) {
        isDeadlocked = true;
        AssertionError error =
            new AssertionError(
                "process="
                    + currentProcess
                    + " makes no progress at this stack: it loops, waits outside the simulation,"
                    + " or needs a lock that a blocked task holds");
        error.setStackTrace(thread.getStackTrace());
        throw error;
      }
    }
    driverPermit.isGranted = false;
  }
}
