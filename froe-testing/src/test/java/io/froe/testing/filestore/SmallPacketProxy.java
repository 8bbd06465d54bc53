package io.froe.testing.filestore;

import com.google.common.io.Closer;
import io.froe.runtime.process.DaemonThreads;
import io.froe.runtime.process.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.IntSupplier;

/** A TCP proxy whose connections stall at their first large response, as at a lost packet. */
final class SmallPacketProxy implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_RESPONSE_BYTES = 1400;

  private final Closer sockets = Closer.create();
  private volatile int maxResponseBytes = MAX_RESPONSE_BYTES;

  SmallPacketProxy(String host, String targetHost, int port) throws IOException {
    ServerSocket listener = sockets.register(Ports.bindPort(host, port));
    DaemonThreads.startThread(
        "proxy-accept",
        () -> {
          while (!listener.isClosed()) {
            try {
              Socket client = registerSocket(listener.accept());
              Socket server = registerSocket(new Socket(targetHost, port));
              startCopying(client, server, () -> BUFFER_BYTES);
              startCopying(server, client, () -> maxResponseBytes);
            } catch (IOException e) {
              // The proxy is closed, or its target has exited.
            }
          }
        });
  }

  void setFaultEnabled(boolean isEnabled) {
    maxResponseBytes = isEnabled ? MAX_RESPONSE_BYTES : BUFFER_BYTES;
  }

  @Override
  public synchronized void close() throws IOException {
    sockets.close();
  }

  private synchronized Socket registerSocket(Socket socket) {
    return sockets.register(socket);
  }

  private static void startCopying(Socket source, Socket target, IntSupplier maxBytes) {
    DaemonThreads.startThread(
        "proxy-copy",
        () -> {
          byte[] buffer = new byte[BUFFER_BYTES];
          try {
            int count;
            while ((count = source.getInputStream().read(buffer)) > 0
                && count <= maxBytes.getAsInt()) {
              target.getOutputStream().write(buffer, 0, count);
            }
          } catch (IOException e) {
            // The connection is closed.
          }
        });
  }
}
