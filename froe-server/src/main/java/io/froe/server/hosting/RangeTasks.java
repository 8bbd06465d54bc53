package io.froe.server.hosting;

import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.range.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one kind of blocking work on ranges, and reports each end on the event thread. */
final class RangeTasks {
  private static final Logger logger = LoggerFactory.getLogger(RangeTasks.class);

  private final Environment environment;
  private final Executor eventThread;
  private final String name;
  private final int threadCount;
  private final Executor pool;
  private final Duration retryDelay;
  private int activeCount;

  /** Work that may block. */
  interface Task {
    void runTask() throws IOException;
  }

  RangeTasks(
      Environment environment,
      Settings settings,
      Executor eventThread,
      String name,
      int threadCount) {
    this.environment = environment;
    this.eventThread = eventThread;
    this.name = name;
    this.threadCount = threadCount;
    pool = environment.createExecutor(name, threadCount);
    retryDelay = settings.get(HostingSettings.MAINTENANCE_RETRY_DELAY);
  }

  boolean hasFreeThread() {
    return activeCount < threadCount;
  }

  /**
   * Runs {@code task}, then tells {@code onEnd} whether it succeeded. A failure is reported after
   * the retry delay, during which the task's thread counts as free.
   */
  void startTask(Range range, Task task, Consumer<Boolean> onEnd) {
    activeCount++;
    pool.execute(
        () -> {
          boolean isSuccess = tryTask(range, task);
          eventThread.execute(
              () -> {
                activeCount--;
                if (isSuccess) {
                  onEnd.accept(true);
                } else {
                  environment.schedule(
                      retryDelay, () -> eventThread.execute(() -> onEnd.accept(false)));
                }
              });
        });
  }

  private boolean tryTask(Range range, Task task) {
    try {
      task.runTask();
      return true;
    } catch (IOException e) {
      environment.reachProbe("hosting." + name + "-failed");
      logger.warn("The {} of {} failed, and will be repeated: {}", name, range, e.toString());
      return false;
    }
  }
}
