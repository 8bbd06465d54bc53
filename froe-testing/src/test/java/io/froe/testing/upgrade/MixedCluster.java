package io.froe.testing.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.froe.cli.Main;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.runtime.process.PortRange;
import io.froe.testing.cluster.TestClusters;
import io.froe.testing.compatibility.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * An HA cluster that the previous release has created, and whose nodes can run either that
 * release's binaries or the current ones.
 */
final class MixedCluster implements AutoCloseable {
  private static final int PORT_COUNT = 80;

  private final Path directory;
  private final Path clusterDirectory;
  private final Path previousRelease;
  private final PortRange ports = PortRange.reservePorts(PORT_COUNT);
  private final Thread shutdownHook = new Thread(this::killNodes);
  private final LocalCluster nodes;

  MixedCluster(Class<?> testClass, boolean usesSegments) throws IOException {
    directory = TestClusters.createDirectory(testClass);
    clusterDirectory = directory.resolve("cluster");
    previousRelease = Path.of(Iterables.getLast(runProgram(List.of("../.ci/build-release"))));
    // The launcher detaches the nodes, so they would outlive an interrupted test.
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runPreviousCommand(
        "cluster up --dir DIR --ha --servers 5 --datanodes 6 --racks 3"
            + (usesSegments ? " --set log.use-segments=true" : "")
            + " --set catalog.snapshot-log-size=16KB --set log.file-size=256KB --base-port "
            + ports.getFirstPort(),
        TestClusters.SMALL_MACHINE_SETTINGS.entrySet().stream()
            .map(setting -> "--set=" + setting.getKey() + "=" + setting.getValue())
            .toArray(String[]::new));
    nodes = LocalCluster.openCluster(clusterDirectory);
  }

  Path getDirectory() {
    return directory;
  }

  Path getPreviousRelease() {
    return previousRelease;
  }

  LocalCluster getLauncher() {
    return nodes;
  }

  /** Restarts the selected nodes, or without a selector all, with the current binaries. */
  void upgradeNodes(String selectors) {
    runCurrentCommand("rolling restart --dir DIR --timeout 3m " + selectors);
  }

  void rollBackNodes(String selectors) {
    runCurrentCommand("rolling restart --dir DIR --timeout 3m --release OLD " + selectors);
  }

  void awaitReadiness() {
    runCurrentCommand("rolling wait --dir DIR --timeout 3m");
  }

  /** Returns the nodes whose processes do not have the previous release on their class path. */
  List<String> listUpgradedNodes() throws IOException {
    List<String> names = new ArrayList<>();
    for (Node node : nodes.getNodes()) {
      long pid = nodes.findProcess(node.name()).orElseThrow().pid();
      String variables = Files.readString(Path.of("/proc/" + pid + "/environ"), ISO_8859_1);
      if (!variables.contains("CLASSPATH=" + previousRelease)) {
        names.add(node.name());
      }
    }
    return names;
  }

  /** Runs a command of the current release that calls the cluster. */
  void runCommand(String commandLine) {
    runCurrentCommand(commandLine + " --endpoint ENDPOINTS");
  }

  void runPreviousCommand(String commandLine, String... extraArguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(previousRelease + "/bin/froe"));
    command.addAll(expandArguments(commandLine));
    command.addAll(List.of(extraArguments));
    var unused = runProgram(command);
  }

  @Override
  public void close() throws IOException {
    killNodes();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    nodes.close();
    ports.close();
    TestClusters.deleteDirectory(clusterDirectory.resolve("data"));
  }

  private void runCurrentCommand(String commandLine) {
    assertThat(Main.runCommand(expandArguments(commandLine).toArray(String[]::new)))
        .as(commandLine)
        .isZero();
  }

  private List<String> expandArguments(String commandLine) {
    System.out.println(Instant.now() + " froe " + commandLine);
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToStream(commandLine)
        .map(
            argument ->
                switch (argument) {
                  case "DIR" -> clusterDirectory.toString();
                  case "OLD" -> previousRelease.toString();
                  case "ENDPOINTS" -> String.join(",", nodes.getServerEndpoints());
                  default -> argument;
                })
        .toList();
  }

  private List<String> runProgram(List<String> command) throws IOException {
    try (ChildProcess process = new ChildProcess(directory, "command", command, Map.of())) {
      return process.waitForSuccess();
    }
  }

  private void killNodes() {
    if (ClusterSpec.isSavedIn(clusterDirectory)) {
      try (LocalCluster cluster = LocalCluster.openCluster(clusterDirectory)) {
        cluster.stopCluster();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
