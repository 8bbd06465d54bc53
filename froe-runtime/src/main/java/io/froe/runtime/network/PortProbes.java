package io.froe.runtime.network;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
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
    return CompletableFuture.supplyAsync(
        () -> connectOnce(endpoint, timeout, /* awaitsProcess= */ false), EXECUTOR);
  }

  /** Like {@link #probePort}, but a port is open only if the listening process reacts. */
  public static CompletableFuture<PortState> probeProcess(String endpoint, Duration timeout) {
    return CompletableFuture.supplyAsync(
        () -> connectOnce(endpoint, timeout, /* awaitsProcess= */ true), EXECUTOR);
  }

  /**
   * Completes with the time, up to {@code timeout}, until the listening process has reacted to an
   * empty connection. A server of any protocol sends a greeting or closes it. Never blocks.
   */
  static CompletableFuture<Duration> measureResponse(String endpoint, Duration timeout) {
    return CompletableFuture.supplyAsync(
        () -> {
          Stopwatch stopwatch = Stopwatch.createStarted();
          return connectOnce(endpoint, timeout, /* awaitsProcess= */ true) == PortState.SILENT
              ? timeout
              : Comparators.min(timeout, stopwatch.elapsed());
        },
        EXECUTOR);
  }

  private static PortState connectOnce(String endpoint, Duration timeout, boolean awaitsProcess) {
    HostAndPort address = HostAndPort.fromString(endpoint);
    int timeoutMillis = (int) Longs.constrainToRange(timeout.toMillis(), 1, MAX_TIMEOUT_MILLIS);
    try (Socket socket = new Socket()) {
      // A reset leaves no socket in TIME_WAIT.
      socket.setSoLinger(true, 0);
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), timeoutMillis);
      if (awaitsProcess) {
        socket.shutdownOutput();
        socket.setSoTimeout(timeoutMillis);
        socket.getInputStream().read();
      }
      return PortState.OPEN;
    } catch (ConnectException e) {
      return PortState.REFUSED;
    } catch (IOException e) {
      return PortState.SILENT;
    }
  }
}
