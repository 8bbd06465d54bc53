package io.froe.rpc.server;

import static com.google.common.base.Preconditions.checkState;

import io.froe.runtime.process.PortRange;
import java.io.IOException;

/** Endpoints that no other process takes, as it could an ephemeral port that was just released. */
public final class TestEndpoints {
  private static final int PORT_COUNT = 100;

  private static PortRange ports;
  private static int usedPortCount;

  private TestEndpoints() {}

  public static synchronized String reserveEndpoint() throws IOException {
    if (ports == null) {
      ports = PortRange.reservePorts(PORT_COUNT);
    }
    checkState(usedPortCount < PORT_COUNT, "all of portCount=%s are used", PORT_COUNT);
    return "127.0.0.1:" + (ports.getFirstPort() + usedPortCount++);
  }
}
