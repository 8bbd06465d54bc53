package org.apache.hadoop.hdfs.qjournal.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager.ReportingChannel;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocol;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.GetJournalStateResponseProto;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class StaleConnectionTest {
  private final AtomicBoolean isConnectionStale = new AtomicBoolean(true);

  @AutoClose
  private final ReportingChannel channel =
      new ReportingChannel(
          new Configuration(),
          new NamespaceInfo(),
          "journal",
          "service",
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 2),
          Ticker.systemTicker()) {
        @Override
        protected QJournalProtocol getProxy() {
          return Reflection.newProxy(
              QJournalProtocol.class,
              (proxy, method, arguments) -> {
                if (isConnectionStale.getAndSet(false)) {
                  throw new EOFException();
                }
                return GetJournalStateResponseProto.newBuilder()
                    .setLastPromisedEpoch(1)
                    .setHttpPort(1)
                    .build();
              });
        }
      };

  @Test
  void repeatsTheFirstCallOfAFailoverOnANewConnection() {
    assertThat(channel.getJournalState()).succeedsWithin(Duration.ofMinutes(1));
  }
}
