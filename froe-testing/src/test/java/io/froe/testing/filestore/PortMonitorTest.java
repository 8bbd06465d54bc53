package io.froe.testing.filestore;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.network.PortMonitor;
import io.froe.runtime.network.PortState;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

final class PortMonitorTest {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(400);

  private final BlockingQueue<PortState> states = new LinkedBlockingQueue<>();

  @Test
  void reportsPortThatAcceptedAndFellSilent() throws Exception {
    // Nothing accepts, so the first probes fill the backlog of 1.
    try (ServerSocket target = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket witness = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress());
        PortMonitor monitor =
            startMonitor(
                "127.0.0.1:" + target.getLocalPort(), "127.0.0.1:" + witness.getLocalPort())) {
      assertThat(states.poll(30, SECONDS)).isEqualTo(PortState.OPEN);
      assertThat(states.poll(30, SECONDS)).isEqualTo(PortState.SILENT);
      assertThat(monitor.hasFailed()).isTrue();
    }
  }

  @Test
  void reportsNoFailureOfPortThatNeverAccepted() throws Exception {
    try (SilentListener target = new SilentListener();
        PortMonitor monitor = startMonitor(target.getEndpoint())) {
      assertThat(states.poll(30, SECONDS)).isEqualTo(PortState.SILENT);
      assertThat(monitor.hasFailed()).isFalse();
    }
  }

  @Test
  void reportsNoSilenceWhileTheWitnessIsSilentToo() throws Exception {
    try (SilentListener target = new SilentListener();
        SilentListener witness = new SilentListener();
        PortMonitor monitor = startMonitor(target.getEndpoint(), witness.getEndpoint())) {
      assertThat(states.poll(1, SECONDS)).isNull();
      assertThat(monitor.isSilent()).isFalse();
    }
  }

  private PortMonitor startMonitor(String endpoint, String... witnessEndpoints) {
    return PortMonitor.startMonitor(
        endpoint, List.of(witnessEndpoints), SILENCE_TIMEOUT, states::add);
  }
}
