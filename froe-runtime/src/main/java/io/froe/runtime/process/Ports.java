package io.froe.runtime.process;

import com.google.common.io.ByteStreams;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Checks TCP ports. */
public final class Ports {
  private static final int MAX_PORT = 65535;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private Ports() {}

  /** Throws an exception that names {@code owner} and the first port that cannot be bound. */
  public static void checkPortsFree(String owner, String host, int firstPort, int portCount)
      throws IOException {
    for (int port = firstPort; port < firstPort + portCount; port++) {
      if (port < 1 || port > MAX_PORT) {
        throw new IOException(owner + " needs port " + port + ", expected 1 to " + MAX_PORT);
      }
      try {
        bindPort(host, port).close();
      } catch (IOException e) {
        throw new IOException(
            "%s cannot listen on port %d of %s: %s".formatted(owner, port, host, e.getMessage()),
            e);
      }
    }
  }

  public static ServerSocket bindPort(String host, int port) throws IOException {
    ServerSocket socket = new ServerSocket();
    try {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(host, port));
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /**
   * Returns whether the process ends the connection after {@code request}, within {@code timeout}
   * for each step. The kernel of a hung process still accepts connections.
   */
  public static boolean isAnswering(HostAndPort endpoint, String request, Duration timeout) {
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(endpoint.getHost(), endpoint.getPort()), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      ByteStreams.exhaust(socket.getInputStream());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public static boolean isListening(HostAndPort endpoint) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(endpoint.getHost(), endpoint.getPort()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
