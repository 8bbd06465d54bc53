package io.froe.testing.cluster;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.daemon.config.Role;
import io.froe.protocol.RangeSelection;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** GC rules free the DataNodes' disks on a table that gets no further request. */
@Tag("full")
class RetentionIT {
  private static final String PARENT = "projects/test/instances/test";
  private static final int VALUE_BYTES = 100_000;
  private static final int WRITE_COUNT = 200;
  private static final long REPLICATED_BYTES = 3L * WRITE_COUNT * VALUE_BYTES;

  @Test
  void freesDiskSpaceAndMergesEmptiedRanges() throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(TestClusters.createDirectory(RetentionIT.class))
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
            .putSettings(
                Map.of(
                    "log.file-size", "1MB",
                    "log.max-files", "2",
                    "compaction.idle-delay", "3s",
                    "compaction.min-interval", "1s",
                    "range.merge-delay", "3s"))
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(spec);
        FroeClient client = FroeClient.create(cluster.getServerEndpoints())) {
      String aged =
          fillTable(client, "aged", GcRule.newBuilder().setMaxAge(Durations.fromSeconds(30)));
      RangeSelection ranges = RangeSelection.newBuilder().setTable(aged).build();
      cluster.getAdminClient().callAdmin(TestClusters.TIMEOUT, stub -> stub.flushRanges(ranges));
      String versioned = fillTable(client, "versioned", GcRule.newBuilder().setMaxNumVersions(1));
      assertThat(countBlockBytes(cluster)).isGreaterThan(REPLICATED_BYTES / 4);

      Polling.waitUntil(
          "the emptied ranges have merged",
          TestClusters.TIMEOUT,
          () -> cluster.getAdminClient().listRanges(aged).size() == 1);
      Polling.waitUntil(
          "only the newest versions and the logs' last files take space",
          TestClusters.TIMEOUT,
          () -> countBlockBytes(cluster) < REPLICATED_BYTES / 2);
      assertThat(client.readRow(aged, copyFromUtf8("0")).join()).isEmpty();
      assertThat(client.readRow(versioned, copyFromUtf8("0")).join()).isPresent();
    }
  }

  /** Writes many versions of four rows, each in a range of its own. */
  private static String fillTable(FroeClient client, String tableId, GcRule.Builder rule) {
    CreateTableRequest.Builder table =
        CreateTableRequest.newBuilder().setParent(PARENT).setTableId(tableId);
    table
        .getTableBuilder()
        .putColumnFamilies("f", ColumnFamily.newBuilder().setGcRule(rule).build());
    Stream.of("1", "2", "3")
        .forEach(key -> table.addInitialSplitsBuilder().setKey(copyFromUtf8(key)));
    client.createTable(table.build()).join();
    String name = PARENT + "/tables/" + tableId;
    Random random = new Random(1);
    byte[] value = new byte[VALUE_BYTES];
    for (int index = 0; index < WRITE_COUNT; index++) {
      random.nextBytes(value);
      MutateRowRequest.Builder request =
          MutateRowRequest.newBuilder().setTableName(name).setRowKey(copyFromUtf8("" + index % 4));
      request
          .addMutationsBuilder()
          .getSetCellBuilder()
          .setFamilyName("f")
          .setTimestampMicros(-1)
          .setValue(ByteString.copyFrom(value));
      client.mutateRow(request.build()).join();
    }
    return name;
  }

  /** Returns the maximum if a file disappears during the walk, so that the caller tries again. */
  private static long countBlockBytes(LocalCluster cluster) throws IOException {
    long byteCount = 0;
    for (var node : cluster.getNodes(Role.DATANODE)) {
      try (Stream<Path> files = Files.walk(node.dataDirectory())) {
        byteCount +=
            files
                .filter(file -> file.getFileName().toString().startsWith("blk_"))
                .mapToLong(file -> file.toFile().length())
                .sum();
      } catch (UncheckedIOException e) {
        return Long.MAX_VALUE;
      }
    }
    return byteCount;
  }
}
