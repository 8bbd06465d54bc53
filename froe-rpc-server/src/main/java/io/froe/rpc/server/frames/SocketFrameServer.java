package io.froe.rpc.server.frames;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.rpc.server.security.SocketAcceptor;
import io.froe.transport.frames.AcceptedConnection;
import io.froe.transport.security.AccessRole;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;

/**
 * Serves each connection on a blocking socket. With TLS, a caller needs a node certificate.
 * Thread-safe.
 */
public final class SocketFrameServer implements Closeable {
  /** Each has buffers for up to three frames, so all of them fit in a third of the heap. */
  private static final int HEAP_BYTES_PER_CONNECTION = 9 * AcceptedConnection.MAX_FRAME_LENGTH;

  private final NodeCredentials credentials;
  private final SocketAcceptor acceptor;
  private final Semaphore connectionPermits =
      new Semaphore((int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION));

  public SocketFrameServer(NodeCredentials credentials) {
    this.credentials = credentials;
    acceptor =
        new SocketAcceptor(
            credentials,
            new ThreadFactoryBuilder().setNameFormat("froe-frames-%d").setDaemon(true).build());
  }

  public void listen(InetSocketAddress address, AcceptedConnection.Handler handler)
      throws IOException {
    acceptor.listen(
        address,
        (socket, plainSocket, anonymousEntry) -> {
          if (credentials.findRole(socket).includes(AccessRole.NODE)
              && connectionPermits.tryAcquire()) {
            try {
              anonymousEntry.removeConnection();
              handler.serveConnection(
                  new StreamConnection(
                      socket.getInputStream(),
                      socket.getOutputStream(),
                      () -> SocketAcceptor.closeQuietly(plainSocket)));
            } finally {
              connectionPermits.release();
            }
          }
        });
  }

  /** Stops listening. Open connections stay. */
  @Override
  public void close() {
    acceptor.close();
  }
}
