package io.froe.testing.filestore;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** A loopback port whose accept backlog is full, so that connection attempts time out. */
final class SilentListener implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 200;

  private final Closer closer = Closer.create();
  private final ServerSocket listener;

  SilentListener() throws IOException {
    this(InetAddress.getLoopbackAddress(), 0);
  }

  SilentListener(InetAddress address, int port) throws IOException {
    listener = closer.register(new ServerSocket(port, 1, address));
    while (true) {
      try {
        Socket socket = closer.register(new Socket());
        socket.connect(listener.getLocalSocketAddress(), CONNECT_TIMEOUT_MILLIS);
      } catch (SocketTimeoutException e) {
        return;
      }
    }
  }

  String getEndpoint() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
