package io.froe.runtime.network;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Probes real TCP ports. Thread-safe; each caller bounds its own outstanding probes. */
public final class PortProbes {
  /**
   * The JDK throws {@link ConnectException} for a refusal and for the kernel's own timeout, with a
   * message in the locale's language. The kernel's timeout is at least 3 s, so this one precedes
   * it.
   */
  private static final long MAX_TIMEOUT_MILLIS = 2000;

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-port-probe-%d").build());

  private PortProbes() {}

  /** Connects to {@code host:port} and disconnects. Never blocks, and the future never fails. */
  public static CompletableFuture<PortState> probePort(String endpoint, Duration timeout) {
    HostAndPort address = HostAndPort.fromString(endpoint);
    int timeoutMillis = (int) Longs.constrainToRange(timeout.toMillis(), 1, MAX_TIMEOUT_MILLIS);
    return CompletableFuture.supplyAsync(() -> connectOnce(address, timeoutMillis), EXECUTOR);
  }

  private static PortState connectOnce(HostAndPort address, int timeoutMillis) {
    try (Socket socket = new Socket()) {
      // A reset leaves no socket in TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), timeoutMillis);
      return PortState.OPEN;
    } catch (ConnectException e) {
      return PortState.REFUSED;
    } catch (IOException e) {
      return PortState.SILENT;
    }
  }
}
