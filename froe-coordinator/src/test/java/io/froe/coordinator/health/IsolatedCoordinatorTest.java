package io.froe.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.HealthReport;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.Latency;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted evidence for a coordinator that hears only the servers in rack {@code a}. */
final class IsolatedCoordinatorTest {
  private static final long STEP_MILLIS = 200;

  private final HealthView view = new HealthView(Settings.DEFAULTS, incarnation -> false, 0);
  private String racks = "";
  private long nowNanos;
  private long silenceMillis;

  @ParameterizedTest
  @ValueSource(strings = {"abca", "ab", "aaabc"})
  void fencesNoServerWithoutASyncOfTheCatalog(String racks) {
    addServers(racks);

    assertThat(runSilence(4000)).isEmpty();
    assertThat(view.needsCatalogSync()).isTrue();
  }

  @Test
  void fencesNoServerOnReportsThatPrecedeTheReturnOfTheLink() {
    addServers("abca");
    runSilence(400);
    long startNanos = nowNanos;
    runSilence(1600);

    view.recordCatalogSync(startNanos, nowNanos);

    assertThat(runSilence(200)).isEmpty();
  }

  @Test
  void fencesAtTheUsualTimeAfterASyncWithinTheSilence() {
    addServers("abca");
    runSilence(400);

    view.recordCatalogSync(nowNanos, nowNanos);

    assertThat(runSilence(600)).containsExactly("server-1", "server-2");
  }

  /** Each character of {@code racks} is the rack of one server. */
  private void addServers(String racks) {
    this.racks = racks;
    for (int index = 0; index < racks.length(); index++) {
      view.addServer(
          ServerAddress.newBuilder()
              .setIncarnation(index + 1L)
              .setName("server-" + index)
              .setEndpoint("host-" + index + ":1")
              .setRack(racks.substring(index, index + 1))
              .build(),
          /* isNew= */ false);
    }
    for (int step = 0; step < 5; step++) {
      runStep();
    }
  }

  /** Returns the names of the servers that were fenced. */
  private List<String> runSilence(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      silenceMillis += STEP_MILLIS;
      runStep();
    }
    return view.takeVerdicts().stream()
        .filter(verdict -> verdict.action() == Verdict.Action.FENCE)
        .map(verdict -> verdict.node().name())
        .toList();
  }

  private void runStep() {
    nowNanos += MILLISECONDS.toNanos(STEP_MILLIS);
    for (int index = 0; index < racks.length(); index++) {
      if (getSilenceMillis(index) > 0) {
        continue;
      }
      HealthReport.Builder report =
          HealthReport.newBuilder().setIncarnation(index + 1L).setSessionTimeoutMillis(4000);
      for (int peer = 0; peer < racks.length(); peer++) {
        if (peer != index) {
          report
              .addPeersBuilder()
              .setIncarnation(peer + 1L)
              .setHostSilenceMillis(getSilenceMillis(peer))
              .setProcessSilenceMillis(getSilenceMillis(peer))
              .setPings(Latency.getDefaultInstance());
        }
      }
      view.recordHeartbeat(index + 1L, Heartbeat.getDefaultInstance(), 0, nowNanos);
      view.recordReport(report.build(), nowNanos);
    }
    view.advanceTime(LockView.UNREACHABLE, /* isElected= */ true, nowNanos);
  }

  private long getSilenceMillis(int serverIndex) {
    return racks.charAt(serverIndex) == 'a' ? 0 : silenceMillis;
  }
}
