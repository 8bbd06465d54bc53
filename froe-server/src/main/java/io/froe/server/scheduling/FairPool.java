package io.froe.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.froe.runtime.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Threads and a bounded queue that tables share fairly.
 *
 * <p>A table that is alone may use all threads and the whole queue. Another table then still gets
 * its equal share of both at once, from a reserve of the same size, and a free thread goes to the
 * table that has the fewest. Thread-safe.
 */
final class FairPool {

  private static final class TableQueue {
    final long tableId;
    final Queue<Task> tasks = new ArrayDeque<>();
    int runningCount;
    long queuedBytes;

    TableQueue(long tableId) {
      this.tableId = tableId;
    }
  }

  /** The work of one request. */
  interface Task {
    /**
     * Returns what the thread does next, within the table's share, when the task is garbage.
     *
     * @param backlogCount the tasks of the same table that wait behind this one
     */
    Runnable runTask(int backlogCount);

    /** Returns the heap that the task retains in the queue, which must not change. */
    default long getHeapBytes() {
      return 0;
    }
  }

  private static final class StartedTask {
    final TableQueue queue;
    private final int backlogCount;
    private @Nullable Task task;

    StartedTask(TableQueue queue, Task task) {
      this.queue = queue;
      this.task = task;
      backlogCount = queue.tasks.size();
    }

    void runTask() {
      Runnable epilogue = requireNonNull(task).runTask(backlogCount);
      task = null;
      epilogue.run();
    }
  }

  private final String name;
  private final Executor executor;

  private final int threadCount;
  private final int maxQueuedCount;
  private final long maxQueuedBytes;

  /** The tables that have tasks, from the one that has waited longest for a start. */
  @GuardedBy("this")
  private final Map<Long, TableQueue> queuesByTableId = new LinkedHashMap<>();

  @GuardedBy("this")
  private int runningCount;

  @GuardedBy("this")
  private int queuedCount;

  @GuardedBy("this")
  private long queuedBytes;

  FairPool(
      Environment environment,
      String name,
      int threadCount,
      int maxQueuedCount,
      long maxQueuedBytes) {

    this.name = name;
    this.threadCount = threadCount;
    this.maxQueuedCount = maxQueuedCount;
    this.maxQueuedBytes = maxQueuedBytes;
    // Not background threads: on a busy host, every safepoint would wait for them to be scheduled.
    executor = environment.createExecutor(name, 2 * threadCount);
  }

  /** Returns false if the table's share of the queue is full. */
  boolean trySubmit(long tableId, Task task) {
    StartedTask started;
    synchronized (this) {
      TableQueue queue = queuesByTableId.computeIfAbsent(tableId, TableQueue::new);
      if (!isWithinShare(queue.tasks.size(), queuedCount, maxQueuedCount)
          || !isWithinShare(queue.queuedBytes, queuedBytes, maxQueuedBytes)) {
        removeIfIdle(queue);
        return false;
      }
      queue.tasks.add(task);
      queuedCount++;
      queue.queuedBytes += task.getHeapBytes();
      queuedBytes += task.getHeapBytes();
      started = startNextTask();
    }
    if (started != null) {
      executor.execute(() -> runTasks(started));
    }
    return true;
  }

  /** Returns the reason for a refusal by {@link #trySubmit}. */
  String describeOverload(long tableId) {
    return String.format(
        "the server is overloaded: tableId=%d has used its share of maxQueuedCount=%d or maxQueuedBytes=%d in pool=%s",
        tableId, maxQueuedCount, maxQueuedBytes, name);
  }

  private void runTasks(StartedTask first) {
    for (StartedTask task = first; task != null; task = finishTask(task.queue)) {
      task.runTask();
    }
  }

  private synchronized @Nullable StartedTask finishTask(TableQueue queue) {
    runningCount--;
    queue.runningCount--;
    removeIfIdle(queue);
    return startNextTask();
  }

  @GuardedBy("this")
  private @Nullable StartedTask startNextTask() {
    TableQueue next = null;
    for (TableQueue queue : queuesByTableId.values()) {
      if (!queue.tasks.isEmpty() && (next == null || queue.runningCount < next.runningCount)) {
        next = queue;
      }
    }
    if (next == null || !isWithinShare(next.runningCount, runningCount, threadCount)) {
      return null;
    }
    queuesByTableId.remove(next.tableId);
    queuesByTableId.put(next.tableId, next);
    queuedCount--;
    runningCount++;
    next.runningCount++;
    Task task = next.tasks.remove();
    next.queuedBytes -= task.getHeapBytes();
    queuedBytes -= task.getHeapBytes();
    return new StartedTask(next, task);
  }

  /** Returns whether a table that uses {@code tableUsage} units of a resource may take another. */
  @GuardedBy("this")
  private boolean isWithinShare(long tableUsage, long totalUsage, long limit) {
    return totalUsage < limit
        || (totalUsage < 2 * limit && tableUsage * queuesByTableId.size() < limit);
  }

  @GuardedBy("this")
  private void removeIfIdle(TableQueue queue) {
    if (queue.runningCount == 0 && queue.tasks.isEmpty()) {
      queuesByTableId.remove(queue.tableId);
    }
  }
}
