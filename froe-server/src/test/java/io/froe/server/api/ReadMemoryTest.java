package io.froe.server.api;

import static io.froe.server.api.ApiCluster.TABLE;
import static io.froe.server.api.ApiCluster.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.froe.client.FroeClient;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.ScanRequest;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.api.stream.StalledScans;
import io.froe.server.rpc.LocalOwner;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 0 owns the rows, and has 22 MB for reads. Server 1 forwards the scans. */
final class ReadMemoryTest {
  private static final int VALUE_BYTES = 3_140_000;

  private ApiCluster cluster;
  private FroeClient client;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ApiCluster(Map.of("server.memory", "64MB"));
    client = cluster.createClient(1);
  }

  @AfterEach
  void checkReleasedMemory() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.close();
    for (MemoryUse use :
        List.of(
            MemoryUse.LARGE_ROWS,
            MemoryUse.PREFETCHED_PAGES,
            MemoryUse.UNSENT_PAGES,
            MemoryUse.WAITING_READS)) {
      assertThat(getBudget(0, use).getUsedBytes()).as("%s", use).isZero();
      assertThat(getBudget(1, use).getUsedBytes()).as("%s", use).isZero();
    }
  }

  @Test
  void refusesRowAboveTheBudgetButServesItsCells() throws IOException {
    // As after the flushes that a real server starts to make room. Each value counts as 7 MiB.
    getBudget(0, MemoryUse.MEMTABLES).releaseBytes(7 * (7L << 20));
    writeCells("b", 7, VALUE_BYTES);

    assertThatThrownBy(() -> cluster.simulation.await(startScan("")))
        .hasMessageContainingAll("FAILED_PRECONDITION", "rowKeyHex=62", "maxReadBytes=");
    assertThat(cluster.simulation.await(startScan("cells_per_row_limit_filter: 5")))
        .isEqualTo(5L * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void largeRowWaitsForMemoryOnOwnerAndForwarder(int serverIndex) throws IOException {
    writeCells("a", 1, 10);
    writeCells("b", 3, VALUE_BYTES);
    MemoryBudget budget = getBudget(serverIndex, MemoryUse.LARGE_ROWS);
    budget.addUsedBytes(budget.getMaxBytes());

    CompletableFuture<Long> scan = startScan("");
    assertThat(cluster.simulation.await(client.readRow(TABLE, toBytes("a")))).isPresent();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    assertThat(scan).isNotDone();
    budget.releaseBytes(budget.getMaxBytes());
    assertThat(cluster.simulation.await(scan)).isEqualTo(10 + 3L * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansEveryRowWithAndWithoutMemoryToReadAhead(boolean hasMemory) throws IOException {
    for (int index = 0; index < 300; index++) {
      writeCells("" + (char) ('a' + index % 26) + index, 1, 20_000);
    }
    long byteCount = hasMemory ? 0 : getBudget(0, MemoryUse.PREFETCHED_PAGES).getMaxBytes();
    List.of(0, 1)
        .forEach(index -> getBudget(index, MemoryUse.PREFETCHED_PAGES).addUsedBytes(byteCount));

    assertThat(cluster.simulation.await(startScan(""))).isEqualTo(300 * 20_000);

    List.of(0, 1)
        .forEach(index -> getBudget(index, MemoryUse.PREFETCHED_PAGES).releaseBytes(byteCount));
  }

  @Test
  void refusesFiltersThatWouldExpandPastTheBudget() throws IOException {
    writeCells("a", 1, 30_000);
    String nestedGroups = "(".repeat(190) + "a" + ")".repeat(190);
    Map<String, String> limitsByFilter =
        Map.of(
            "interleave {" + "filters {value_regex_filter: '(a{1000}){50}'}".repeat(1000) + "}",
            "maxReadBytes=",
            "value_regex_filter: '(" + nestedGroups + "{1000}){100}'",
            "together exceed the limit",
            "value_regex_filter: '" + "(.*a)".repeat(4000) + "'",
            "maxReadBytes=",
            "chain {" + "filters {interleave {filters {} filters {}}}".repeat(12) + "}",
            "maxReadBytes=");

    limitsByFilter.forEach(
        (filter, limit) ->
            assertThatThrownBy(() -> cluster.simulation.await(startScan(filter)))
                .hasMessageContaining(limit));
  }

  @Test
  void releasesAPageThatIsCancelledWhileItAwaitsTheLease() {
    ApiCluster.Server server = cluster.servers.get(0);

    cluster.simulation.runUntil(
        () -> !server.context.getLog().hasReadLease(), Duration.ofMinutes(1));

    CompletableFuture<?> read = startLocalRead(KeyIntervals.createSingleRow(toBytes("a")));

    assertThat(getBudget(0, MemoryUse.WAITING_READS).getUsedBytes()).isPositive();
    read.cancel(false);
  }

  @Test
  void keepsARowReservedWhileItsResponseIsHandled() throws IOException {
    writeCells("b", 1, VALUE_BYTES);
    cluster.simulation.await(cluster.servers.get(0).context.getLog().awaitReadLease());

    CompletableFuture<Long> reservedBytes =
        startLocalRead(KeyIntervals.createSingleRow(toBytes("b")))
            .thenApply(unused -> getBudget(0, MemoryUse.LARGE_ROWS).getUsedBytes());

    assertThat(cluster.simulation.await(reservedBytes)).isGreaterThan(VALUE_BYTES);
  }

  @Test
  void countsACancelledPageUntilItLeavesItsQueue() throws IOException {
    writeCells("a", 1, 10_000);
    writeCells("b", 1, VALUE_BYTES);

    startLocalRead(KeyInterval.getDefaultInstance()).cancel(false);

    assertThat(getBudget(0, MemoryUse.PREFETCHED_PAGES).getUsedBytes()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void pacesCostlyRequestsOnlyBesideAnotherTable(boolean isShared, boolean isWrite)
      throws IOException {
    writeCells("b", 1, VALUE_BYTES);
    for (long tableId : List.of(isShared ? 2L : 1L, 1L)) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      cluster.servers.get(0).context.getMemoryPool().getPacer().recordRequest(tableId);
    }
    CompletableFuture<?> timeout =
        cluster.servers.get(0).process.createDelay(Duration.ofSeconds(3));

    for (int index = 0; index < 3; index++) {
      if (isWrite) {
        writeCells("b", 1, VALUE_BYTES);
      } else {
        cluster.simulation.await(startScan(""));
      }
    }

    assertThat(timeout.isDone()).isEqualTo(isShared);
    CompletableFuture<?> smallWrite = client.mutateRow(ApiCluster.createWrite("a"));
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(smallWrite).isCompleted();
  }

  private CompletableFuture<?> startLocalRead(KeyInterval interval) {
    ApiCluster.Server server = cluster.servers.get(0);
    StalledScans stalledScans = new StalledScans(server.process, server.context.getMemoryPool());
    return new LocalOwner(
            server.process, server.context.getSettings(), server, server.routingTable, stalledScans)
        .executeRequest(
            RangeRequest.newBuilder()
                .setTableName(TABLE)
                .setScan(ScanRequest.newBuilder().addIntervals(interval))
                .build());
  }

  private MemoryBudget getBudget(int serverIndex, MemoryUse use) {
    return cluster.servers.get(serverIndex).context.getMemoryPool().getBudget(use);
  }

  private void writeCells(String rowKey, int cellCount, int valueBytes) throws IOException {
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    for (int index = 0; index < cellCount; index++) {
      cluster.simulation.await(
          client.mutateRow(
              ApiCluster.createWrite(rowKey).toBuilder()
                  .setMutations(0, ApiCluster.createSetCell("f", "q" + index, 0, value))
                  .build()));
    }
  }

  /** Completes with the size of all values that pass {@code filter}. */
  private CompletableFuture<Long> startScan(String filter) throws IOException {
    CompletableFuture<Long> result = new CompletableFuture<>();
    BigtableGrpc.newStub(cluster.callerTransport.getChannel(ApiCluster.getEndpoint(1)))
        .readRows(
            ReadRowsRequest.newBuilder()
                .setTableName(TABLE)
                .setFilter(TextFormat.parse(filter, RowFilter.class))
                .build(),
            new StreamObserver<>() {
              private long byteCount;

              @Override
              public void onNext(ReadRowsResponse response) {
                response.getChunksList().forEach(chunk -> byteCount += chunk.getValue().size());
              }

              @Override
              public void onError(Throwable failure) {
                result.completeExceptionally(failure);
              }

              @Override
              public void onCompleted() {
                result.complete(byteCount);
              }
            });
    return result;
  }
}
