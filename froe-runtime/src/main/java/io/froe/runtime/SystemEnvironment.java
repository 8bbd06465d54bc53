package io.froe.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The environment of a real process: system clocks and daemon threads. */
public final class SystemEnvironment implements Environment, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SystemEnvironment.class);
  private static final int HALT_EXIT_CODE = 70;
  private static final Duration HALT_LOGGING_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Starts threads for background threads, and is itself started before them. On Linux a thread
   * inherits the nice value of its creator, and cannot lower it without privileges.
   */
  private static final Executor THREAD_STARTER =
      Executors.newSingleThreadExecutor(
          createThreadFactory("thread-starter", Thread.NORM_PRIORITY));

  private final MeterRegistry meterRegistry;
  private final boolean ownsProcess;
  private final ClusterVersion clusterVersion;
  private final ScheduledThreadPoolExecutor timer;
  private final Queue<ExecutorService> executors;
  private final ProcessorMeter processorMeter = new ProcessorMeter(Path.of("/proc"));

  private SystemEnvironment(
      MeterRegistry meterRegistry,
      boolean ownsProcess,
      ClusterVersion clusterVersion,
      String timerName,
      Queue<ExecutorService> executors) {
    this.clusterVersion = clusterVersion;
    this.executors = executors;
    this.meterRegistry = meterRegistry;
    this.ownsProcess = ownsProcess;
    timer =
        new ScheduledThreadPoolExecutor(
            1,
            createThreadFactory(timerName, Thread.NORM_PRIORITY),
            new ThreadPoolExecutor.DiscardPolicy());
    timer.setRemoveOnCancelPolicy(true);
    timer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executors.add(timer);
  }

  /** Creates the environment of a server or coordinator, where {@link #halt} ends the JVM. */
  public static SystemEnvironment createForProcess(MeterRegistry meterRegistry) {
    return new SystemEnvironment(
        meterRegistry, true, new ClusterVersion(), "timer", new ConcurrentLinkedQueue<>());
  }

  /** Creates the environment of a library or a test, where {@link #halt} only logs. */
  public static SystemEnvironment createEmbedded() {
    return new SystemEnvironment(
        new CompositeMeterRegistry(),
        false,
        new ClusterVersion(),
        "timer",
        new ConcurrentLinkedQueue<>());
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getWallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public long nextRandomLong() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public double getHostCpuLoad() {
    return measureHostCpuLoad();
  }

  @Override
  public ProcessorLoad measureProcessorLoad() {
    return processorMeter.measureLoad();
  }

  /** See {@link Environment#getHostCpuLoad}. */
  public static double measureHostCpuLoad() {
    double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    return load > 0 ? load : 0; // Negative or NaN if it is unknown.
  }

  @Override
  public long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  @Override
  public Executor createExecutor(String name, int threadCount) {
    return createPool(name, Thread.NORM_PRIORITY, threadCount);
  }

  @Override
  public Executor createBackgroundExecutor(String name, int threadCount) {
    THREAD_STARTER.execute(() -> {});
    timer.prestartCoreThread();
    return createPool(name, Thread.MIN_PRIORITY, threadCount);
  }

  private Executor createPool(String name, int priority, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            60,
            SECONDS,
            new LinkedBlockingQueue<>(),
            createThreadFactory(name, priority),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    executors.add(pool);
    return task -> {
      if (Thread.currentThread().getPriority() < priority && pool.getPoolSize() < threadCount) {
        CompletableFuture.runAsync(pool::prestartAllCoreThreads, THREAD_STARTER).join();
      }
      pool.execute(haltOnFailure(task));
    };
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Future<?> future = timer.schedule(haltOnFailure(task), delay.toNanos(), NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Cancellable scheduleRepeatedly(Duration delay, Runnable task) {
    long nanos = delay.toNanos();
    Future<?> future = timer.scheduleWithFixedDelay(haltOnFailure(task), nanos, nanos, NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Environment withOwnTimer(String name) {
    return new SystemEnvironment(meterRegistry, ownsProcess, clusterVersion, name, executors);
  }

  @Override
  public boolean hasTimeSlice(Duration limit) {
    return TimeSlice.isWithinLimit(limit);
  }

  @Override
  public boolean tryDeferPoll(Duration delay, Runnable task) {
    return DeferredPoll.tryDeferPoll(delay, haltOnFailure(task));
  }

  @Override
  public void sleep(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  @Override
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) throws IOException {
    return Failures.joinFuture(future);
  }

  @Override
  public void reachProbe(String name) {
    meterRegistry.counter("froe.events", "event", name).increment();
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
    try {
      if (ownsProcess) {
        // Logging blocks on a stalled disk, on a full pipe, or behind a stuck thread.
        createThreadFactory("halt", Thread.NORM_PRIORITY)
            .newThread(
                () -> {
                  sleep(HALT_LOGGING_TIMEOUT);
                  Runtime.getRuntime().halt(HALT_EXIT_CODE);
                })
            .start();
      }
      logger.error("Fatal: {}", reason, cause);
    } finally {
      if (ownsProcess) {
        Runtime.getRuntime().halt(HALT_EXIT_CODE);
      }
    }
  }

  /** Discards all timers and later tasks. */
  @Override
  public void close() {
    timer.shutdownNow();
    executors.forEach(ExecutorService::shutdown);
  }

  private Runnable haltOnFailure(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        halt("uncaught exception in thread=" + Thread.currentThread().getName(), e);
      }
    };
  }

  private static ThreadFactory createThreadFactory(String name, int priority) {
    return new ThreadFactoryBuilder()
        .setDaemon(true)
        .setPriority(priority)
        .setNameFormat("froe-" + name + "-%d")
        .build();
  }
}
