package io.froe.bench.recovery;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static io.froe.bench.load.Progress.getSecondsBetween;

import io.froe.bench.cluster.BenchCluster;
import io.froe.bench.cluster.Commands;
import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.Progress;
import io.froe.bench.recovery.RecoveryOptions.Fault;
import io.froe.bench.recovery.RecoveryOptions.SecondFault;
import io.froe.bench.recovery.RecoveryResult.Event;
import io.froe.protocol.RecoveryEvent;
import io.froe.protocol.RecoveryStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Injects the faults of one run, and follows the recovery that they start. Not thread-safe. */
final class FaultInjector {
  static final int VICTIM_INDEX = 0;
  private static final int WORKER_INDEX = 1;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final long PRINT_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final BenchCluster cluster;
  private final RecoveryOptions options;
  private final Progress progress;
  private final List<Event> faultEvents = new ArrayList<>();
  // A takeover forgets or repeats earlier phases, so this keeps the first report of each.
  private final Map<RecoveryEvent.Phase, RecoveryEvent> phaseEvents =
      new EnumMap<>(RecoveryEvent.Phase.class);
  private long secondProcessId;
  private long faultNanos;
  private long faultMicros;

  FaultInjector(BenchCluster cluster, RecoveryOptions options, Progress progress) {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
  }

  boolean isFailing(int serverIndex) {
    return serverIndex == VICTIM_INDEX
        || (serverIndex == WORKER_INDEX && options.secondFault == SecondFault.WORKER);
  }

  /** Fails the first server, and returns the time of the fault. */
  long failVictim(TableDriver.Backlog backlog) throws IOException {
    long serverId = cluster.getServerProcessId(VICTIM_INDEX);
    long dataNodeId = cluster.getDataNodeProcessId(VICTIM_INDEX);
    secondProcessId =
        switch (options.secondFault) {
          case NONE -> 0;
          case COORDINATOR -> cluster.getActiveCoordinatorProcessId();
          case WORKER -> cluster.getServerProcessId(WORKER_INDEX);
        };
    String description =
        options.fault == Fault.CRASH
            ? "SIGKILL of server-0"
            : "SIGSTOP of server-0 and its DataNode";
    progress.printStep(
        "%s, which holds %,d unflushed writes: %,d bytes in %d log files",
        description, backlog.writeCount(), backlog.bytes(), backlog.logFileCount());
    faultMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    faultNanos = System.nanoTime();
    if (options.fault == Fault.CRASH) {
      killProcess(serverId);
    } else {
      Commands.runCommand(List.of("sh", "-c", "kill -STOP " + serverId + " " + dataNodeId));
    }
    faultEvents.add(new Event(0, description));
    // Signals are asynchronous: without this delay the failing server could answer a probe.
    sleepUninterruptibly(POLL_INTERVAL);
    return faultNanos;
  }

  /** Injects the second fault once a split task has finished, and returns the time of the heal. */
  long waitForHeal(CompletableFuture<Long> healNanos) throws IOException {
    long printNanos = faultNanos;
    while (!healNanos.isDone()) {
      if (System.nanoTime() - faultNanos > options.getTimeout().toNanos()) {
        throw new IOException("the ranges did not heal within --timeout=" + options.timeout);
      }
      sleepUninterruptibly(POLL_INTERVAL);
      boolean isPrintDue = System.nanoTime() - printNanos > PRINT_INTERVAL_NANOS;
      RecoveryStatus status =
          isPrintDue || secondProcessId != 0 ? pollRecovery().orElse(null) : null;
      if (status != null && isPrintDue) {
        printNanos = System.nanoTime();
        progress.printStep(
            "Recovering: %d of %d split tasks finished, %d of %d ranges serve",
            status.getFinishedTaskCount(),
            status.getTaskCount(),
            status.getServingRangeCount(),
            status.getRangeCount());
      }
      if (status != null && secondProcessId != 0 && isInMidSplit(status)) {
        injectSecondFault(status);
      }
    }
    if (secondProcessId != 0) {
      throw new IOException("the split ended before the second fault; use a larger backlog");
    }
    return healNanos.join();
  }

  /** Returns the seconds from the fault until the log was retired, or null if that is unknown. */
  @Nullable Double waitForLogDeletion() {
    long deadline = System.nanoTime() + options.getTimeout().toNanos();
    while (pollRecovery().isPresent() && System.nanoTime() < deadline) {
      for (RecoveryEvent event : phaseEvents.values()) {
        if (event.getPhase() == RecoveryEvent.Phase.RETIRED) {
          return getSecondsSinceFault(event);
        }
      }
      sleepUninterruptibly(POLL_INTERVAL.multipliedBy(10));
    }
    return null;
  }

  List<Event> createTimeline(long writeNanos, long healNanos) {
    List<Event> events = new ArrayList<>(faultEvents);
    for (RecoveryEvent event : phaseEvents.values()) {
      events.add(new Event(getSecondsSinceFault(event), describePhase(event.getPhase())));
    }
    events.add(
        new Event(getSecondsBetween(faultNanos, writeNanos), "client: all ranges accept writes"));
    events.add(
        new Event(getSecondsBetween(faultNanos, healNanos), "client: all ranges serve (healed)"));
    events.sort(Comparator.comparingDouble(Event::seconds));
    return events;
  }

  private void injectSecondFault(RecoveryStatus status) {
    killProcess(secondProcessId);
    secondProcessId = 0;
    String description =
        "SIGKILL of %s, after %d of %d split tasks"
            .formatted(
                options.secondFault == SecondFault.WORKER ? "server-1" : "the active coordinator",
                status.getFinishedTaskCount(),
                status.getTaskCount());
    faultEvents.add(new Event(getSecondsBetween(faultNanos, System.nanoTime()), description));
    progress.printStep("%s", description);
  }

  private Optional<RecoveryStatus> pollRecovery() {
    Optional<RecoveryStatus> status = cluster.findRecovery(VICTIM_INDEX);
    status.ifPresent(
        recovery ->
            recovery
                .getEventsList()
                .forEach(event -> phaseEvents.putIfAbsent(event.getPhase(), event)));
    return status;
  }

  private double getSecondsSinceFault(RecoveryEvent event) {
    return getSecondsBetween(1000 * faultMicros, 1000 * event.getTimeMicros());
  }

  private static boolean isInMidSplit(RecoveryStatus status) {
    return status.getFinishedTaskCount() > 0
        && status.getFinishedTaskCount() < status.getTaskCount();
  }

  private static void killProcess(long processId) {
    ProcessHandle.of(processId).ifPresent(ProcessHandle::destroyForcibly);
  }

  private static String describePhase(RecoveryEvent.Phase phase) {
    return switch (phase) {
      case SUSPECTED -> "server suspected and fenced in the catalog";
      case SEALED -> "log sealed";
      case DECLARED_DEAD -> "server declared dead";
      case REASSIGNED -> "ranges reassigned";
      case SPLIT -> "log split";
      case REPLAYED -> "ranges replayed";
      case RETIRED -> "ranges flushed and log deleted";
      case RESUMED -> "new coordinator resumed the recovery";
      default -> phase.name();
    };
  }
}
