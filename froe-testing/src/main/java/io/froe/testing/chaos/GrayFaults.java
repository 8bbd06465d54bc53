package io.froe.testing.chaos;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The faults that make a process slow, with no pause long enough for a timeout. */
final class GrayFaults {
  private static final Duration DURATION = Duration.ofSeconds(12);

  private GrayFaults() {}

  static List<Fault> listFaults() {
    return List.of(
        new Fault("starve-server", fault -> starveNode(fault, fault.drawOwner())),
        new Fault("starve-datanode", fault -> starveNode(fault, fault.drawLogReplica())),
        new Fault("slow-datanode-disk", fault -> slowDisk(fault, fault.drawLogReplica())),
        new Fault("slow-namenode-disk", fault -> slowDisk(fault, fault.findActiveNameNode())),
        new Fault("starve-coordinator", fault -> starveNode(fault, fault.findActiveCoordinator())));
  }

  static Duration drawDelay(Injection fault) {
    return Duration.ofMillis(25L << fault.random.nextInt(5));
  }

  /** Starts the heal time, and keeps the fault for longer than an eviction takes. */
  static void holdFault(Injection fault) {
    fault.markInjected();
    fault.waitFor(DURATION);
  }

  /** Like {@link #holdFault}, for a fault that consists of repetitions of {@code step}. */
  static void repeatStep(Injection fault, Injection.Step step) throws IOException {
    long endNanos = fault.markInjected() + DURATION.toNanos();
    while (fault.workload.getNowNanos() < endNanos) {
      step.run();
    }
  }

  private static void slowDisk(Injection fault, Node node) throws IOException {
    fault.delayFsyncs(node, drawDelay(fault));
    holdFault(fault);
  }

  /** Stops the process for nine tenths of the time, in slices below 1 s. */
  private static void starveNode(Injection fault, Node node) throws IOException {
    Duration runTime = Duration.ofMillis(30 + fault.random.nextInt(70));
    fault.markFailed("starve", node);
    repeatStep(
        fault,
        () -> {
          if (fault.cluster.isRunning(node.name())) {
            fault.cluster.pauseNode(node.name());
          }
          Uninterruptibles.sleepUninterruptibly(runTime.multipliedBy(9));
          fault.resumeNode(node);
          Uninterruptibles.sleepUninterruptibly(runTime);
        });
  }
}
