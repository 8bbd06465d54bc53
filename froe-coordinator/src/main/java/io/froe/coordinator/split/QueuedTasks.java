package io.froe.coordinator.split;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tasks in state QUEUED, oldest first, with an index by replica host so that a claim costs
 * constant time. Confined to the thread of {@link TaskScheduler}.
 */
final class QueuedTasks {
  private final Set<Task> tasks = new LinkedHashSet<>();
  private final SetMultimap<String, Task> tasksByHost = LinkedHashMultimap.create();

  void setState(Task task, Task.State state) {
    task.state = state;
    task.log.invalidateStatus();
    if (state == Task.State.QUEUED) {
      tasks.add(task);
      task.replicaHosts.forEach(host -> tasksByHost.put(host, task));
    } else if (tasks.remove(task)) {
      task.replicaHosts.forEach(host -> tasksByHost.remove(host, task));
    }
  }

  boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Returns the oldest task that {@code worker} may claim, with a local replica if required. */
  @Nullable Task findTask(long worker, @Nullable String requiredHost, long nowNanos) {
    for (Task task : requiredHost == null ? tasks : tasksByHost.get(requiredHost)) {
      if (task.canBeClaimedBy(worker, nowNanos)) {
        return task;
      }
    }
    return null;
  }
}
