package io.froe.daemon.lock;

import com.google.common.net.HostAndPort;
import io.froe.runtime.network.PortProbes;
import io.froe.runtime.network.PortState;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;

/** Skips silent ZooKeeper servers, each of which would cost a third of the session timeout. */
final class ResponsiveHostProvider implements HostProvider {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(100);

  private final HostProvider hosts;
  private volatile boolean hasConnected;

  ResponsiveHostProvider(String connectString) {
    hosts = new StaticHostProvider(new ConnectStringParser(connectString).getServerAddresses());
  }

  @Override
  public InetSocketAddress next(long spinDelayMillis) {
    // After its first connection, the client itself sleeps for up to 1 s before each attempt.
    long delayMillis = hasConnected ? 0 : spinDelayMillis;
    InetSocketAddress address = hosts.next(delayMillis);
    // A quorum survives the loss of this many servers at most.
    for (int count = 0; count < size() / 2 && isSilent(address); count++) {
      address = hosts.next(delayMillis);
    }
    return address;
  }

  @Override
  public int size() {
    return hosts.size();
  }

  @Override
  public void onConnected() {
    hasConnected = true;
    hosts.onConnected();
  }

  @Override
  public boolean updateServerList(
      Collection<InetSocketAddress> addresses, InetSocketAddress currentHost) {
    return hosts.updateServerList(addresses, currentHost);
  }

  private static boolean isSilent(InetSocketAddress address) {
    String endpoint = HostAndPort.fromParts(address.getHostString(), address.getPort()).toString();
    return PortProbes.probePort(endpoint, PROBE_TIMEOUT).join() == PortState.SILENT;
  }
}
