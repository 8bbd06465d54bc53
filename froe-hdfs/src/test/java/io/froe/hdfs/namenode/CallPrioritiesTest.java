package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.BackgroundCalls;
import io.froe.hdfs.client.DataFileOpens;
import io.froe.runtime.process.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.proto.RefreshCallQueueProtocolProtos.RefreshCallQueueProtocolService;
import org.apache.hadoop.ipc.proto.RefreshCallQueueProtocolProtos.RefreshCallQueueRequestProto;
import org.apache.hadoop.ipc.protocolPB.RefreshCallQueueProtocolPB;
import org.apache.hadoop.ipc.protocolPB.RefreshCallQueueProtocolServerSideTranslatorPB;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class CallPrioritiesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** More than the default capacity of the queue of one handler. */
  private static final int BACKGROUND_CALL_COUNT = 150;

  @Test
  void servesACallBeforeTheBackgroundCallsThatPrecedeIt() throws Exception {
    assertLastCallIsServedFirst(BackgroundCalls.CONTEXT, /* lastContext= */ null);
  }

  @Test
  void servesACallBeforeTheOpensThatPrecedeIt() throws Exception {
    assertLastCallIsServedFirst(DataFileOpens.CONTEXT, /* lastContext= */ null);
  }

  @Test
  void servesAnOpenBeforeTheBackgroundCallsThatPrecedeIt() throws Exception {
    assertLastCallIsServedFirst(BackgroundCalls.CONTEXT, DataFileOpens.CONTEXT);
  }

  private static void assertLastCallIsServedFirst(
      CallerContext queuedContext, @Nullable CallerContext lastContext) throws Exception {
    Configuration configuration = new Configuration();
    CallPriorities.getDefaults(/* port= */ 0).forEach(configuration::set);
    RPC.setProtocolEngine(
        configuration, RefreshCallQueueProtocolPB.class, ProtobufRpcEngine2.class);
    CountDownLatch release = new CountDownLatch(1);
    List<Boolean> servedMarks = new CopyOnWriteArrayList<>();
    RPC.Server server =
        new RPC.Builder(configuration)
            .setProtocol(RefreshCallQueueProtocolPB.class)
            .setInstance(
                RefreshCallQueueProtocolService.newReflectiveBlockingService(
                    new RefreshCallQueueProtocolServerSideTranslatorPB(
                        () -> {
                          servedMarks.add(
                              Objects.equals(queuedContext, CallerContext.getCurrent()));
                          Uninterruptibles.awaitUninterruptibly(release);
                        })))
            .setBindAddress("127.0.0.1")
            .setNumHandlers(1)
            .build();
    server.start();
    RefreshCallQueueProtocolPB client =
        RPC.getProxy(
            RefreshCallQueueProtocolPB.class, 1, server.getListenerAddress(), configuration);
    ExecutorService callers = Executors.newCachedThreadPool();
    try {
      for (int index = 0; index <= BACKGROUND_CALL_COUNT; index++) {
        CallerContext context = index < BACKGROUND_CALL_COUNT ? queuedContext : lastContext;
        var unused =
            callers.submit(
                () -> {
                  CallerContext.setCurrent(context);
                  return client.refreshCallQueue(
                      null, RefreshCallQueueRequestProto.getDefaultInstance());
                });
        int queuedCount = index;
        if (index >= BACKGROUND_CALL_COUNT - 1) {
          Polling.waitUntil(
              "the calls are queued",
              TIMEOUT,
              () -> servedMarks.size() == 1 && server.getCallQueueLen() == queuedCount);
        }
      }
      release.countDown();

      Polling.waitUntil(
          "all calls are served", TIMEOUT, () -> servedMarks.size() > BACKGROUND_CALL_COUNT);
      // One was running, and the lower queue may have had its turn.
      assertThat(servedMarks.indexOf(false)).isBetween(1, 2);
    } finally {
      release.countDown();
      callers.shutdownNow();
      RPC.stopProxy(client);
      server.stop();
    }
  }
}
