package io.froe.testing.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.froe.testing.simulation.AgedTable.FAMILY;
import static io.froe.testing.simulation.AgedTable.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.simulation.LinkQuality;
import io.froe.transport.Transport;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One MutateRows call exceeds the buffers of its server. Server-0 owns its rows. */
final class LargeBatchTest {
  private static final int ENTRY_COUNT = 9000;

  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1)
          .putSetting("balancer.enabled", "false")
          .putSetting("server.memory", "1GB")
          .putSetting("api.forward-memory-fraction", "0.003")
          .putSetting("api.hold-memory-fraction", "0.002")
          .putSetting("log.file-size", "8MB")
          .putSetting("flush.size", "32MB")
          .startCluster();
  private final AgedTable table = new AgedTable(cluster);
  private final long timestampMicros = cluster.getSimulation().getWallMicros() / 1000 * 1000;
  private final Multiset<String> failures = HashMultiset.create();

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-0", "server-1"})
  void failsNoSmallWriteBesideADeferredBatch(String server) throws IOException {
    cluster
        .getNetwork()
        .setLinkQuality(
            SimulatedCluster.CLIENT_HOST, LinkQuality.createDelayed(Duration.ofMillis(40)));
    // The second entry of each row is deferred.
    CompletableFuture<Void> largeCall = startBatch(server, 0, "b", ENTRY_COUNT / 10, 10);
    List<CompletableFuture<Void>> smallCalls = new ArrayList<>();
    while (!largeCall.isDone()) {
      smallCalls.add(startBatch(server, 0, "c" + smallCalls.size() + "/", 1, 2));
      cluster.getSimulation().runFor(Duration.ofMillis(10));
    }
    for (CompletableFuture<Void> call : smallCalls) {
      cluster.getSimulation().await(call);
    }

    assertThat(failures.entrySet()).isEmpty();
  }

  /** The pause stands for the processor time of the comparisons, which the simulation lacks. */
  @Test
  void acceptsLoneRetryWhoseAttemptsExpire() throws IOException {
    cluster.getSimulation().await(startBatch("server-1", 0, "b", ENTRY_COUNT, 1));
    checkState(failures.isEmpty());
    cluster.getProcess("server-0").pause();
    CompletableFuture<Void> retry = startBatch("server-1", 1, "b", ENTRY_COUNT, 1);
    cluster.getSimulation().runFor(Duration.ofSeconds(2));
    cluster.getProcess("server-0").resume();
    cluster.getSimulation().await(retry);

    assertThat(failures.entrySet()).isEmpty();
  }

  private CompletableFuture<Void> startBatch(
      String server, int attempt, String keyPrefix, int rowCount, int entryCountPerRow) {
    MutateRowsRequest.Builder batch = MutateRowsRequest.newBuilder().setTableName(NAME);
    for (int index = 0; index < rowCount * entryCountPerRow; index++) {
      batch
          .addEntriesBuilder()
          .setRowKey(ByteString.copyFromUtf8(keyPrefix + index % rowCount))
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName(FAMILY)
          .setColumnQualifier(ByteString.copyFromUtf8("q" + index / rowCount))
          .setTimestampMicros(timestampMicros)
          .setValue(ByteString.copyFrom(new byte[100]));
    }
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("bigtable-attempt", Metadata.ASCII_STRING_MARSHALLER),
        Integer.toString(attempt));
    Transport transport = cluster.getClientTransport();
    var call =
        transport
            .getChannel(SimulatedCluster.getEndpoint(server))
            .newCall(
                BigtableGrpc.getMutateRowsMethod(),
                CallOptions.DEFAULT.withDeadline(transport.createDeadline(Duration.ofSeconds(60))));
    CompletableFuture<Void> completion = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(MutateRowsResponse response) {
            response.getEntriesList().stream()
                .filter(entry -> entry.getStatus().getCode() != Code.OK_VALUE)
                .forEach(
                    entry ->
                        failures.add(keyPrefix.charAt(0) + ": " + entry.getStatus().getMessage()));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (!status.isOk()) {
              failures.add(status.toString());
            }
            completion.complete(null);
          }
        },
        headers);
    call.request(Integer.MAX_VALUE);
    call.sendMessage(batch.build());
    call.halfClose();
    return completion;
  }
}
