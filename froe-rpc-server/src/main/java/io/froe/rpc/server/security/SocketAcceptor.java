package io.froe.rpc.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import javax.net.ssl.SSLSocket;

/** Accepts blocking connections, with TLS if that is on, and gives each a thread. Thread-safe. */
public final class SocketAcceptor implements Closeable {
  private static final int MAX_ANONYMOUS_CONNECTIONS = 512;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(1);

  /** Serves one connection, which is closed afterwards. */
  public interface Handler {
    /**
     * Must bound the connections that it removes from {@code anonymousEntry}.
     *
     * @param plainSocket underlies {@code socket}, and can be closed without blocking
     */
    void serveSocket(Socket socket, Socket plainSocket, AnonymousConnections.Entry anonymousEntry)
        throws IOException;
  }

  private final NodeCredentials credentials;
  private final Queue<ServerSocket> listeners = new ConcurrentLinkedQueue<>();
  private final AnonymousConnections anonymousConnections =
      new AnonymousConnections(MAX_ANONYMOUS_CONNECTIONS);

  /** The limits on connections bound the threads, since that of a closed one ends at once. */
  private final ExecutorService threads;

  public SocketAcceptor(NodeCredentials credentials, ThreadFactory threadFactory) {
    this.credentials = credentials;
    threads = Executors.newCachedThreadPool(threadFactory);
  }

  public static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException ignored) {
      // Nothing was written that could be lost.
    }
  }

  public void listen(InetSocketAddress address, Handler handler) throws IOException {
    credentials.checkListenAddress(address);
    ServerSocket listener = new ServerSocket();
    listeners.add(listener);
    try {
      listener.bind(address, MAX_ANONYMOUS_CONNECTIONS);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen at "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + e.getMessage(),
          e);
    }
    threads.execute(() -> acceptConnections(listener, handler));
  }

  @Override
  public void close() {
    listeners.forEach(SocketAcceptor::closeQuietly);
    threads.shutdown();
  }

  private void acceptConnections(ServerSocket listener, Handler handler) {
    while (!listener.isClosed()) {
      Socket socket;
      try {
        socket = listener.accept();
      } catch (IOException e) {
        Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        continue;
      }
      AnonymousConnections.Entry entry =
          anonymousConnections.addConnection(
              socket.getInetAddress().getHostAddress(), () -> closeQuietly(socket));
      try {
        threads.execute(() -> serveConnection(socket, entry, handler));
      } catch (RejectedExecutionException e) {
        entry.removeConnection();
        closeQuietly(socket);
      }
    }
  }

  private void serveConnection(
      Socket plainSocket, AnonymousConnections.Entry entry, Handler handler) {
    try (plainSocket;
        Socket socket = credentials.isEnabled() ? acceptTls(plainSocket) : plainSocket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      handler.serveSocket(socket, plainSocket, entry);
    } catch (IOException ignored) {
      // The caller sees an incomplete response, and reports it.
    } finally {
      entry.removeConnection();
    }
  }

  private Socket acceptTls(Socket plainSocket) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            credentials
                .getSslContext()
                .getSocketFactory()
                .createSocket(plainSocket, /* consumed= */ null, /* autoClose= */ true);
    socket.setNeedClientAuth(true);
    return socket;
  }
}
