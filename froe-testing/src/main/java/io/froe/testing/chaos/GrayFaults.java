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
        new Fault(
            "starve-datanode",
            fault -> starveNode(fault, fault.drawLogReplicas(fault.drawOwner(), 1).get(0))),
        new Fault("starve-coordinator", fault -> starveNode(fault, fault.findActiveCoordinator())));
  }

  /** Stops the process for nine tenths of the time, in slices below 1 s. */
  private static void starveNode(Injection fault, Node node) throws IOException {
    Duration runTime = Duration.ofMillis(30 + fault.random.nextInt(70));
    fault.markFailed("starve", node);
    long endNanos = fault.workload.getNowNanos() + DURATION.toNanos();
    while (fault.workload.getNowNanos() < endNanos && fault.cluster.isRunning(node.name())) {
      fault.cluster.pauseNode(node.name());
      Uninterruptibles.sleepUninterruptibly(runTime.multipliedBy(9));
      fault.resumeNode(node);
      Uninterruptibles.sleepUninterruptibly(runTime);
    }
  }
}
