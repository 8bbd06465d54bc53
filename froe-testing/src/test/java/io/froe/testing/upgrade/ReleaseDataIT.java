package io.froe.testing.upgrade;

import static io.froe.testing.upgrade.DataSetGenerator.EXPORT_FILE;
import static io.froe.testing.upgrade.DataSetGenerator.REQUESTS_FILE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.common.base.Splitter;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.cli.Main;
import io.froe.cli.admin.VersionClient;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.testing.cluster.TestClusters;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts a cluster on the disks that {@link DataSetGenerator} recorded for each release. */
@Tag("full")
final class ReleaseDataIT {
  private Path directory;
  private LocalCluster cluster;

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/releases"))) {
      return files.sorted().toList();
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void recoversEveryRowAndToken(Path archive) throws IOException {
    startCluster(archive);
    List<JsonObject> expectedRows = readRows(EXPORT_FILE);
    List<MutateRowRequest> requests = readRequests();

    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      BigtableBlockingStub api =
          BigtableGrpc.newBlockingStub(transport.getChannel(cluster.getServerEndpoints().get(0)));
      assertThat(exportRows("telemetry")).isNotEmpty().isEqualTo(expectedRows);
      assertThat(cluster.getAdminClient().listRanges(DataSetWorkload.TABLE)).hasSize(3);

      for (MutateRowRequest request : requests) {
        var unused = api.mutateRow(request);
      }
      assertThat(exportRows("telemetry")).as("after repeated tokens").isEqualTo(expectedRows);

      runCommand("admin flush --table telemetry");
      runCommand("admin compact --table telemetry");
      assertThat(exportRows("telemetry")).as("after a compaction").isEqualTo(expectedRows);

      var unused = api.mutateRow(requests.get(0).toBuilder().clearIdempotency().build());
      assertThat(exportRows("telemetry")).as("without a token").isNotEqualTo(expectedRows);
    }
    DataSetWorkload.createTable(this::runCommand, "copy");
    runCommand("import copy DIR/" + EXPORT_FILE);
    assertThat(exportRows("copy")).as("the imported export").isEqualTo(expectedRows);
    if (!archive.endsWith("0.1.0.zip")) {
      verifySavedTables();
    }
    runCommand("admin check");
    VersionClient versions =
        new VersionClient(cluster.getAdminClient(), LocalCluster.START_TIMEOUT);
    assertThat(versions.fetchVersions().getClusterVersion())
        .isEqualTo(archive.endsWith("0a955337.zip") ? 6 : 5);
  }

  private void verifySavedTables() throws IOException {
    runCommand("table undelete samples");
    runCommand("backup restore stored restored");
    runCommand("backup delete stored --yes");
    runCommand(
        "backup import stored DIR/"
            + DataSetGenerator.BACKUP_DIRECTORY
            + " --config DIR/conf/server-0.properties");
    runCommand("backup restore stored imported");
    for (String table : List.of("samples", "restored", "imported")) {
      assertThat(exportRows(table))
          .as(table)
          .isNotEmpty()
          .isEqualTo(readRows(DataSetGenerator.SAMPLES_FILE));
    }
  }

  private void startCluster(Path file) throws IOException {
    directory = TestClusters.createDirectory(ReleaseDataIT.class).resolve("cluster");
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      DataSetGenerator.copyTree(archive.getPath("/"), directory);
    }
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(directory)
                .setServerCount(2)
                .setDataNodeCount(3)
                .setCoordinatorCount(1)
                .setRackCount(3)
                .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
                .putSetting("token.window", DataSetGenerator.TOKEN_WINDOW)
                .build());
  }

  private List<MutateRowRequest> readRequests() throws IOException {
    List<MutateRowRequest> requests = new ArrayList<>();
    try (InputStream input = Files.newInputStream(directory.resolve(REQUESTS_FILE))) {
      while (input.available() > 0) {
        requests.add(MutateRowRequest.parseDelimitedFrom(input));
      }
    }
    return requests;
  }

  private List<JsonObject> exportRows(String table) throws IOException {
    runCommand("export " + table + " DIR/actual.jsonl");
    return readRows("actual.jsonl");
  }

  private List<JsonObject> readRows(String fileName) throws IOException {
    List<JsonObject> rows = new ArrayList<>();
    for (String line : Files.readAllLines(directory.resolve(fileName))) {
      JsonObject row = JsonParser.parseString(line).getAsJsonObject();
      row.keySet().removeIf(name -> name.startsWith("export_"));
      rows.add(row);
    }
    return rows;
  }

  private void runCommand(String commandLine) {
    String[] arguments =
        Splitter.on(' ')
            .splitToStream(commandLine + " --endpoint " + cluster.getServerEndpoints().get(0))
            .map(argument -> argument.replace("DIR", directory.toString()))
            .toArray(String[]::new);
    assertThat(Main.runCommand(arguments)).as(commandLine).isZero();
  }
}
