package io.froe.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.froe.daemon.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DeployCommandTest {
  private static final String FOUR_HOSTS = "# site 1\na1 a\na2 a\n\nb1 b\r\nc1, c\n";

  @TempDir Path directory;

  @Test
  void spreadsControlRolesOverRacks() throws IOException {
    runDeploy(FOUR_HOSTS, "--insecure", "--set", "server:server.memory=8GB");

    assertThat(readConfig("a1", "namenode-0"))
        .containsEntry("namenode.racks", "a1=a,a2=a,b1=b,c1=c")
        .containsEntry("store.namenodes", "a1:8093,b1:8095")
        .containsEntry("zookeeper.endpoints", "a1:8096,b1:8098,c1:8095")
        .doesNotContainKey("server.memory");
    assertThat(readConfig("a2", "server-1"))
        .containsEntry("node.host", "a2")
        .containsEntry("node.rack", "a")
        .containsEntry("server.memory", "8GB");
    assertThat(directory.resolve("site/a2/froe-nodes")).isExecutable();
    assertThat(directory.resolve("site/endpoints")).hasContent("a1:8086,a2:8086,b1:8086,c1:8086");
  }

  @Test
  void sizesTheCoordinatorAndTheIntervalsByTheNumberOfHosts() throws IOException {
    runDeploy(
        "a1 a coordinator namenode zookeeper datanode datanode datanode" + " server".repeat(52),
        "--insecure");

    assertThat(readConfig("a1", "coordinator-0"))
        .containsEntry("coordinator.memory", "1040MB")
        .doesNotContainKey("hdfs.dfs.heartbeat.interval");
    assertThat(ClusterSizing.deriveSettings(400, 220))
        .containsEntry("server:log.directory-check-interval", "400ms")
        .doesNotContainKey("hdfs.dfs.heartbeat.interval");
    assertThat(ClusterSizing.deriveSettings(2000, 800))
        .containsOnly(
            Map.entry("coordinator.memory", "16384MB"),
            Map.entry("server:log.directory-check-interval", "1000ms"),
            Map.entry("hdfs.dfs.heartbeat.interval", "400ms"),
            Map.entry("hdfs.dfs.namenode.stale.datanode.interval", "4000"));
  }

  @Test
  void scrapesEveryNodeAndSendsTokenOnlyWithTls() throws IOException {
    runDeploy(FOUR_HOSTS, "--insecure", "--set=security.ca-file=/etc/froe/ca.pem");

    String[] jobs =
        Files.readString(directory.resolve("site/prometheus.yml")).split("job_name: ", -1);
    assertThat(jobs)
        .hasSize(7)
        .filteredOn(job -> job.contains("authorization"))
        .hasSize(2)
        .allMatch(job -> job.matches("(?s)froe-(server|coordinator)\n +scheme: https.*"));
    assertThat(jobs)
        .anySatisfy(
            job -> assertThat(job).contains("/prom", "\"a1:8094\"", "instance: \"namenode-0\""));
  }

  @Test
  void usesExistingHdfsAndZooKeeper() throws IOException {
    runDeploy(
        "a1 a server server coordinator",
        "--insecure",
        "--set=store.namenodes=hdfs1:8020",
        "--set=zookeeper.endpoints=zk1:2181");

    assertThat(readConfig("a1", "server-1"))
        .containsEntry("node.port", "8089")
        .containsEntry("store.namenodes", "hdfs1:8020")
        .containsEntry("zookeeper.endpoints", "zk1:2181");
  }

  @Test
  void refusesUnprotectedDeploymentAndWritesNothing() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runDeploy(FOUR_HOSTS))
        .withMessageContaining("--insecure");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runDeploy(FOUR_HOSTS, "--set=security.ca-file=/etc/froe/ca.pem"))
        .withMessageContaining("hdfs.hadoop.security.authentication");
    assertThat(directory.resolve("site")).doesNotExist();
  }

  @Test
  void skipsColumnNamesOfSpreadsheetExport() throws IOException {
    runDeploy("Host,Rack\r\na1,a\r\nb1,b\r\nc1,c\r\n", "--insecure");

    assertThat(directory.resolve("site/endpoints")).hasContent("a1:8086,b1:8086,c1:8086");
  }

  @Test
  void namesLineOfInvalidHost() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runDeploy("a1 a server\n../etc b datanode"))
        .withMessageContainingAll("line 2", "../etc");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runDeploy("a1 a sevrer"))
        .withMessageContainingAll("line 1", "unknown role 'sevrer'");
  }

  @Test
  void acceptsAppendedHostButNotRenumbering() throws IOException {
    runDeploy(FOUR_HOSTS, "--insecure");
    runDeploy(FOUR_HOSTS + "c2 c", "--insecure");

    assertThat(readConfig("c2", "datanode-4")).containsEntry("node.rack", "c");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> runDeploy("c2 c\n" + FOUR_HOSTS, "--insecure"))
        .withMessageContaining("renames or removes");
  }

  @Test
  void keepsTheControlRolesWhenAHostInANewRackIsAppended() throws IOException {
    String hosts = "a1 a\na2 a\nb1 b\nb2 b\n";
    runDeploy(hosts, "--insecure");

    runDeploy(hosts + "c1 c", "--insecure");

    assertThat(directory.resolve("site/c1").toFile().list())
        .containsExactlyInAnyOrder("froe-nodes", "server-4.properties", "datanode-4.properties");
  }

  @Test
  void keepsFiveJournalNodesWithAtMostTwoInARack() throws IOException {
    String hosts = "a1 a\na2 a\na3 a\nb1 b\nb2 b\nc1 c\n";
    for (String layout : List.of(hosts, hosts + "d1 d")) {
      runDeploy(layout, "--insecure");

      assertThat(readConfig("a1", "namenode-0").get("namenode.journal-endpoints"))
          .matches("a1:\\d+,a2:\\d+,b1:\\d+,b2:\\d+,c1:\\d+");
    }
  }

  private void runDeploy(String hosts, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--hosts=" + Files.writeString(directory.resolve("hosts"), hosts));
    arguments.add("--output-dir=" + directory.resolve("site"));
    DeployCommand command =
        CommandLine.populateCommand(new DeployCommand(), arguments.toArray(String[]::new));
    assertThat(command.call()).isZero();
  }

  private Map<String, String> readConfig(String host, String node) throws IOException {
    Path file = directory.resolve("site").resolve(host).resolve(node + ".properties");
    return ConfigFiles.readSettings(file).getExplicitValues();
  }
}
