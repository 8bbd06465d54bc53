package io.froe.testing.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Settings;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.runtime.process.Signals;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Records what a release stores: {@code DataSetGenerator RELEASE/bin/froe OUTPUT.zip}.
 *
 * <p>The archive has the disks of the NameNode and the DataNodes after a crash of all processes, at
 * which one server's log was open and the other's was sealed but not replayed. It also has the
 * release's own export of the table, and the requests that had tokens. A second table is in it as a
 * backup, an exported backup and a deleted table.
 */
final class DataSetGenerator {
  static final String EXPORT_FILE = "telemetry.jsonl";
  static final String REQUESTS_FILE = "token-requests.pb";
  static final String SAMPLES_FILE = "samples.jsonl";
  static final String BACKUP_DIRECTORY = "exported-backup";

  /** Keeps the recorded tokens, the backup and the deleted table valid for all later test runs. */
  static final String TOKEN_WINDOW = "20000d";

  private final Path launcher;
  private final Path directory = Files.createTempDirectory("froe-data-set");

  private DataSetGenerator(Path launcher) throws IOException {
    this.launcher = launcher;
  }

  public static void main(String[] arguments) throws IOException {
    DataSetGenerator generator = new DataSetGenerator(Path.of(arguments[0]).toAbsolutePath());
    generator.writeClusterData();
    generator.writeArchive(Path.of(arguments[1]));
    MoreFiles.deleteRecursively(generator.directory);
  }

  /** Copies between any two file systems. */
  static void copyTree(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, destination.resolve(source.relativize(path).toString()));
      }
    }
  }

  private void writeClusterData() throws IOException {
    try (PortRange ports = PortRange.reservePorts(40);
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      runFroe(
          "cluster up --servers 2 --datanodes 3 --coordinators 1 --racks 3"
              + (" --base-port " + ports.getFirstPort() + " --set token.window=" + TOKEN_WINDOW)
              + " --set balancer.enabled=false --set catalog.snapshot-log-size=4KB"
              + (" --set gc.deleted-table-retention=" + TOKEN_WINDOW)
              + " --set compaction.min-interval=1h --set lock.session-timeout=10m");
      String endpoint = findNode("server-0").get("endpoint").getAsString();
      DataSetWorkload workload =
          new DataSetWorkload(
              commandLine -> runFroe(commandLine + " --endpoint " + endpoint),
              BigtableGrpc.newBlockingStub(transport.getChannel(endpoint)));
      workload.writeSamples("samples");
      for (String commandLine :
          List.of(
              "export samples " + SAMPLES_FILE,
              "backup create samples stored --keep " + TOKEN_WINDOW,
              "backup export stored "
                  + BACKUP_DIRECTORY
                  + " --config froe-cluster/conf/server-0.properties",
              "table delete samples")) {
        runFroe(commandLine + " --endpoint " + endpoint);
      }
      try (OutputStream output = Files.newOutputStream(directory.resolve(REQUESTS_FILE))) {
        for (MutateRowRequest request : workload.writeContent()) {
          request.writeDelimitedTo(output);
        }
      }
      runFroe("export telemetry " + EXPORT_FILE + " --endpoint " + endpoint);
      interruptRecovery();
    } finally {
      runFroe("cluster down"); // Sends SIGKILL.
    }
  }

  /** Kills one server while the only survivor is paused. */
  private void interruptRecovery() throws IOException {
    String coordinator = findNode("coordinator-0").get("endpoint").getAsString();
    String listServers = "admin servers --json --endpoint " + coordinator;
    for (String name : List.of("server-0", "server-1")) {
      checkState(
          findEntry(listServers, "servers", name).get("unflushed_bytes").getAsLong() > 0,
          "server=%s has no edit that needs a recovery",
          name);
    }
    long killedPid = findNode("server-1").get("pid").getAsLong();
    Signals.pauseProcesses(List.of(findNode("server-0").get("pid").getAsLong()));
    Signals.killProcess(killedPid);
    Polling.waitUntil(
        "the log of server-1 is sealed",
        Duration.ofMinutes(2),
        () ->
            findEntry(listServers, "servers", "server-1")
                .get("state")
                .getAsString()
                .equals("DEAD"));
  }

  private void writeArchive(Path file) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
      Path data = Files.createDirectory(archive.getPath("data"));
      for (String node : List.of("namenode-0", "datanode-0", "datanode-1", "datanode-2")) {
        copyTree(directory.resolve("froe-cluster/data").resolve(node), data.resolve(node));
      }
      copyTree(directory.resolve(BACKUP_DIRECTORY), archive.getPath(BACKUP_DIRECTORY));
      for (String name : List.of(EXPORT_FILE, REQUESTS_FILE, SAMPLES_FILE)) {
        Files.copy(directory.resolve(name), archive.getPath(name));
      }
    }
  }

  private JsonObject findNode(String name) throws IOException {
    return findEntry("cluster status --json", "nodes", name);
  }

  private JsonObject findEntry(String commandLine, String field, String name) throws IOException {
    JsonObject output = JsonParser.parseString(runFroe(commandLine)).getAsJsonObject();
    return output.getAsJsonArray(field).asList().stream()
        .map(JsonElement::getAsJsonObject)
        .filter(entry -> entry.get("name").getAsString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private String runFroe(String commandLine) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(Splitter.on(' ').splitToList(commandLine));
    return runProcess(command);
  }

  private String runProcess(List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    checkState(exitCode == 0, "command=%s has exitCode=%s", command, exitCode);
    return output;
  }
}
