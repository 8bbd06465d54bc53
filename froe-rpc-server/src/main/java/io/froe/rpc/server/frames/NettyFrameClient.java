package io.froe.rpc.server.frames;

import com.google.common.net.HostAndPort;
import io.froe.rpc.client.EventLoops;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.transport.frames.FrameClient;
import java.io.Closeable;
import java.util.concurrent.TimeUnit;

/** Connects to {@link SocketFrameServer}s on network threads of its own. Thread-safe. */
public final class NettyFrameClient implements FrameClient, Closeable {
  private final NodeCredentials credentials;
  private final EventLoops loops;

  public NettyFrameClient(NodeCredentials credentials, String name, int threadCount) {
    this.credentials = credentials;
    loops = EventLoops.createBlockingLoops(name, threadCount);
  }

  @Override
  public Connection openConnection(String endpoint, Listener listener) {
    NettyConnection connection = new NettyConnection(credentials, loops.next(), listener);
    connection.startConnecting(HostAndPort.fromString(endpoint));
    return connection;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
