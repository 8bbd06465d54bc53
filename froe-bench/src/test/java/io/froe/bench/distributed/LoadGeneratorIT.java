package io.froe.bench.distributed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.Progress;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.runtime.process.Polling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Two generators of {@code bench distributed} run every step on real processes, under {@code bench
 * fault}.
 */
@Tag("full")
final class LoadGeneratorIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String LOAD_ARGUMENTS =
      "--generators 2 --ranges 12 --steps STEADY,PEAK,CAPACITY,BACKLOG,WATCH --rate 2000"
          + " --read-rate 100 --batch-size 10 --concurrency 2 --warm-up 0 --duration 500ms"
          + " --victims 1 --backlog-writes 10000";

  private record Generator(FutureTask<Boolean> isCorrect, ByteArrayOutputStream output) {
    List<JsonObject> parseResults(String step) {
      String text = output.toString(UTF_8);
      return text.substring(0, text.lastIndexOf('\n') + 1)
          .lines()
          .map(line -> JsonParser.parseString(line).getAsJsonObject())
          .filter(line -> line.get("step").getAsString().equals(step))
          .map(line -> line.getAsJsonObject("result"))
          .toList();
    }

    JsonObject awaitResult(String step) throws IOException {
      Polling.pollUntil(TIMEOUT, () -> isCorrect.isDone() || !parseResults(step).isEmpty());
      assertThat(parseResults(step)).as("results of step=%s", step).isNotEmpty();
      return parseResults(step).get(0);
    }
  }

  @Test
  void reportsTheRecoveryOfEachLostRangeOnceAndVerifiesAllWrites(@TempDir Path directory)
      throws Exception {
    ClusterSpec spec =
        ClusterSpec.createBuilder(directory.resolve("cluster"))
            .setServerCount(3)
            .putSetting("server.memory", "1GB")
            .putSetting("balancer.enabled", "false")
            .putSetting("range.auto-split", "false")
            .build();

    try (LocalCluster cluster = LocalCluster.startCluster(spec)) {
      List<Generator> generators = List.of(startGenerator(cluster, 0), startGenerator(cluster, 1));
      Path markerFile = directory.resolve("fault-time");

      FaultResult result = injectFault(cluster, markerFile);

      double faultSeconds = Files.getLastModifiedTime(markerFile).toMillis() / 1e3;
      assertThat(result.affectedRanges()).isEqualTo(4);
      assertThat(result.backlog().writeCount()).isGreaterThan(10_000);
      assertThat(result.healSeconds()).isBetween(result.phaseSeconds().get("declared_dead"), 60.0);
      assertThat(result.formatReport()).contains("times that after the heal", "OK: ");
      for (Generator generator : generators) {
        JsonObject recovery = generator.awaitResult("recovery");
        assertThat(recovery.get("range_count").getAsInt()).isEqualTo(2);
        assertThat(recovery.get("writable_at").getAsDouble())
            .isBetween(faultSeconds, recovery.get("healed_at").getAsDouble());
        assertThat(recovery.get("healthy_max_server").getAsString()).isIn("server-1", "server-2");
      }

      for (Generator generator : generators) {
        assertThat(generator.isCorrect().get()).isTrue();
        for (String step : List.of("create", "steady", "peak", "capacity", "backlog", "recovery")) {
          assertThat(generator.parseResults(step)).as("results of step=%s", step).hasSize(1);
        }
      }
    }
  }

  /** Creates {@code markerFile} just before the kill. */
  private static FaultResult injectFault(LocalCluster cluster, Path markerFile) throws IOException {
    FaultOptions options = new FaultOptions();
    options.generatorCount = 2;
    options.command =
        "touch '"
            + markerFile
            + "' && kill -9 "
            + cluster.findProcess("server-0").orElseThrow().pid();
    options.backlog = "1MB";
    options.timeBefore = "5s";
    options.timeout = TIMEOUT.toSeconds() + "s";
    try (FroeClient client =
        FroeClient.create(cluster.getServerEndpoints(), cluster.getSettings())) {
      return new FaultRun(options, client, new Progress(System.err)).measureFault();
    }
  }

  private static Generator startGenerator(LocalCluster cluster, int index) {
    DistributedOptions options =
        CommandLine.populateCommand(
            new DistributedOptions(), (LOAD_ARGUMENTS + " --endpoints unused").split(" ", -1));
    options.generatorIndex = index;

    DataOptions data =
        CommandLine.populateCommand(new DataOptions(), "--seed", "1", "--devices", "10000");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    FutureTask<Boolean> isCorrect =
        new FutureTask<>(
            () -> {
              try (FroeClient client =
                  FroeClient.create(cluster.getServerEndpoints(), cluster.getSettings())) {
                return new LoadGenerator(
                        options,
                        new TableSlice(options, client, data.createRowFormat(), data.deviceCount),
                        new ResultTable(client, options.tableId),
                        new PrintStream(output, true, UTF_8),
                        new Progress(System.err))
                    .runSteps();
              }
            });
    new Thread(isCorrect, "generator-" + index).start();
    return new Generator(isCorrect, output);
  }
}
