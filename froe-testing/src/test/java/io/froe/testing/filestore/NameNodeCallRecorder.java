package io.froe.testing.filestore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.froe.runtime.process.DaemonThreads;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/** A TCP proxy that records the method of each call to a NameNode. Thread-safe. */
final class NameNodeCallRecorder implements Closeable {
  private static final int CONNECTION_HEADER_LENGTH = 7;

  private final Closer sockets = Closer.create();
  private final ServerSocket listener;
  private final List<String> methodNames = new ArrayList<>();

  /** {@code requestEditor} gets each request's bytes as characters, and keeps its length. */
  NameNodeCallRecorder(HostAndPort nameNode, UnaryOperator<String> requestEditor)
      throws IOException {
    listener = sockets.register(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
    startTask(
        () -> {
          while (true) {
            Socket client = registerSocket(listener.accept());
            Socket server = registerSocket(new Socket(nameNode.getHost(), nameNode.getPort()));
            startTask(() -> forwardRequests(client, server, requestEditor));
            startTask(() -> server.getInputStream().transferTo(client.getOutputStream()));
          }
        });
  }

  String getEndpoint() {
    return HostAndPort.fromParts(
            listener.getInetAddress().getHostAddress(), listener.getLocalPort())
        .toString();
  }

  /** Returns the methods that were called since the last use. */
  synchronized List<String> takeMethodNames() {
    List<String> names = List.copyOf(methodNames);
    methodNames.clear();
    return names;
  }

  @Override
  public synchronized void close() throws IOException {
    sockets.close();
  }

  private synchronized Socket registerSocket(Socket socket) {
    return sockets.register(socket);
  }

  private void forwardRequests(Socket client, Socket server, UnaryOperator<String> requestEditor)
      throws IOException {
    DataInputStream input = new DataInputStream(client.getInputStream());
    DataOutputStream output = new DataOutputStream(server.getOutputStream());
    output.write(input.readNBytes(CONNECTION_HEADER_LENGTH));
    while (true) {
      byte[] request = input.readNBytes(input.readInt());
      recordMethod(new ByteArrayInputStream(request));
      output.writeInt(request.length);
      output.write(requestEditor.apply(new String(request, ISO_8859_1)).getBytes(ISO_8859_1));
    }
  }

  /** Pings and the connection's context have negative call IDs. */
  private synchronized void recordMethod(InputStream request) throws IOException {
    if (RpcRequestHeaderProto.parseDelimitedFrom(request).getCallId() >= 0) {
      methodNames.add(RequestHeaderProto.parseDelimitedFrom(request).getMethodName());
    }
  }

  private static void startTask(InvocationRaisingIOE task) {
    DaemonThreads.startThread(
        "namenode-proxy",
        () -> {
          try {
            task.apply();
          } catch (IOException e) {
            // The socket is closed.
          }
        });
  }
}
