package io.froe.rpc.server.bulk;

import static io.froe.rpc.server.security.SocketAcceptor.closeQuietly;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.rpc.server.security.AnonymousConnections;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.rpc.server.security.SocketAcceptor;
import io.froe.transport.BulkStreams;
import io.froe.transport.FrameConsumer;
import io.froe.transport.security.AccessRole;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Large transfers between nodes over blocking sockets, away from the threads and the compiled code
 * that serve gRPC calls. With TLS, a caller needs a node certificate.
 *
 * <p>A connection carries one request and its response. Integers are big-endian.
 *
 * <pre>
 * request:  i32 magic and version, i32 length, bytes
 * response: frames (i32 length, bytes), then i32 0, or i32 -1 and a UTF error message
 * </pre>
 *
 * <p>Thread-safe.
 */
public final class SocketBulkStreams implements BulkStreams, Closeable {

  private static final int MAGIC = 0x46524231;
  private static final int END_OF_RESPONSE = 0;
  private static final int FAILED_RESPONSE = -1;
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int MAX_FRAME_BYTES = 264 << 20;
  private static final int MAX_ERROR_LENGTH = 1000;
  private static final int MAX_CONNECTIONS = 512;
  private static final int WRITE_BUFFER_BYTES = 128 << 10;
  private static final int REQUEST_TIMEOUT_MILLIS = 10_000;

  private final NodeCredentials credentials;
  private final Duration writeTimeout;
  private final SocketAcceptor acceptor;
  private final Semaphore responsePermits = new Semaphore(MAX_CONNECTIONS);

  /** A response fails when its caller reads nothing for {@code writeTimeout}. */
  public SocketBulkStreams(NodeCredentials credentials, Duration writeTimeout) {
    this.credentials = credentials;
    this.writeTimeout = writeTimeout;
    acceptor =
        new SocketAcceptor(
            credentials,
            new ThreadFactoryBuilder()
                .setNameFormat("froe-bulk-%d")
                .setDaemon(true)
                .setPriority(Thread.MIN_PRIORITY)
                .build());
  }

  @Override
  public void listen(String endpoint, Handler handler) throws IOException {
    HostAndPort parts = HostAndPort.fromString(endpoint);
    InetSocketAddress address = new InetSocketAddress(parts.getHost(), parts.getPort());
    acceptor.listen(
        address,
        (socket, plainSocket, entry) -> serveConnection(socket, plainSocket, entry, handler));
  }

  @Override
  public void readResponse(
      String endpoint,
      byte[] request,
      Duration timeout,
      CompletableFuture<?> cancellation,
      FrameConsumer consumer)
      throws IOException {
    HostAndPort address = HostAndPort.fromString(endpoint);
    int timeoutMillis = (int) Math.max(1, timeout.toMillis());
    try (Socket plainSocket = new Socket()) {
      cancellation.thenRun(() -> closeQuietly(plainSocket));
      plainSocket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()), timeoutMillis);
      plainSocket.setSoTimeout(timeoutMillis);
      plainSocket.setTcpNoDelay(true);
      Socket socket = credentials.isEnabled() ? startTls(plainSocket, address) : plainSocket;
      DataOutputStream output =
          new DataOutputStream(
              new BufferedOutputStream(
                  new TimedOutputStream(
                      socket.getOutputStream(), timeout, () -> closeQuietly(plainSocket))));
      output.writeInt(MAGIC);
      output.writeInt(request.length);
      output.write(request);
      output.flush();
      readFrames(new DataInputStream(new BufferedInputStream(socket.getInputStream())), consumer);
    }
  }

  @Override
  public void close() {
    acceptor.close();
  }

  private static void readFrames(DataInputStream input, FrameConsumer consumer) throws IOException {
    byte[] buffer = {};
    for (int length = input.readInt(); length != END_OF_RESPONSE; length = input.readInt()) {
      if (length == FAILED_RESPONSE) {
        throw new IOException(input.readUTF());
      }
      checkLength(length, MAX_FRAME_BYTES);
      if (buffer.length < length) {
        buffer = new byte[length + length / 16];
      }
      input.readFully(buffer, 0, length);
      consumer.acceptFrame(buffer, 0, length);
    }
  }

  private void serveConnection(
      Socket socket, Socket plainSocket, AnonymousConnections.Entry entry, Handler handler)
      throws IOException {
    socket.setSoTimeout(REQUEST_TIMEOUT_MILLIS);
    DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    int requestLength = readRequestLength(input);
    DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(
                new TimedOutputStream(
                    socket.getOutputStream(), writeTimeout, () -> closeQuietly(plainSocket)),
                WRITE_BUFFER_BYTES));
    try {
      byte[] request = readRequest(input, requestLength, credentials.findRole(socket));
      writeFrames(handler, request, entry, output);
    } catch (IOException e) {
      output.writeInt(FAILED_RESPONSE);
      output.writeUTF(Ascii.truncate(e.toString(), MAX_ERROR_LENGTH, "..."));
    }
    output.close();
  }

  private void writeFrames(
      Handler handler, byte[] request, AnonymousConnections.Entry entry, DataOutputStream output)
      throws IOException {
    if (!responsePermits.tryAcquire()) {
      throw new IOException("the bulk streams exceed maxConnections=" + MAX_CONNECTIONS);
    }
    entry.removeConnection();
    try {
      handler.writeResponse(
          request,
          (buffer, offset, length) -> {
            if (length != END_OF_RESPONSE) {
              output.writeInt(length);
              output.write(buffer, offset, length);
            }
          });
      output.writeInt(END_OF_RESPONSE);
      output.flush();
    } finally {
      responsePermits.release();
    }
  }

  private static int readRequestLength(DataInputStream input) throws IOException {
    if (input.readInt() != MAGIC) {
      throw new IOException("the peer does not speak this version of the bulk protocol");
    }
    int length = input.readInt();
    checkLength(length, MAX_REQUEST_BYTES);
    return length;
  }

  private static byte[] readRequest(DataInputStream input, int length, AccessRole role)
      throws IOException {
    if (!role.includes(AccessRole.NODE)) {
      input.skipNBytes(length);
      throw new IOException(
          "a bulk stream needs role=node, and the certificate gives role=" + role);
    }
    byte[] request = new byte[length];
    input.readFully(request);
    return request;
  }

  private Socket startTls(Socket plainSocket, HostAndPort address) throws IOException {
    SSLSocket socket =
        (SSLSocket)
            credentials
                .getSslContext()
                .getSocketFactory()
                .createSocket(
                    plainSocket, address.getHost(), address.getPort(), /* autoClose= */ true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  private static void checkLength(int length, int maxLength) throws IOException {
    if (length < 0 || length > maxLength) {
      throw new IOException("bulk message has length=" + length + ", expected 0 to " + maxLength);
    }
  }
}
