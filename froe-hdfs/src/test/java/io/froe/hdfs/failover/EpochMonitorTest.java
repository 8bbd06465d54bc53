package io.froe.hdfs.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.junit.jupiter.api.Test;

class EpochMonitorTest {
  /** A manager connects only for its first request, and this test sends none. */
  @Test
  void readsTheEpochDuringAndAfterATransitionToActive() throws Exception {
    try (QuorumJournalManager manager =
        new ReportingJournalManager(
            new Configuration(),
            URI.create("qjournal://127.0.0.1:1/froe"),
            new NamespaceInfo(),
            "froe")) {
      assertThat(EpochMonitor.readEpoch(manager)).isNegative();

      MethodUtils.invokeMethod(
          FieldUtils.readField(manager, "loggers", true), true, "setEpoch", 7L);

      assertThat(EpochMonitor.readEpoch(manager)).isEqualTo(7);
    }
  }
}
