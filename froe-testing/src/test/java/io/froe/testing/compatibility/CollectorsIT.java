package io.froe.testing.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.gson.JsonElement;
import io.froe.cli.Main;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.protocol.prometheus.QueryResult;
import io.froe.protocol.prometheus.TimeSeries;
import io.froe.runtime.Environment;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.PortRange;
import io.froe.testing.cluster.TestClusters;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.xerial.snappy.Snappy;

/** Runs real collectors against a cluster, through HAProxy. */
@Tag("full")
final class CollectorsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> QUERIES =
      List.of(
          "up",
          "rate(process_cpu_time_ns_total[5s])",
          "max by (area) (jvm_memory_used_bytes{id=~'G1.*|Meta.+', id!='G1 Old Gen'})",
          "count by (instance) ({__name__=~'froe_memory.*', budget!~'re.*', absent=''})",
          "max_over_time(froe_memory_used_bytes{budget='memtables'}[3s] offset 2s)");

  private static Path directory;
  private static LocalCluster cluster;
  private static LoadBalancer balancer;
  private CollectorClient froe;

  @BeforeAll
  static void startCluster() throws IOException {
    directory = TestClusters.createDirectory(CollectorsIT.class);
    cluster =
        LocalCluster.startCluster(
            ClusterSpec.createBuilder(directory.resolve("cluster"))
                .setDataNodeCount(3)
                .setCoordinatorCount(1)
                .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
                .putSetting("server.memory", "512MB")
                .build());
    balancer = LoadBalancer.startForCollectors(directory, cluster.getNodes(Role.SERVER));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    balancer.close();
  }

  @BeforeEach
  void startStoppedNodes() throws IOException {
    TestClusters.startStoppedNodes(cluster);
    froe = new CollectorClient(balancer.getCollectorEndpoint());
  }

  @Test
  void collectorsLoseNoSampleWhenServersAreKilled() throws IOException {
    createTable("kills");
    long startSeconds = Instant.now().getEpochSecond();
    String writerConfig =
        readExampleConfig().replace("=monitoring", "=kills").replaceAll("(?s)remote_read.*", "");
    String readerConfig =
        "remote_read: [{url: '%s/api/v1/read?table=kills', read_recent: true}]"
            .formatted(froe.url());
    try (CollectorProcess writer = CollectorProcess.startPrometheus(directory, writerConfig);
        CollectorProcess reader = CollectorProcess.startPrometheus(directory, readerConfig);
        CollectorProcess vmagent =
            CollectorProcess.startVmagent(directory, froe.url() + "/api/v1/write?table=kills");
        ChildProcess senders =
            startProgram(
                "senders",
                "froe-testing/src/test/collector-programs/senders/Senders.java",
                froe.url(),
                "kills")) {
      for (CollectorProcess collector : List.of(writer, reader, vmagent)) {
        collector.awaitReady();
      }
      senders.waitForOutput(lines -> lines.contains("started"));
      Polling.waitUntil(
          "Prometheus writes", TIMEOUT, () -> !froe.readValues("kills", "up").isEmpty());
      // Each sender loses its connection, to whichever server that leads.
      int agentCount = feedAgent(vmagent, 0);
      for (Node server : cluster.getNodes(Role.SERVER)) {
        cluster.killNode(server.name());
        cluster.startNode(server.name());
        agentCount = feedAgent(vmagent, agentCount);
        cluster.awaitServing(TIMEOUT);
      }
      long endSeconds = Instant.now().getEpochSecond();
      try (Writer input = senders.getInput()) {
        input.write('\n');
      }

      int clientCount = Integer.parseInt(Iterables.getLast(senders.waitForSuccess()));
      assertThat(froe.readValues("kills", "client_value"))
          .isEqualTo(CollectorClient.createSequence(clientCount));
      assertThat(froe.readValues("kills", "sdk_value_seconds_count"))
          .containsExactly((double) clientCount);
      awaitSequence("kills", "agent_value", agentCount);
      comparePrometheusAnswers(writer.client, reader.client, startSeconds, endSeconds);
    }
  }

  @Test
  void readmeLeadsToAQueryOfCollectedMetrics() throws IOException {
    String readme = Files.readString(ClientTools.REPOSITORY.resolve("README.md"));
    List<String> commands =
        readme.replaceAll("(?s).*## Collect metrics.*?```sh\n(.*?)```.*", "$1").lines().toList();
    assertThat(commands)
        .hasSize(5)
        .startsWith("bin/froe cluster up --dir /tmp/froe")
        .endsWith("bin/froe cluster down --dir /tmp/froe");
    Path config = Files.writeString(directory.resolve("readme.yml"), readExampleConfig());
    try (PortRange port = PortRange.reservePorts(1)) {
      String script =
          String.join("\n", commands.subList(1, 4))
              .replace("examples/collectors/prometheus.yml", config.toString())
              .replace("=/tmp/froe", "=" + directory)
              .replace(":9090", ":" + port.getFirstPort());
      assertThat(runScript(script))
          .filteredOn(line -> line.matches("127.0.0.1:\\d+ +[1-9]\\d*\\.?\\d* *"))
          .map(line -> line.substring(0, line.indexOf(' ')))
          .hasSameElementsAs(Lists.transform(cluster.getNodes(Role.SERVER), Node::getHttpEndpoint));
    }
  }

  @Test
  void influxToolImportsAFile() throws IOException {
    createTable("imported");
    Path file =
        Files.writeString(
            directory.resolve("import.txt"),
            "# DDL\nCREATE DATABASE imported\n# DML\n# CONTEXT-DATABASE: imported\n"
                + String.join("\n", createLines("file", 0, 12_000))
                + "\n");
    String influx =
        ClientTools.getTool("influx")
            + " -host 127.0.0.1 -port "
            + URI.create(froe.url()).getPort();
    assertThat(
            runScript(
                "%1$s -import -precision ms -path %2$s && %1$s -execute 'show databases'"
                    .formatted(influx, file)))
        .contains("imported");
    assertThat(froe.readValues("imported", "file_value"))
        .isEqualTo(CollectorClient.createSequence(12_000));
  }

  @Test
  void kafkaFeedLosesNothingThroughRestartsOfBothSides() throws IOException {
    String invalidRecord = "topic value=";
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.produceRecords("lines", createLines("topic", 0, 50_000));
      try (ChildProcess feed = startFeed(broker)) {
        feed.waitForOutput(lines -> lines.toString().contains("status=503"));
        createTable("kafka");
        feed.waitForOutput(lines -> lines.toString().contains("committed recordCount"));
      }
      try (ChildProcess feed = startFeed(broker)) {
        broker.killAndRestart();
        cluster.killNodes(Lists.transform(cluster.getNodes(Role.SERVER), Node::name));
        List<String> records = new ArrayList<>(createLines("topic", 50_000, 80_000));
        records.add(1234, invalidRecord);
        // Fits Kafka's default limit of 1 MiB, but not with the headers of a rejection.
        records.add(2345, Strings.padStart(invalidRecord, (1 << 20) - 100, 'x'));
        broker.produceRecords("lines", records);
        feed.waitForOutput(lines -> lines.toString().contains("repeating a batch"));
        startStoppedNodes();
        awaitSequence("kafka", "topic_value", 80_000);
        assertThat(broker.readFirstRecord("lines.rejected")).contains(invalidRecord);
      }
    }
  }

  @Test
  void anAbandonedRequestDoesNotReplaceALaterWrite() throws IOException {
    createTable("late");
    String path = "/write?db=late&precision=s";
    Node paused = cluster.getNode("server-1");
    HostAndPort address = HostAndPort.fromString(paused.getHttpEndpoint());
    CollectorClient other = new CollectorClient(cluster.getNode("server-0").getHttpEndpoint());
    cluster.pauseNode(paused.name());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket
          .getOutputStream()
          .write(
              ("POST " + path + " HTTP/1.1\r\nContent-Length: 16\r\n\r\nm v=1 1700000000")
                  .getBytes(UTF_8));
    }
    cluster.resumeNode(paused.name());
    Polling.waitUntil(
        "the resumed server has ended the request",
        TIMEOUT,
        () ->
            new CollectorClient(paused.getHttpEndpoint()).postText(path, "n v=1").statusCode()
                == 204);
    // It was abandoned before the server read it, so it could have followed any other write.
    assertThat(
            Polling.pollUntil(
                Duration.ofSeconds(1), () -> !other.readValues("late", "m_v").isEmpty()))
        .isFalse();
  }

  @Test
  void eachStatusMakesItsSenderDropOnlyInvalidData() throws IOException {
    assertResponse(froe.postText("/write?db=statuses", "m v=1"), 503, "table create");
    assertResponse(froe.postText("/api/v1/labels?table=statuses", ""), 404, "table create");
    createTable("statuses");
    String lines = "/api/v2/write?bucket=statuses&precision=s";
    assertResponse(
        froe.postText(lines, "m v=1 1\nm v=x\nm v=2 99999999999\nm v=3 3"),
        400,
        "writtenCount=2 rejectedCount=2; line 2: .*; line 3: ");
    assertThat(froe.readValues("statuses", "m_v")).containsExactly(1.0, 3.0);
    assertResponse(froe.postText("/write", "m v=1"), 400, "name a table");
    assertResponse(froe.postText(lines + "x", "m v=1"), 400, "precision=sx");
    assertResponse(
        froe.postText(lines, "m v=1", "Content-Encoding", "gzip"), 400, "not valid gzip");

    byte[] oversized = new byte[65 << 20];
    assertResponse(froe.postBytes(lines, oversized), 413, "the body exceeds maxBytes");
    assertResponse(
        froe.postBytes(lines, compressGzip(oversized), "Content-Encoding", "gzip"),
        413,
        "decompressed body exceeds");
    String series = "/api/v1/write?table=statuses";
    assertResponse(
        froe.postBytes(series, Snappy.compress(oversized)), 400, "decompressed body exceeds");
    assertResponse(froe.postText(series, "m v=1"), 400, "not valid snappy");
    assertResponse(froe.postText(series, "x", "Content-Encoding", "zstd"), 415, "zstd");
    assertResponse(
        froe.postText(
            series,
            "x",
            "Content-Type",
            "application/x-protobuf;proto=io.prometheus.write.v2.Request"),
        415,
        "only remote write 1.0");

    String otlp = "/v1/metrics?table=statuses";
    String json =
        "{'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'name':'a.b','gauge':{'dataPoints':[{'timeUnixNano':'1','asDouble':2.5}]}}]}]}]}"
            .replace('\'', '"');
    assertResponse(froe.postText(otlp, json, "Content-Type", "application/json"), 200, "\\{}");
    assertThat(froe.readValues("statuses", "a_b")).containsExactly(2.5);
    assertResponse(
        froe.postText(otlp, "[".repeat(100_000), "Content-Type", "application/json"),
        400,
        "not OTLP's JSON");
  }

  @Test
  void theLastSampleOfARequestOfSeveralBatchesWins() throws IOException {
    createTable("large");
    String body =
        IntStream.range(-200_000, 1000)
            .mapToObj(value -> "m v=" + value + " " + Math.floorMod(value, 1000))
            .collect(Collectors.joining("\n"));
    assertResponse(
        froe.postBytes(
            "/write?db=large&precision=s",
            compressGzip(body.getBytes(UTF_8)),
            "Content-Encoding",
            "gzip"),
        204,
        "");
    assertThat(froe.readValues("large", "m_v")).isEqualTo(CollectorClient.createSequence(1000));
  }

  @Test
  void refusesPostingsThatCanNeverFitInMemory() throws IOException {
    createTable("postings");
    // It has the fields of a WriteRequest.
    QueryResult.Builder request = QueryResult.newBuilder();
    TimeSeries.Builder series = request.addSeriesBuilder();
    series.addLabelsBuilder().setName("__name__").setValue("m");
    for (int index = 0; index < 100; index++) {
      series.addLabelsBuilder().setName("t" + index).setValue("x");
    }
    // Each day has its own postings.
    for (int day = 0; day < 3000; day++) {
      series.addSamplesBuilder().setTimestampMillis(Duration.ofDays(day).toMillis());
    }

    assertResponse(
        froe.postBytes(
            "/api/v1/write?table=postings", Snappy.compress(request.build().toByteArray())),
        400,
        "send fewer new series");
  }

  @Test
  void answersConcurrentReadsThatFitInMemoryOnlyAlone() throws IOException {
    createTable("series");
    CollectorClient server = new CollectorClient(cluster.getNode("server-0").getHttpEndpoint());
    for (int part = 0; part < 10; part++) {
      String prefix = "m,padding=" + "x".repeat(400) + ",id=" + part + "-";
      String body =
          IntStream.range(0, 1000)
              .mapToObj(index -> prefix + index + " v=1 1")
              .collect(Collectors.joining("\n"));
      assertResponse(server.postText("/write?db=series&precision=s", body), 204, "");
    }
    String path = "/api/v1/series?table=series&limit=1&match%5B%5D=m_v";
    assertResponse(server.postText(path, ""), 200, "truncated");

    ExecutorService threads = Executors.newCachedThreadPool();
    List<CompletableFuture<HttpResponse<String>>> calls =
        IntStream.range(0, 16)
            .mapToObj(index -> Environment.submitTask(threads, () -> server.postText(path, "")))
            .toList();
    threads.shutdown();

    // A call that arrives while the budget is full gets no memory for its headers.
    assertThat(calls.stream().map(call -> call.join().body()))
        .allMatch(body -> body.contains("truncated") || body.contains("requiredBytes=65536"));
  }

  @Test
  void refusesAReadWhoseResponseDoesNotFitBesideItsSeries() throws IOException {
    createTable("oversized");
    CollectorClient server = new CollectorClient(cluster.getNode("server-0").getHttpEndpoint());
    String body =
        IntStream.range(0, 1000)
            .mapToObj(index -> "m,padding=" + "x".repeat(400) + ",id=" + index + " v=1 1")
            .collect(Collectors.joining("\n"));
    assertResponse(server.postText("/write?db=oversized&precision=s", body), 204, "");

    // Each selector charges its series to the reader, and their text to the response.
    assertResponse(
        server.postText("/api/v1/series?table=oversized", "match%5B%5D=m_v&".repeat(200)),
        400,
        "query.memory-fraction");

    // The reads that wait for another hold a part of its budget.
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      List<Future<HttpResponse<String>>> responses = new ArrayList<>();
      while (responses.size() < 3) {
        responses.add(
            threads.submit(
                () ->
                    server.postText(
                        "/api/v1/series?table=oversized", "match%5B%5D=m_v&".repeat(200))));
      }
      for (Future<HttpResponse<String>> response : responses) {
        assertResponse(Futures.getUnchecked(response), 400, "query.memory-fraction");
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static void assertResponse(
      HttpResponse<String> response, int status, String bodyPattern) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.body()).containsPattern(bodyPattern);
  }

  private static byte[] compressGzip(byte[] content) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(content);
    }
    return compressed.toByteArray();
  }

  private void comparePrometheusAnswers(
      CollectorClient writer, CollectorClient reader, long startSeconds, long endSeconds)
      throws IOException {
    Object[] allSamples = {"query", "{job='froe'}[1h]", "time", endSeconds};
    Polling.waitUntil(
        "Froe has each sample that Prometheus has",
        TIMEOUT,
        () ->
            fetchResults(reader, "query", allSamples)
                .equals(fetchResults(writer, "query", allSamples)));
    for (String query : QUERIES) {
      // The last scrapes may not have been committed during the comparison above.
      Object[] form = {"query", query, "start", startSeconds, "end", endSeconds - 3, "step", 0.7};
      assertThat(fetchResults(reader, "query_range", form))
          .as(query)
          .isNotEmpty()
          .isEqualTo(fetchResults(writer, "query_range", form));
    }
    Object[] form = {"match[]", "jvm_memory_used_bytes{area='heap'}", "match[]", "up"};
    for (String path : List.of("/api/v1/series", "/api/v1/labels")) {
      assertThat(froe.fetchData(path + "?table=kills", form).getAsJsonArray())
          .containsExactlyInAnyOrderElementsOf(writer.fetchData(path, form).getAsJsonArray());
    }
    assertThat(froe.fetchData("/api/v1/label/site/values?table=kills"))
        .hasToString("[\"a b,c=d\"]");
  }

  private static Set<String> fetchResults(CollectorClient prometheus, String call, Object[] form)
      throws IOException {
    return Streams.stream(
            prometheus
                .fetchData("/api/v1/" + call, form)
                .getAsJsonObject()
                .getAsJsonArray("result"))
        .map(JsonElement::toString)
        .collect(Collectors.toSet());
  }

  /** Sends vmagent further values for about 3 s, and returns their total number. */
  private static int feedAgent(CollectorProcess vmagent, int firstValue) throws IOException {
    int endValue = firstValue + 1000;
    for (List<String> lines : Lists.partition(createLines("agent", firstValue, endValue), 20)) {
      assertThat(
              vmagent.client.postText("/write?precision=ms", String.join("\n", lines)).statusCode())
          .isEqualTo(204);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    return endValue;
  }

  private void awaitSequence(String table, String metric, int count) throws IOException {
    Polling.pollUntil(TIMEOUT, () -> froe.readValues(table, metric).size() >= count);
    assertThat(froe.readValues(table, metric)).isEqualTo(CollectorClient.createSequence(count));
  }

  private static List<String> createLines(String measurement, int firstValue, int endValue) {
    return IntStream.range(firstValue, endValue)
        .mapToObj(value -> measurement + " value=" + value + " " + (1_700_000_000_000L + value))
        .toList();
  }

  private String readExampleConfig() throws IOException {
    return Files.readString(ClientTools.REPOSITORY.resolve("examples/collectors/prometheus.yml"))
        .replace("http://localhost:8087", froe.url())
        .replaceAll(
            "targets: .*",
            "targets: "
                + Lists.transform(
                    cluster.getNodes(Role.SERVER), node -> '"' + node.getHttpEndpoint() + '"'));
  }

  private ChildProcess startFeed(KafkaBroker broker) throws IOException {
    return startProgram(
        "kafka",
        "examples/kafka/src/main/java/KafkaFeed.java",
        broker.getEndpoint(),
        "lines",
        froe.url() + "/write?db=kafka&precision=ms");
  }

  private static ChildProcess startProgram(String tool, String source, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            ClientTools.createJavaCommand(
                ClientTools.readClassPath(tool),
                ClientTools.REPOSITORY.resolve(source).toString()));
    command.addAll(List.of(arguments));
    return new ChildProcess(directory, tool, command, Map.of());
  }

  private static void createTable(String name) throws IOException {
    runScript("bin/froe table create " + name + " --metrics");
  }

  /** Runs shell commands in which {@code bin/froe} is this build, with this cluster. */
  private static List<String> runScript(String script) throws IOException {
    String launcher =
        "function bin/froe { '"
            + String.join("' '", ClientTools.createTestCommand(Main.class, List.of()))
            + "' \"$@\"; }\n";
    try (ChildProcess shell =
        new ChildProcess(
            directory,
            "shell",
            List.of("bash", "-c", launcher + script),
            Map.of("FROE_ENDPOINT", cluster.getServerEndpoints().get(0)))) {
      return shell.waitForSuccess();
    }
  }
}
