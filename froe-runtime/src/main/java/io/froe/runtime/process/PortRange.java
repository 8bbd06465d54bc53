package io.froe.runtime.process;

import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A range of free loopback ports. It keeps the port before the range bound until it is closed, so
 * that no other launcher selects the range while the cluster's processes are down.
 */
public final class PortRange implements Closeable {
  private static final String HOST = "127.0.0.1";

  // Below 16384, where some kernels start the ports of outgoing connections.
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_SIZE = 128;
  private static final int BLOCK_COUNT = 48;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reservePorts(int portCount) throws IOException {
    if (portCount >= BLOCK_SIZE) {
      throw new IOException("a cluster with portCount=" + portCount + " needs a base port");
    }
    int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    IOException failure = new IOException("no " + portCount + " free ports from " + FIRST_PORT);
    for (int index = 0; index < BLOCK_COUNT; index++) {
      int port = FIRST_PORT + (firstBlock + index) % BLOCK_COUNT * BLOCK_SIZE;
      try {
        Ports.checkPortsFree("the cluster", HOST, port, portCount + 1);
        return new PortRange(Ports.bindPort(HOST, port));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  public int getFirstPort() {
    return reservation.getLocalPort() + 1;
  }

  @Override
  public void close() throws IOException {
    reservation.close();
  }
}
