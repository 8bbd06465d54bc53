package io.froe.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A pool of one process. Each worker takes the head of the queue, so tasks start in order. */
public final class SimulatedExecutor implements Executor {
  private final SimulatedProcess process;
  private final Simulation simulation;
  private final int threadCount;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private Duration taskDuration = Duration.ZERO;
  private int startingCount;
  private int runningCount;
  private int maxQueueLength;

  SimulatedExecutor(SimulatedProcess process, int threadCount) {
    this.process = process;
    simulation = process.getSimulation();
    this.threadCount = threadCount;
  }

  /** Keeps a worker busy for {@code duration} after each task. By default tasks take no time. */
  public void setTaskDuration(Duration duration) {
    taskDuration = duration;
  }

  /** Returns the highest number of tasks that have waited at once. */
  public int getMaxQueueLength() {
    return maxQueueLength;
  }

  @Override
  public void execute(Runnable task) {
    queue.add(task);
    maxQueueLength = Math.max(maxQueueLength, queue.size());
    startWorker();
  }

  private void startWorker() {
    if (startingCount < queue.size() && startingCount + runningCount < threadCount) {
      startingCount++;
      simulation.scheduler.scheduleTask(
          process, simulation.drawSchedulingDelayNanos(), this::runNextTask);
    }
  }

  private void runNextTask() {
    startingCount--;
    runningCount++;
    try {
      queue.remove().run();
    } finally {
      if (taskDuration.isZero()) {
        releaseWorker();
      } else {
        process.schedule(taskDuration, this::releaseWorker);
      }
    }
  }

  private void releaseWorker() {
    runningCount--;
    startWorker();
  }
}
