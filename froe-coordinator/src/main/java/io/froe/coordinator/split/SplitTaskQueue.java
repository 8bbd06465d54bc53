package io.froe.coordinator.split;

import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SplitAttemptStatus;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.grpc.ServerServiceDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's interface to log splitting. Thread-safe; no method blocks, and each may be
 * repeated. Until {@link #activate}, its service answers UNAVAILABLE.
 *
 * <p>A map of flushed counters has an entry for every epoch that some range needs from the log,
 * with the range's flushed counter in that epoch, or 0 if the range has flushed nothing in it.
 */
public final class SplitTaskQueue {
  private final Environment environment;
  private final Settings settings;
  private volatile @Nullable TaskScheduler scheduler;

  public SplitTaskQueue(Environment environment, Settings settings) {
    this.environment = environment;
    this.settings = settings;
  }

  public ServerServiceDefinition getService() {
    return new SplitQueueService(() -> scheduler).bindService();
  }

  /**
   * Starts a term with no state. Tasks are held back until {@code liveServers} have reported their
   * outputs, or until the takeover grace period ends.
   */
  public void activate(Collection<Long> liveServers) {
    scheduler = new TaskScheduler(environment, settings, liveServers);
  }

  /** Ends the term, so that the service answers UNAVAILABLE again. */
  public void deactivate() {
    scheduler = null;
  }

  /** Queues the tasks of a closed file of a log that is still being sealed. */
  public void addExtent(long incarnation, LogExtent extent, Map<Long, Long> flushedCounters) {
    updateScheduler(current -> current.addExtent(incarnation, extent, flushedCounters));
  }

  /** Queues the missing tasks of {@code log}, and cancels those of any other extent. */
  public void setSealedLog(long incarnation, SealedLog log, Map<Long, Long> flushedCounters) {
    updateScheduler(current -> current.setSealedLog(incarnation, log, flushedCounters));
  }

  /** Cancels the tasks of a log that no range needs, and has the workers delete its outputs. */
  public void removeLog(long incarnation) {
    updateScheduler(current -> current.removeLog(incarnation));
  }

  /** Queues again the claims and outputs of a server that is being fenced. */
  public void removeWorker(long incarnation) {
    updateScheduler(current -> current.removeWorker(incarnation));
  }

  public SplitProgress getProgress(long incarnation) {
    TaskScheduler current = scheduler;
    return current == null ? SplitProgress.NONE : current.getProgress(incarnation);
  }

  /** Returns the latest attempts of each task in this term, until the log is removed. */
  public List<SplitAttemptStatus> getAttempts(long incarnation) {
    TaskScheduler current = scheduler;
    return current == null ? List.of() : current.getAttempts(incarnation);
  }

  /** An update that arrives after the end of its term is dropped. */
  private void updateScheduler(Consumer<TaskScheduler> update) {
    TaskScheduler current = scheduler;
    if (current != null) {
      update.accept(current);
    }
  }
}
