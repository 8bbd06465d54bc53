package io.froe.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a blocking task for each of a few items, each on its own thread. */
public final class ConcurrentTasks {
  /** Work that may block. */
  public interface Task<T> {
    void runTask(T item) throws IOException;
  }

  private ConcurrentTasks() {}

  /** Returns, or throws the failure of one task, when all have ended. */
  public static <T> void runTasks(List<T> items, Duration startInterval, Task<T> task)
      throws IOException {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (T item : items) {
      Uninterruptibles.sleepUninterruptibly(results.isEmpty() ? Duration.ZERO : startInterval);
      results.add(
          Environment.submitTask(
              runnable -> DaemonThreads.startThread("froe-command-task", runnable),
              () -> {
                task.runTask(item);
                return item;
              }));
    }
    Failures.joinFuture(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
  }
}
