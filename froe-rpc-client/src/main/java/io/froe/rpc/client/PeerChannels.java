package io.froe.rpc.client;

import com.google.common.base.Ticker;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** The outgoing channels of a transport. A caller asks again for each call. Thread-safe. */
final class PeerChannels<K> implements AutoCloseable {
  private static final long RECONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long REMOVAL_INTERVAL_NANOS = Duration.ofHours(1).toNanos();

  private final Function<K, ManagedChannel> channelFactory;
  private final Ticker ticker;
  private final Map<K, Peer> peersByKey = new ConcurrentHashMap<>();
  private final AtomicLong lastRemovalNanos;
  private volatile boolean isClosed;

  private static final class Peer {
    final ManagedChannel channel;
    final AtomicLong lastReconnectNanos;
    volatile boolean isUsed = true;

    Peer(ManagedChannel channel, long nowNanos) {
      this.channel = channel;
      lastReconnectNanos = new AtomicLong(nowNanos);
    }
  }

  PeerChannels(Function<K, ManagedChannel> channelFactory, Ticker ticker) {
    this.channelFactory = channelFactory;
    this.ticker = ticker;
    lastRemovalNanos = new AtomicLong(ticker.read());
  }

  ManagedChannel getChannel(K key) {
    Peer peer = peersByKey.get(key);
    if (peer == null || !peer.isUsed) {
      peer = markUsed(key);
    }
    if (isClosed) {
      peer.channel.shutdownNow();
    }
    // The backoff of gRPC grows to two minutes, during which a restarted peer would be unreachable.
    if (peer.channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE
        && tryStartInterval(peer.lastReconnectNanos, RECONNECT_INTERVAL_NANOS)) {
      peer.channel.resetConnectBackoff();
    }
    return peer.channel;
  }

  @Override
  public void close() {
    isClosed = true;
    peersByKey.values().forEach(peer -> peer.channel.shutdownNow());
  }

  private Peer markUsed(K key) {
    Peer peer =
        peersByKey.compute(
            key,
            (unused, existing) -> {
              if (existing == null) {
                return new Peer(channelFactory.apply(key), ticker.read());
              }
              existing.isUsed = true;
              return existing;
            });
    if (tryStartInterval(lastRemovalNanos, REMOVAL_INTERVAL_NANOS)) {
      peersByKey.forEach(this::removeIfUnused);
    }
    return peer;
  }

  /** A channel with a connection stays, because it may carry a long call. */
  private void removeIfUnused(K key, Peer peer) {
    if (peer.isUsed || peer.channel.getState(false) == ConnectivityState.READY) {
      peer.isUsed = false;
    } else if (peersByKey.computeIfPresent(
            key, (unused, current) -> current.isUsed ? current : null)
        == null) {
      peer.channel.shutdown();
    }
  }

  private boolean tryStartInterval(AtomicLong startNanos, long intervalNanos) {
    long nowNanos = ticker.read();
    long lastNanos = startNanos.get();
    return nowNanos - lastNanos > intervalNanos && startNanos.compareAndSet(lastNanos, nowNanos);
  }
}
