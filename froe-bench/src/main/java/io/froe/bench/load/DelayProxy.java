package io.froe.bench.load;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Forwards loopback connections to one server, and adds to their round trip. It does not model
 * TCP's congestion window. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed connection fails its client's calls.
public final class DelayProxy implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** For each direction of a connection. */
  private static final int MAX_QUEUED_PACKETS = 1024;

  /** No bytes mark the end of the input. */
  @SuppressWarnings("ArrayRecordComponent") // Packets are never compared.
  private record Packet(byte[] bytes, long dueNanos) {}

  private final HostAndPort target;
  private final Duration roundTrip;
  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new ThreadFactoryBuilder().setDaemon(true).build());
  private final LongAdder byteCount = new LongAdder();
  private volatile Duration responseDelay = Duration.ZERO;
  private volatile CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);

  /** Listens at any free port. */
  public DelayProxy(String targetEndpoint, Duration roundTrip) throws IOException {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), targetEndpoint, roundTrip);
  }

  public DelayProxy(InetSocketAddress address, String targetEndpoint, Duration roundTrip)
      throws IOException {
    target = HostAndPort.fromString(targetEndpoint);
    this.roundTrip = roundTrip;
    listener.bind(address);
    threads.submit(this::acceptConnections);
  }

  public String getEndpoint() {
    return HostAndPort.fromParts(
            listener.getInetAddress().getHostAddress(), listener.getLocalPort())
        .toString();
  }

  /** Returns the bytes forwarded in both directions. */
  public long getByteCount() {
    return byteCount.sum();
  }

  /** Adds {@code delay} to the bytes that the server sends from now on. */
  public void setResponseDelay(Duration delay) {
    responseDelay = delay;
  }

  /** Holds all bytes, as a silent link does, or releases them. */
  public void setOpen(boolean isOpen) {
    if (isOpen) {
      opening.complete(null);
    } else if (opening.isDone()) {
      opening = new CompletableFuture<>();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      threads.submit(() -> forwardConnection(client));
    }
  }

  private @Nullable Void forwardConnection(Socket client) throws Exception {
    Socket server = new Socket();
    sockets.addAll(Set.of(client, server));
    try (client;
        server) {
      Uninterruptibles.sleepUninterruptibly(roundTrip); // The handshake of TCP.
      opening.get();
      server.connect(new InetSocketAddress(target.getHost(), target.getPort()));
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      threads.invokeAny(
          List.<Callable<Long>>of(
              () -> copyBytes(client, server, () -> Duration.ZERO),
              () -> copyBytes(server, client, () -> responseDelay)));
    } finally {
      sockets.removeAll(Set.of(client, server));
    }
    return null;
  }

  /** Returns the number of packets when either socket has ended. */
  private long copyBytes(Socket source, Socket destination, Supplier<Duration> extraDelay)
      throws InterruptedException, ExecutionException {
    BlockingQueue<Packet> packets = new ArrayBlockingQueue<>(MAX_QUEUED_PACKETS);
    var reader = threads.submit(() -> readPackets(source, packets, extraDelay));
    long packetCount = 0;
    try {
      for (Packet packet = packets.take(); ; packet = packets.take()) {
        while (packet.dueNanos() - System.nanoTime() > 0) {
          LockSupport.parkNanos(packet.dueNanos() - System.nanoTime());
        }
        opening.get();
        if (packet.bytes().length == 0) {
          return packetCount;
        }
        destination.getOutputStream().write(packet.bytes());
        byteCount.add(packet.bytes().length);
        packetCount++;
      }
    } catch (IOException e) {
      return packetCount;
    } finally {
      reader.cancel(true);
    }
  }

  private @Nullable Void readPackets(
      Socket source, BlockingQueue<Packet> packets, Supplier<Duration> extraDelay)
      throws InterruptedException {
    byte[] buffer = new byte[BUFFER_BYTES];
    int length;
    do {
      try {
        length = Math.max(0, source.getInputStream().read(buffer));
      } catch (IOException e) {
        length = 0;
      }
      long delayNanos = roundTrip.toNanos() / 2 + extraDelay.get().toNanos();
      packets.put(new Packet(Arrays.copyOf(buffer, length), System.nanoTime() + delayNanos));
    } while (length > 0);
    return null;
  }
}
