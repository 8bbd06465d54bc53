package io.froe.server.api;

import static io.froe.server.api.ApiCluster.TABLE;
import static io.froe.server.api.ApiCluster.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.Row;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.froe.client.FroeClient;
import io.froe.protocol.DirectServiceGrpc;
import io.froe.protocol.NumberedPage;
import io.froe.protocol.NumberedRead;
import io.froe.protocol.RangeRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small reads share streams. All keys here lie in the range of the first server. */
final class ReadStreamTest {
  private static final List<String> KEYS = IntStream.range(0, 100).mapToObj(i -> "a" + i).toList();

  private ApiCluster cluster;
  private FroeClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(Map.of("client.read-connections", "4"));
    client = cluster.createClient(1);
    cluster.simulation.await(client.mutateRows(ApiCluster.createBatch(KEYS)));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private List<CompletableFuture<Optional<Row>>> startReads(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> client.readRow(TABLE, toBytes(KEYS.get(i % KEYS.size()))))
        .toList();
  }

  private void assertEachReadGetsItsRow(List<CompletableFuture<Optional<Row>>> reads)
      throws IOException {
    for (int i = 0; i < reads.size(); i++) {
      assertThat(cluster.simulation.await(reads.get(i)).orElseThrow().getKey())
          .isEqualTo(toBytes(KEYS.get(i % KEYS.size())));
    }
  }

  @Test
  void usesOneStreamUnderLightLoad() throws IOException {
    for (int round = 0; round < 40; round++) {
      assertEachReadGetsItsRow(startReads(20));
    }

    assertThat(cluster.network.getCallCount("ReadPages")).isEqualTo(1);
    assertThat(cluster.network.getCallCount("ReadPage")).isZero();
  }

  @Test
  void fallsBackToUnaryCallsWhenAllStreamsAreFull() throws IOException {
    assertEachReadGetsItsRow(startReads(4 * 256 + 10));

    assertThat(cluster.network.getCallCount("ReadPages")).isEqualTo(4);
    assertThat(cluster.network.getCallCount("ReadPage")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 << 20, 9 << 20})
  void readsLargeRowInCallOfItsOwn(int valueBytes) throws IOException {
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    cluster.simulation.await(
        client.mutateRow(
            ApiCluster.createWrite("b").toBuilder()
                .clearMutations()
                .addMutations(ApiCluster.createSetCell("f", "", 0, value))
                .build()));

    Row row = cluster.simulation.await(client.readRow(TABLE, toBytes("b"))).orElseThrow();

    assertThat(row.getFamilies(0).getColumns(0).getCells(0).getValue()).isEqualTo(value);
    assertThat(cluster.network.getCallCount("ReadPage")).isEqualTo(1);
  }

  @Test
  void retriesReadsOfBrokenStream() throws IOException {
    assertEachReadGetsItsRow(startReads(1));
    List<CompletableFuture<Optional<Row>>> reads = startReads(20);
    cluster.network.resetConnections("server-0");

    assertEachReadGetsItsRow(reads);
    assertThat(cluster.network.getCallCount("ReadPages")).isEqualTo(2);
  }

  @Test
  void replacesStreamThatLeavesReadsUnanswered() throws IOException {
    assertEachReadGetsItsRow(startReads(1));
    cluster.network.setHostIsolated("server-0", true);
    List<CompletableFuture<Optional<Row>>> reads = startReads(20);
    cluster.simulation.runFor(Duration.ofSeconds(15));
    cluster.network.setHostIsolated("server-0", false);

    assertEachReadGetsItsRow(reads);
    // A read that has timed out is retried in a call of its own, so later reads open the stream.
    assertEachReadGetsItsRow(startReads(1));
    assertThat(cluster.network.getCallCount("ReadPages")).isGreaterThan(1);
  }

  @Test
  void rejectsFilterThatProtobufCannotParseWithoutBreakingTheStream() throws IOException {
    RowFilter.Builder filter = RowFilter.newBuilder().setPassAllFilter(true);
    for (int depth = 0; depth < 60; depth++) {
      filter = RowFilter.newBuilder().setChain(RowFilter.Chain.newBuilder().addFilters(filter));
    }

    CompletableFuture<?> read = client.readRow(TABLE, toBytes("a0"), filter.build());

    assertThatThrownBy(() -> cluster.simulation.await(read))
        .hasMessageContainingAll("INVALID_ARGUMENT", "limit of 20");
    assertEachReadGetsItsRow(startReads(20));
    assertThat(cluster.network.getCallCount("ReadPages")).isEqualTo(1);
  }

  @Test
  void rejectsWriteOnReadStream() throws IOException {
    CompletableFuture<Status> closeStatus = new CompletableFuture<>();
    ClientCall<NumberedRead, NumberedPage> call =
        cluster
            .callerTransport
            .getChannel(ApiCluster.getEndpoint(0))
            .newCall(DirectServiceGrpc.getReadPagesMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            closeStatus.complete(status);
          }
        },
        new Metadata());
    RangeRequest.Builder write =
        RangeRequest.newBuilder()
            .setTableName(TABLE)
            .setReadModifyWrite(ApiCluster.createAppend("c"));
    call.sendMessage(NumberedRead.newBuilder().setRequest(write).build());

    assertThat(cluster.simulation.await(closeStatus).getCode())
        .isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(cluster.simulation.await(client.readRow(TABLE, toBytes("c")))).isEmpty();
  }
}
