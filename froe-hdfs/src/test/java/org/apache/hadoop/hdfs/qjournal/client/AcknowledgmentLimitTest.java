package org.apache.hadoop.hdfs.qjournal.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager.ReportingChannel;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocol;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class AcknowledgmentLimitTest extends Ticker implements ReportingJournalManager.SendListener {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final Configuration configuration = new Configuration();
  private volatile Duration responseDelay = Duration.ZERO;

  @AutoClose
  private final ReportingChannel channel =
      new ReportingChannel(
          configuration,
          new NamespaceInfo(),
          "journal",
          "service",
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
          this) {
        @Override
        protected QJournalProtocol getProxy() {
          return Reflection.newProxy(
              QJournalProtocol.class,
              (proxy, method, arguments) -> nowNanos.addAndGet(responseDelay.toNanos()));
        }
      };

  @Test
  void countsOnlyAnAcknowledgmentWithinTheLimit() {
    ReportingJournalManager.installListener(configuration, this);
    channel.setEpoch(1);

    assertThat(acknowledgeAfter(AcknowledgmentLimit.MAX.minusMillis(1))).succeedsWithin(TIMEOUT);
    assertThat(acknowledgeAfter(AcknowledgmentLimit.MAX))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(IOException.class);
  }

  @Override
  public long read() {
    return nowNanos.get();
  }

  @Override
  public void recordEpoch(long epoch) {}

  @Override
  public void recordEdits(long firstSegmentTransactionId, long lastTransactionId) {}

  private Future<Void> acknowledgeAfter(Duration delay) {
    responseDelay = delay;
    return channel.sendEdits(1, 1, 1, new byte[1]);
  }
}
