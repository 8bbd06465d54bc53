package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.ipc.CallerContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DataNodeReportCacheTest {
  private static final int FAILURE = -1;

  /** The number of nodes in each next response. A call blocks while this is empty. */
  private final BlockingQueue<Integer> responses = new LinkedBlockingQueue<>();

  private final List<Boolean> callMarks = new CopyOnWriteArrayList<>();
  private final AtomicLong nanos = new AtomicLong();
  private DataNodeReportCache cache;

  @BeforeEach
  void fetchFirstReport() throws IOException {
    DatanodeInfo node =
        new DatanodeInfo.DatanodeInfoBuilder()
            .setNodeID(new DatanodeID("127.0.0.1", "host", "uuid", 1, 0, 0, 2))
            .build();
    ClientProtocol nameNode =
        Reflection.newProxy(
            ClientProtocol.class,
            (proxy, method, arguments) -> {
              callMarks.add(BackgroundCalls.isMarked(CallerContext.getCurrent()));
              int nodeCount = responses.take();
              if (nodeCount == FAILURE) {
                throw new IOException("no NameNode is active");
              }
              return Collections.nCopies(nodeCount, node).toArray(DatanodeInfo[]::new);
            });
    cache =
        new DataNodeReportCache(
            new DFSClient(
                /* nameNodeUri= */ null,
                nameNode,
                HdfsDefaults.createClientConfiguration(Settings.DEFAULTS),
                /* stats= */ null),
            Duration.ofMillis(1),
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    responses.add(1);
    assertThat(countNodes()).isEqualTo(1);
  }

  @Test
  void usesTheExpiredReportUntilOneLateFetchEnds() throws IOException {
    nanos.addAndGet(DataNodeReportCache.LIFETIME.toNanos());

    for (int index = 0; index < 100; index++) {
      assertThat(countNodes()).isEqualTo(1);
    }
    responses.add(2);

    Polling.waitUntil("the late report is used", Duration.ofMinutes(1), () -> countNodes() == 2);
    assertThat(callMarks).containsExactly(false, true);
  }

  @Test
  void waitsForANewReportAfterAnInvalidationAndAfterAFailure() throws IOException {
    responses.addAll(List.of(FAILURE, 3));

    cache.invalidateReport();

    assertThatThrownBy(this::countNodes).hasMessage("no NameNode is active");
    assertThat(countNodes()).isEqualTo(3);
    assertThat(callMarks).containsExactly(false, false, false);
  }

  @Test
  void refreshesAReportWithARetiredNodeSooner() throws IOException {
    cache.getReport().nodes().get(0).setDecommissioned();
    responses.add(2);

    nanos.addAndGet(DataNodeReportCache.LIFETIME_WITH_RETIRED_NODE.toNanos());

    Polling.waitUntil("the report is refreshed", Duration.ofSeconds(30), () -> countNodes() == 2);
  }

  private int countNodes() throws IOException {
    return cache.getReport().nodes().size();
  }
}
