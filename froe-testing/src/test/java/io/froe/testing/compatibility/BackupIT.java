package io.froe.testing.compatibility;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.cli.Main;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.command.ExitCodes;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.runtime.process.Polling;
import io.froe.testing.cluster.TestClusters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and undeletion on real processes, with Google's admin client and the command line. */
@Tag("full")
final class BackupIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startEmptyCluster() throws IOException {
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(Files.createTempDirectory(directory, "cluster"))
                .setServerCount(2)
                .setDataNodeCount(3)
                .setCoordinatorCount(1)
                .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
                .build());
  }

  @AfterAll
  static void deleteCluster() throws IOException {
    cluster.deleteCluster();
  }

  @Test
  void servesGooglesAdminClient() throws IOException {
    try (ChildProcess program =
        new ChildProcess(
            directory,
            "backups",
            ClientTools.createTestCommand(BackupProgram.class, List.of()),
            Map.of(ClientTools.ENDPOINT_VARIABLE, cluster.getServerEndpoints().get(0)))) {
      assertThat(program.waitForSuccess())
          .containsSubsequence(
              "created source READY",
              "extended 60",
              "backups [b]",
              "restored before",
              "backups []",
              "tables [restored]",
              "undeleted after");
    }
  }

  @Test
  void protectsUndeletesAndPurgesATable() throws IOException {
    runCommand(0, "table create notes --family f --deletion-protection");
    runCommand(0, "set notes row f:q=value");
    assertThat(runCommand(1, "table delete notes --yes")).contains("deletion protection");
    runCommand(0, "table protect notes --cancel");

    assertThat(runOnTerminal("delete notes --all", "", "n")).contains("every row of", "canceled");
    assertThat(runOnTerminal("delete notes --all", " | cat", "n")).contains("canceled");
    assertThat(runOnTerminal("table delete notes", "", "y")).contains("Continue?", "Deleted");
    runCommand(ExitCodes.NOT_FOUND, "read notes");
    assertThat(runCommand(0, "table list --deleted")).contains("/tables/notes");
    runCommand(0, "table undelete notes");
    assertThat(runCommand(0, "read notes")).contains("value");

    assertThat(runCommand(0, "family update notes f --max-versions 2 --yes"))
        .contains("deletes the cells with versions > 2");
    assertThat(runCommand(0, "family update notes f --max-versions 3 --yes"))
        .doesNotContain("deletes");
    runCommand(0, "table delete notes --yes");
    runCommand(0, "table purge notes --yes");
    runCommand(ExitCodes.NOT_FOUND, "table undelete notes");
  }

  @Test
  void exportsIncrementallyAndRestoresIntoAnEmptyCluster() throws IOException {
    Path archive = directory.resolve("archive");
    runCommand(0, "table create samples --family f --max-age 30d --split m");
    runCommand(0, "set samples a f:q=first");
    runCommand(0, "set samples z f:q=first");
    runCommand(0, "backup create samples monday");
    assertThat(runCommand(0, "backup export monday --json " + archive))
        .contains("\"file_count\":2,\"copied_file_count\":2");
    runCommand(0, "admin split --table samples --key c");
    runCommand(0, "set samples a f:q=second");
    runCommand(0, "backup create samples tuesday");
    assertThat(runCommand(0, "backup export tuesday --json " + archive))
        .contains("\"file_count\":3,\"copied_file_count\":1");
    String expectedRows = runCommand(0, "read samples");
    Path copy = findDataFile(archive);
    byte[] content = Files.readAllBytes(copy);
    Files.write(copy, new byte[content.length]);
    assertThat(runCommand(0, "backup export tuesday --verify --json " + archive))
        .contains("\"copied_file_count\":1");
    assertThat(copy).hasBinaryContent(content);
    deleteCluster();
    startEmptyCluster();

    Files.write(copy, new byte[content.length]);
    assertThat(runCommand(1, "backup import tuesday " + archive)).contains(copy + " is damaged");
    assertThat(runCommand(0, "backup list")).contains("No backups");
    Files.write(copy, content);
    runCommand(0, "backup import tuesday " + archive);
    String hdfsArchive =
        "hdfs://" + HdfsDefaults.getNameNodeAddresses(cluster.getSettings()).get(0) + "/archive";
    runCommand(0, "backup export tuesday " + hdfsArchive);
    runCommand(0, "backup delete tuesday --yes");
    runCommand(0, "backup import tuesday " + hdfsArchive);
    assertThat(runCommand(0, "backup restore tuesday samples")).contains("Its rule was age > 720h");

    assertThat(runCommand(0, "read samples")).isEqualTo(expectedRows);
    runCommand(0, "delete samples a");
    runCommand(0, "admin compact --table samples");
    assertThat(runCommand(0, "read samples")).contains("first").doesNotContain("second");
    runCommand(0, "admin check");
  }

  @Test
  void restoresTheVersionLimitAndOnRequestTheMaxAge() {
    runCommand(0, "table create latest --family f --max-versions 1 --max-age 1h");
    runCommand(0, "set latest a f:q=first");
    runCommand(0, "backup create latest rules");

    assertThat(runCommand(0, "backup restore rules versioned"))
        .contains("Family f now removes only versions > 1.");
    assertThat(runCommand(0, "backup restore rules expiring --keep-max-age"))
        .doesNotContain("Family");

    runCommand(0, "set versioned a f:q=second");
    assertThat(runCommand(0, "read versioned")).contains("second").doesNotContain("first");
    assertThat(runCommand(0, "family list expiring")).contains("age > 1h", "versions > 1");
    runCommand(0, "backup delete rules --yes");
    for (String table : List.of("latest", "versioned", "expiring")) {
      runCommand(0, "table delete " + table + " --yes");
      runCommand(0, "table purge " + table + " --yes");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresADeletedCatalog(boolean isMirrorLost) throws IOException {
    runCommand(0, "table create events --family f");
    runCommand(0, "set events a f:q=flushed");
    runCommand(0, "backup create events before-loss");
    runCommand(0, "set events b f:q=logged");
    List<String> names =
        Stream.of(Role.COORDINATOR, Role.SERVER)
            .flatMap(role -> cluster.getNodes(role).stream())
            .map(node -> node.name())
            .toList();
    Path copy = cluster.getNode("coordinator-0").dataDirectory().resolve("mirror");
    try (HdfsFileStore fileStore = HdfsFileStore.connect(cluster.getSettings())) {
      Polling.waitUntil(
          "the coordinator has copied the mirror",
          LocalCluster.START_TIMEOUT,
          () ->
              fileStore.listDirectory("/mirror").stream()
                  .allMatch(file -> Files.exists(copy.resolve(file.name()))));
      cluster.killNodes(names);
      fileStore.delete("/catalog");
      if (isMirrorLost) {
        fileStore.delete("/mirror");
      }
    }
    String restore = "catalog restore" + (isMirrorLost ? " --copy " + copy : "");

    assertThat(runCommand(0, restore))
        .contains(isMirrorLost ? "nothing proves" : "No lost edits", "Nothing has changed");
    JsonObject report =
        JsonParser.parseString(
                runCommand(0, restore + " --confirm --json")
                    .lines()
                    .filter(line -> line.startsWith("{"))
                    .collect(onlyElement()))
            .getAsJsonObject();
    assertThat(report.get("keeps_all_edits").getAsBoolean()).isEqualTo(!isMirrorLost);
    assertThat(report.getAsJsonArray("lost_edits")).isEmpty();
    String unprovedEnd =
        "directory=/mirror lacks its last files, so nothing proves that no change or edit followed mirror_index="
            + report.get("mirror_index");
    assertThat(report.getAsJsonArray("problems"))
        .map(JsonElement::getAsString)
        .isEqualTo(isMirrorLost ? List.of(unprovedEnd) : List.of());
    for (String name : names) {
      cluster.startNode(name);
    }
    cluster.awaitServing(LocalCluster.START_TIMEOUT);

    assertThat(runCommand(0, "read events")).contains("flushed", "logged");
    runCommand(0, "backup delete before-loss --yes");
    runCommand(0, "table delete events --yes");
    runCommand(0, "table purge events --yes");
  }

  private static Path findDataFile(Path archive) throws IOException {
    try (Stream<Path> paths = Files.walk(archive)) {
      return paths.filter(path -> path.toString().endsWith(".sst")).findFirst().orElseThrow();
    }
  }

  private static List<String> createArguments(String commandLine) {
    List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(commandLine));
    arguments.add("--config=" + cluster.getSpec().directory().resolve("conf/server-0.properties"));
    if (!commandLine.startsWith("catalog")) {
      arguments.add("--endpoint=" + cluster.getServerEndpoints().get(0));
    }
    return arguments;
  }

  /** Returns the command's standard output and standard error. */
  @CanIgnoreReturnValue
  private static String runCommand(int expectedExitCode, String commandLine) {
    PrintStream originalOutput = System.out;
    PrintStream originalErrors = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    System.setErr(System.out);
    try {
      int exitCode = Main.runCommand(createArguments(commandLine).toArray(String[]::new));
      assertThat(exitCode)
          .as("%s: %s", commandLine, output.toString(UTF_8))
          .isEqualTo(expectedExitCode);
      return output.toString(UTF_8);
    } finally {
      System.setOut(originalOutput);
      System.setErr(originalErrors);
    }
  }

  /** Runs the command on a pseudoterminal of script(1), and types {@code answer}. */
  private static String runOnTerminal(String commandLine, String redirection, String answer)
      throws IOException {
    String shellCommand =
        ClientTools.createTestCommand(Main.class, createArguments(commandLine)).stream()
            .collect(Collectors.joining("' '", "'", "'"));
    try (ChildProcess terminal =
            new ChildProcess(
                directory,
                "terminal",
                List.of("script", "-qc", shellCommand + redirection, "/dev/null"),
                Map.of());
        Writer input = terminal.getInput()) {
      terminal.waitForOutput(lines -> String.join("", lines).contains("Continue?"));
      input.write(answer + "\n");
      input.flush();
      return String.join("\n", terminal.waitForSuccess());
    }
  }
}
