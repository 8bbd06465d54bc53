package io.froe.testing.filestore;

import com.google.common.io.Closer;
import io.froe.runtime.process.DaemonThreads;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.ipc.protobuf.ProtobufRpcEngine2Protos.RequestHeaderProto;
import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcRequestHeaderProto;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/** Forwards Hadoop's RPCs to a daemon on this host, and records them. Thread-safe. */
final class RecordingRpcProxy implements AutoCloseable {
  private static final int CONNECTION_HEADER_LENGTH = 7;

  record Call(String method, String callerContext) {}

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final AtomicReference<String> interruptedMethod = new AtomicReference<>("");

  RecordingRpcProxy(String host, int port) throws IOException {
    startTask(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket daemon = new Socket(host, port);
            startTask(() -> daemon.getInputStream().transferTo(client.getOutputStream()));
            startTask(() -> forwardRequests(client, daemon));
          }
        });
  }

  String getEndpoint() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns the calls since the previous invocation. */
  List<Call> takeCalls() {
    List<Call> result = new ArrayList<>();
    calls.drainTo(result);
    return result;
  }

  /** Closes the connection instead of forwarding the next call of {@code method}. */
  void interruptNextCall(String method) {
    interruptedMethod.set(method);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void forwardRequests(Socket client, Socket daemon) throws IOException {
    try (Closer closer = Closer.create()) {
      DataInputStream input = new DataInputStream(closer.register(client).getInputStream());
      DataOutputStream output = new DataOutputStream(closer.register(daemon).getOutputStream());
      daemon.setTcpNoDelay(true);
      output.write(input.readNBytes(CONNECTION_HEADER_LENGTH));
      while (true) {
        byte[] frame = input.readNBytes(input.readInt());
        InputStream fields = new ByteArrayInputStream(frame);
        RpcRequestHeaderProto header = RpcRequestHeaderProto.parseDelimitedFrom(fields);
        // The connection's context and pings have negative IDs.
        if (header.getCallId() >= 0) {
          String method = RequestHeaderProto.parseDelimitedFrom(fields).getMethodName();
          calls.add(new Call(method, header.getCallerContext().getContext()));
          if (method.equals(interruptedMethod.get())) {
            interruptedMethod.set("");
            return;
          }
        }
        output.writeInt(frame.length);
        output.write(frame);
      }
    }
  }

  private static void startTask(InvocationRaisingIOE task) {
    DaemonThreads.startThread(
        "rpc-proxy",
        () -> {
          try {
            task.apply();
          } catch (IOException e) {
            // A socket was closed.
          }
        });
  }
}
