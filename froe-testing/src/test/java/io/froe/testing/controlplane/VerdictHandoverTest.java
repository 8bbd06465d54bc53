package io.froe.testing.controlplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.verdict.Problems;
import io.froe.daemon.verdict.VerdictSource;
import io.froe.daemon.verdict.VerdictTracker;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.ClusterVerdict.Level;
import io.froe.protocol.NodeReport;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.lock.LockService;
import io.froe.simulation.SimulatedLockService;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A coordinator that cannot take over during an outage passes the election to another. */
final class VerdictHandoverTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = new SimulatedNetwork(simulation);
  private final SimulatedLockService lockService =
      new SimulatedLockService(simulation, Duration.ofSeconds(10));
  private final Node predecessor;
  private final Node successor;

  private final class Node implements VerdictSource {
    private final LockService locks;
    private final VerdictTracker tracker;
    private final ClusterVerdict.Builder verdict = ClusterVerdict.newBuilder();

    Node(String name, Level level, Cause cause) throws IOException {
      verdict.setSource(name).setLevel(level).addProblems(Problems.createProblem(cause, name));
      SimulatedProcess process = simulation.createProcess(name);
      Settings settings = Settings.DEFAULTS.withValue(RuntimeSettings.NODE_HOST, process.getHost());
      Transport transport = network.connect(process);
      tracker = new VerdictTracker(settings, transport);
      transport.listen(RuntimeSettings.getEndpoint(settings), List.of(tracker.bindService()));
      locks = lockService.connect(process);
      locks.joinElection(RuntimeSettings.getEndpoint(settings), isElected -> {});
      tracker.startPolls(process, locks, this);
      simulation.runFor(Duration.ofSeconds(3));
    }

    @Override
    public NodeReport createReport() {
      return NodeReport.getDefaultInstance();
    }

    @Override
    public CompletableFuture<ClusterVerdict> deriveVerdict(Optional<String> coordinatorFailure) {
      return CompletableFuture.completedFuture(verdict.build());
    }

    @Override
    public Optional<String> findUnreadyReason(ClusterVerdict lastVerdict) {
      return Optional.empty();
    }
  }

  VerdictHandoverTest() throws IOException {
    predecessor = new Node("predecessor", Level.DOWN, Cause.NO_SERVER);
    successor = new Node("successor", Level.CRITICAL, Cause.NO_COORDINATOR);
    predecessor.locks.yieldLeadership();
    simulation.runFor(Duration.ofSeconds(2));
  }

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void staysDownUntilTheServersHadTimeToReport() throws IOException {
    assertThat(fetchVerdict().getSource()).isEqualTo("successor");
    assertThat(fetchVerdict().getLevel()).isEqualTo(Level.DOWN);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(fetchVerdict().getLevel()).isEqualTo(Level.CRITICAL);
  }

  @Test
  void usesOnlyTheEvidenceOfAnActiveCoordinator() throws IOException {
    successor.verdict.getCoordinatorBuilder().setIsActive(true);

    assertThat(fetchVerdict().getLevel()).isEqualTo(Level.CRITICAL);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/takeover-hides-replica-deficit.md",
      withExceptions = AssertionError.class)
  void dropsVerdictOfAnotherCoordinatorAtItsElection() {
    Optional<String> previousEndpoint = predecessor.tracker.getElectedEndpoint();
    successor.locks.yieldLeadership();
    simulation.runUntil(
        () -> !predecessor.tracker.getElectedEndpoint().equals(previousEndpoint),
        Duration.ofMinutes(1));

    assertThat(predecessor.tracker.getLastVerdict().getSource()).isNotEqualTo("successor");
  }

  private ClusterVerdict fetchVerdict() throws IOException {
    return simulation.await(successor.tracker.refreshVerdict());
  }
}
