package io.froe.bench.busyrows;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards loopback connections to one server, and adds to their round trip. For light loads. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection fails its client's calls.
final class DelayProxy implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final HostAndPort target;
  private final long delayNanos;
  private final Closer sockets = Closer.create();
  private final ServerSocket listener;
  private final ExecutorService readers = Executors.newCachedThreadPool();

  /** One thread, so that the bytes keep their order. */
  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();

  DelayProxy(String targetEndpoint, Duration roundTrip) throws IOException {
    target = HostAndPort.fromString(targetEndpoint);
    delayNanos = roundTrip.toNanos() / 2;
    listener = sockets.register(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    readers.submit(this::acceptConnections);
  }

  String getEndpoint() {
    return HostAndPort.fromParts(
            listener.getInetAddress().getHostAddress(), listener.getLocalPort())
        .toString();
  }

  @Override
  public synchronized void close() throws IOException {
    readers.shutdownNow();
    writer.shutdownNow();
    sockets.close();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = addSocket(listener.accept());
      Socket server = addSocket(new Socket(target.getHost(), target.getPort()));
      readers.submit(() -> copyBytes(client.getInputStream(), server.getOutputStream()));
      readers.submit(() -> copyBytes(server.getInputStream(), client.getOutputStream()));
    }
  }

  private synchronized Socket addSocket(Socket socket) throws IOException {
    sockets.register(socket).setTcpNoDelay(true);
    return socket;
  }

  private @Nullable Void copyBytes(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length > 0; length = input.read(buffer)) {
      byte[] packet = Arrays.copyOf(buffer, length);
      writer.schedule(
          () -> {
            output.write(packet);
            return null;
          },
          delayNanos,
          TimeUnit.NANOSECONDS);
    }
    return null;
  }
}
