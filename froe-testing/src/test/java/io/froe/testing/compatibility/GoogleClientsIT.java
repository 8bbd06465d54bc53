package io.froe.testing.compatibility;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static io.froe.testing.compatibility.ClientTools.ENDPOINT_VARIABLE;
import static io.froe.testing.compatibility.ClientTools.REPOSITORY;
import static io.froe.testing.compatibility.ClientTools.createJavaCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.Mutation.DeleteFromRow;
import com.google.common.net.HostAndPort;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.daemon.config.Role;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.Failures;
import io.froe.runtime.Settings;
import io.froe.runtime.process.PortRange;
import io.froe.testing.cluster.TestClusters;
import io.froe.testing.query.SampleTable;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Google's clients, tests and emulator against one cluster. Each client is a child process. */
@Tag("full")
final class GoogleClientsIT {
  private static final int SAMPLE_COUNT = 120;
  private static final String SCAN_PROGRAMS = REPOSITORY + "/froe-testing/src/test/scan-programs/";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static List<String> expectedScanLines;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(directory.resolve("cluster"))
                .setServerCount(3)
                .setDataNodeCount(3)
                .setCoordinatorCount(1)
                .putSetting("server.memory", "1GB")
                .build());
    expectedScanLines = ScanTable.createTable(cluster.getServerEndpoints());
    try (FroeClient client = FroeClient.create(cluster.getServerEndpoints())) {
      client.createTable(SampleTable.createTableRequest().build()).join();
      for (int index = 0; index < 200; index++) {
        client.mutateRows(SampleTable.createWrite(index, 50)).join();
      }
    }
  }

  @AfterAll
  static void deleteCluster() throws IOException {
    cluster.deleteCluster();
  }

  @BeforeEach
  void restartKilledServers() throws IOException {
    TestClusters.startStoppedNodes(cluster);
  }

  @Test
  void javaClientSurvivesDeathOfItsServer() throws IOException {
    try (LoadBalancer balancer = startLoadBalancer()) {
      checkExample(
          balancer,
          createJavaCommand(ClientTools.readClassPath("java"), getJavaExample("java")),
          Map.of(ENDPOINT_VARIABLE, balancer.getEndpoint()));
    }
  }

  @Test
  void hbaseAdapterSurvivesDeathOfItsServer() throws IOException {
    try (LoadBalancer balancer = startLoadBalancer()) {
      checkExample(
          balancer, createHbaseCommand(getJavaExample("hbase"), balancer.getEndpoint()), Map.of());
    }
  }

  @Test
  void pythonClientSurvivesDeathOfItsServer() throws IOException {
    try (LoadBalancer balancer = startLoadBalancer()) {
      checkExample(
          balancer,
          createScriptExampleCommand("python"),
          Map.of(ENDPOINT_VARIABLE, balancer.getEndpoint()));
    }
  }

  @Test
  void nodeClientSurvivesDeathOfItsServer() throws IOException {
    try (LoadBalancer balancer = startLoadBalancer()) {
      checkExample(
          balancer, createScriptExampleCommand("node"), createVariables(balancer.getEndpoint()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "hbase", "python-classic", "python-async", "node"})
  void scansManyResponsesAndRowsLargerThanOneResponse(String api) throws IOException {
    try (LoadBalancer balancer = startLoadBalancer()) {
      String endpoint = balancer.getEndpoint();
      List<String> command =
          switch (api) {
            case "java" ->
                createJavaCommand(ClientTools.readClassPath(api), SCAN_PROGRAMS + "JavaScan.java");
            case "hbase" -> createHbaseCommand(SCAN_PROGRAMS + "HbaseScan.java", endpoint);
            case "node" -> List.of("node", SCAN_PROGRAMS + "scan.js");
            default ->
                List.of(
                    ClientTools.getTool("python") + "/bin/python",
                    SCAN_PROGRAMS + "scan.py",
                    api.substring("python-".length()));
          };
      Map<String, String> variables = api.equals("hbase") ? Map.of() : createVariables(endpoint);

      try (ChildProcess program = new ChildProcess(directory, api, command, variables)) {
        assertThat(program.waitForSuccess()).isEqualTo(expectedScanLines);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"java", "python", "node"})
  void queryContinuesAfterDeathOfItsServer(String api) throws IOException {
    String programs = REPOSITORY + "/froe-testing/src/test/query-programs/";
    List<String> command =
        new ArrayList<>(
            switch (api) {
              case "java" ->
                  createJavaCommand(ClientTools.readClassPath(api), programs + "JavaQuery.java");
              case "node" -> List.of("node", programs + "query.js");
              default ->
                  List.of(ClientTools.getTool("python") + "/bin/python", programs + "query.py");
            });
    String samples =
        " FROM UNPACK((SELECT site, m['v'] AS v FROM samples(with_history => TRUE))) WHERE site >= @site";
    // The padding makes the result larger than all buffers between the server and the program.
    command.add("SELECT TO_INT64(v) AS n, '" + "x".repeat(8000) + "', _timestamp" + samples);
    command.add(
        "SELECT COUNT(*) AS n, AVG(TO_INT64(v)), [STRUCT(TRUE AS b)], CURRENT_DATE, NULL"
            + samples);
    command.add("SELECT -1 AS n, * FROM samples(with_history => TRUE) WHERE site = @site LIMIT 1");
    command.add("SELECT 1 AS n FROM samples WHERE site < @site");
    try (LoadBalancer balancer = startLoadBalancer();
        ChildProcess program =
            new ChildProcess(
                directory,
                api,
                command,
                Map.of(
                    ENDPOINT_VARIABLE,
                    balancer.getEndpoint(),
                    "NODE_PATH",
                    ClientTools.getTool("node") + "/node_modules"))) {
      program.waitForOutput(lines -> !lines.isEmpty());
      String server = balancer.findLatestServer();
      cluster.killNode(server);
      program.getInput().close();

      assertThat(program.waitForSuccess().stream().map(Long::valueOf).sorted().toList())
          .isEqualTo(LongStream.rangeClosed(-1, 10_000).boxed().toList());
      assertThat(balancer.findLatestServer()).isNotEqualTo(server);
    }
  }

  @Test
  void hbaseAdapterReturnsOnlyTheRowsThatAFuzzyFilterMatches() throws IOException {
    List<String> command =
        createHbaseCommand(SCAN_PROGRAMS + "HbaseFuzzyScan.java", getServerEndpoint());

    try (ChildProcess program = new ChildProcess(directory, "fuzzy", command, Map.of())) {
      assertThat(program.waitForSuccess()).containsExactly("device-00000", "device-01000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"python", "node"})
  void packageMakesRetriedWritesApplyOnce(String language) throws IOException {
    MutateRowRequest.Builder deletion =
        MutateRowRequest.newBuilder()
            .setTableName("projects/froe/instances/examples/tables/" + language)
            .setRowKey(copyFromUtf8("retried"));
    deletion.addMutationsBuilder().setDeleteFromRow(DeleteFromRow.getDefaultInstance());
    MutateRowRequest.Builder replacement = deletion.clone();
    replacement
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("samples")
        .setColumnQualifier(copyFromUtf8("value"))
        .setTimestampMicros(1000)
        .setValue(copyFromUtf8("replacement"));

    try (FroeClient client = FroeClient.create(cluster.getServerEndpoints());
        LostResponseProxy proxy =
            new LostResponseProxy(
                getServerEndpoint(), () -> client.mutateRow(replacement.build()).join());
        ChildProcess example =
            new ChildProcess(
                directory,
                language,
                createScriptExampleCommand(language),
                createVariables(proxy.getEndpoint()))) {
      try (Writer input = example.getInput()) {
        writeLines(input, List.of("retried deleted"));
      }
      assertThat(example.waitForSuccess()).startsWith("retried replacement");
      client.mutateRow(deletion.build()).join();
    }
  }

  @Test
  void interceptorMakesRetriedWritesApplyOnce() throws IOException {
    try (ChildProcess program =
        new ChildProcess(
            directory,
            "lost-responses",
            ClientTools.createTestCommand(LostResponseProgram.class, List.of()),
            Map.of(ENDPOINT_VARIABLE, getServerEndpoint()))) {
      assertThat(program.waitForSuccess())
          .containsSubsequence("plain UNKNOWN", "plain 6", "tokens 6")
          .filteredOn(line -> line.startsWith("tokens"))
          .hasSize(1);
    }
  }

  @Test
  void keepsWriteThatFollowsAnInterruptedBatch() throws IOException {
    assertThat(runCancelledBatch(/* mayInterrupt= */ true, /* usesOtherClient= */ false))
        .contains("exists=true");
  }

  @Test
  void keepsWriteThatFollowsABatchCancelledWithoutAnInterrupt() throws IOException {
    assertThat(runCancelledBatch(/* mayInterrupt= */ false, /* usesOtherClient= */ false))
        .contains("exists=true");
  }

  @Test
  void keepsWriteOfAnotherClientThatFollowsABatchCancelledWithoutAnInterrupt() throws IOException {
    assertThat(runCancelledBatch(/* mayInterrupt= */ false, /* usesOtherClient= */ true))
        .contains("exists=true");
  }

  @Test
  void keepsWriteThatFollowsABatchCancelledAtTheStartOfItsRetry() throws IOException {
    assertThat(
            runCancelledBatch(
                /* mayInterrupt= */ true, /* usesOtherClient= */ false, /* cancelsRetry= */ true))
        .contains("exists=true");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/cancelled-bulk-erases-write.md",
      withExceptions = AssertionError.class)
  void keepsWriteOfAnotherClientThatFollowsABatchCancelledAtTheStartOfItsRetry()
      throws IOException {
    assertThat(
            runCancelledBatch(
                /* mayInterrupt= */ true, /* usesOtherClient= */ true, /* cancelsRetry= */ true))
        .contains("exists=true");
  }

  private static List<String> runCancelledBatch(boolean mayInterrupt, boolean usesOtherClient)
      throws IOException {
    return runCancelledBatch(mayInterrupt, usesOtherClient, /* cancelsRetry= */ false);
  }

  private static List<String> runCancelledBatch(
      boolean mayInterrupt, boolean usesOtherClient, boolean cancelsRetry) throws IOException {
    try (ChildProcess program =
        new ChildProcess(
            directory,
            "cancelled-batch",
            ClientTools.createTestCommand(
                CancelledBatchProgram.class,
                List.of(
                    String.valueOf(mayInterrupt),
                    String.valueOf(usesOtherClient),
                    String.valueOf(cancelsRetry))),
            Map.of(ENDPOINT_VARIABLE, getServerEndpoint()))) {
      return program.waitForSuccess();
    }
  }

  @Test
  void passesIntegrationTestsOfJavaClient() throws IOException {
    // The tests start an "emulator" with the arguments -host H -port P; this one is a proxy.
    Path configuration = directory.resolve("emulator.cfg");
    Files.writeString(
        configuration,
        LoadBalancer.createConfiguration("\"127.0.0.1:${PORT}\"", cluster.getNodes(Role.SERVER)));
    Path script = directory.resolve("emulator");
    Files.writeString(
        script,
        String.format(
            "#!/bin/sh\nPORT=$4 exec '%s' -f '%s'\n",
            ClientTools.getTool("haproxy"), configuration));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));

    try (ChildProcess tests =
        new ChildProcess(
            directory,
            "google-tests",
            createJavaCommand(
                ClientTools.readClassPath("google-tests"),
                "-Dbigtable.env=emulator",
                "-Dbigtable.emulator-path=" + script,
                REPOSITORY + "/froe-testing/src/test/google-tests/RunGoogleTests.java",
                Integer.toString(HostAndPort.fromString(getServerEndpoint()).getPort())),
            Map.of())) {
      assertThat(tests.waitForSuccess()).as(tests.describeFailure()).endsWith("passed=19 failed=0");
    }
  }

  @Test
  @SuppressWarnings("try") // The emulator is used through its port.
  void answersRandomRequestsAsTheEmulatorDoes() throws IOException {
    String executable = ClientTools.getTool("emulator").toString();
    try (PortRange port = PortRange.reservePorts(1);
        ChildProcess unusedEmulator =
            new ChildProcess(
                directory,
                "emulator",
                List.of(executable, "-host", "127.0.0.1", "-port", "" + port.getFirstPort()),
                Map.of());
        GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      LoadBalancer.waitForPort(port.getFirstPort());
      EmulatorComparison comparison =
          new EmulatorComparison(
              transport.getChannel(getServerEndpoint()),
              transport.getChannel("127.0.0.1:" + port.getFirstPort()));
      for (int seed = 1; seed <= Integer.getInteger("froe.comparison.seeds", 2); seed++) {
        comparison.compareAnswers(seed, 600);
      }
      assertThat(comparison.getNonEmptyReadCount()).isGreaterThan(300);
    }
  }

  @Test
  void describesItsServicesByReflection() throws IOException {
    CompletableFuture<ServerReflectionResponse> response = new CompletableFuture<>();
    try (GrpcTransport transport = GrpcTransport.create(Settings.DEFAULTS)) {
      ServerReflectionGrpc.newStub(transport.getChannel(getServerEndpoint()))
          .serverReflectionInfo(
              new StreamObserver<>() {
                @Override
                public void onNext(ServerReflectionResponse value) {
                  response.complete(value);
                }

                @Override
                public void onError(Throwable failure) {
                  response.completeExceptionally(failure);
                }

                @Override
                public void onCompleted() {}
              })
          .onNext(ServerReflectionRequest.newBuilder().setListServices("").build());
      assertThat(Failures.joinFuture(response).getListServicesResponse().getServiceList())
          .extracting(ServiceResponse::getName)
          .contains("google.bigtable.v2.Bigtable", "google.bigtable.admin.v2.BigtableTableAdmin");
    }
  }

  /** Feeds samples to an example, and kills the server that it is connected to in their middle. */
  private static void checkExample(
      LoadBalancer balancer, List<String> command, Map<String, String> variables)
      throws IOException {
    List<String> samples = new ArrayList<>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      samples.add(index % 10 + "-device-" + index + " value-" + index);
    }
    try (ChildProcess example = new ChildProcess(directory, "example", command, variables)) {
      try (Writer input = example.getInput()) {
        writeLines(input, samples.subList(0, SAMPLE_COUNT - 20));
        example.waitForOutput(lines -> lines.size() >= 20);
        String server = balancer.findLatestServer();
        cluster.killNode(server);
        writeLines(input, samples.subList(SAMPLE_COUNT - 20, SAMPLE_COUNT));
        example.waitForOutput(lines -> lines.size() >= SAMPLE_COUNT);
        assertThat(balancer.findLatestServer()).as("server after reconnect").isNotEqualTo(server);
      }
      samples.add("rows " + SAMPLE_COUNT);
      assertThat(example.waitForSuccess()).isEqualTo(samples);
    }
  }

  private static List<String> createHbaseCommand(String program, String endpoint)
      throws IOException {
    return createJavaCommand(
        ClientTools.readClassPath("hbase"),
        "@" + REPOSITORY + "/examples/hbase/jvm.options",
        program,
        endpoint);
  }

  private static List<String> createScriptExampleCommand(String language) {
    return language.equals("node")
        ? List.of("node", REPOSITORY + "/examples/node/telemetry.js")
        : List.of(
            ClientTools.getTool("python") + "/bin/python",
            REPOSITORY + "/examples/python/telemetry.py");
  }

  private static Map<String, String> createVariables(String endpoint) {
    return Map.of(
        ENDPOINT_VARIABLE, endpoint, "NODE_PATH", ClientTools.getTool("node") + "/node_modules");
  }

  private static void writeLines(Writer input, List<String> lines) throws IOException {
    input.write(String.join("\n", lines) + "\n");
    input.flush();
  }

  private static LoadBalancer startLoadBalancer() throws IOException {
    return new LoadBalancer(directory, cluster.getNodes(Role.SERVER));
  }

  private static String getServerEndpoint() {
    return cluster.getServerEndpoints().get(0);
  }

  private static String getJavaExample(String name) {
    return REPOSITORY + "/examples/" + name + "/src/main/java/Telemetry.java";
  }
}
