package io.froe.bench.latency;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.gson.Gson;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.cluster.GoogleClientDriver;
import io.froe.bench.driver.CellLayout;
import io.froe.bench.load.DataOptions;
import io.froe.bench.load.LoadRunner;
import io.froe.bench.load.LoadRunner.Plan;
import io.froe.bench.load.OutputOptions;
import io.froe.bench.load.RowFormat;
import io.froe.bench.load.WriteLedger;
import io.froe.client.FroeClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench latency} command. */
@Command(
    name = "latency",
    description = {
      "Writes and reads a new table of a running cluster at a fixed rate, and prints the latencies",
      "of each second as a JSON line. At the end it verifies every acknowledged write."
    },
    showDefaultValues = true,
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  froe bench latency --endpoints host-1:8086 --proxy 127.0.0.1:8080"
    })
public final class LatencyCommand implements Callable<Integer> {
  private static final int BATCH_SIZE = 100;
  private static final int READ_ROW_COUNT = 10_000;
  private static final Duration WINDOW = Duration.ofSeconds(1);

  @Mixin private final DataOptions dataOptions = new DataOptions();

  @Option(names = "--endpoints", required = true, split = ",", description = "Some servers.")
  private List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--proxy",
      description = "A load balancer, to which Google's client sends the same load.")
  private String proxyEndpoint = "";

  @Option(names = "--table", description = "A new table. It is not deleted.")
  private String tableId = "latency";

  @Option(names = "--ranges", description = "Number of ranges.")
  private int rangeCount = 160;

  @Option(names = "--rate", description = "Batches of 100 rows per second, and as many reads.")
  private int requestRate = 100;

  @Option(names = "--stop-file", description = "Ends the load when it exists.")
  private Path stopFile = Path.of("stop");

  private final Map<String, LoadRunner> loadsByName = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    checkArgument(rangeCount > 0 && requestRate > 0, "--ranges and --rate must be positive");
    if (!proxyEndpoint.isEmpty()) {
      GoogleClientDriver.checkEnvironment();
    }
    RowFormat format = dataOptions.createRowFormat();
    try (FroeDriver direct =
            new FroeDriver(FroeClient.create(endpoints), tableId, CellLayout.SINGLE_CELL);
        FroeDriver proxied =
            proxyEndpoint.isEmpty()
                ? null
                : GoogleClientDriver.createDriver(
                    FroeClient.create(endpoints), proxyEndpoint, tableId, CellLayout.SINGLE_CELL)) {
      direct.createTable(RowFormat.createSplitKeys(rangeCount));
      WriteLedger ledger = new WriteLedger(direct, format);
      int rowCount = ledger.writeRows(IntStream.range(0, READ_ROW_COUNT).toArray()).join();
      if (rowCount != READ_ROW_COUNT) {
        throw new IOException("wrote rowCount=" + rowCount + ", expected " + READ_ROW_COUNT);
      }
      startLoads("direct", direct, ledger, format);
      if (proxied != null) {
        startLoads("proxied", proxied, ledger, format);
      }
      printWindows();
      loadsByName.values().forEach(LoadRunner::stop);
      WriteLedger.Verification verification = ledger.verifyTable();
      System.err.println(verification.describeOutcome());
      return verification.isCorrect() ? 0 : 1;
    }
  }

  private void startLoads(String name, FroeDriver driver, WriteLedger ledger, RowFormat format) {
    loadsByName.put(
        name + "_writes",
        LoadRunner.start(
            Plan.createOpenLoop(BATCH_SIZE, (double) BATCH_SIZE * requestRate, 1),
            index ->
                ledger.writeRows(
                    driver,
                    ThreadLocalRandom.current()
                        .ints(BATCH_SIZE, 0, dataOptions.deviceCount)
                        .toArray())));
    loadsByName.put(
        name + "_reads",
        LoadRunner.start(
            Plan.createOpenLoop(1, requestRate, 1),
            index -> {
              int device = (int) (index % READ_ROW_COUNT);
              byte[] key = format.createKey(device, /* time= */ device);
              return driver
                  .readRow(key)
                  .thenAccept(value -> ledger.checkRow(key, value))
                  .thenApply(unused -> 1);
            }));
  }

  private void printWindows() {
    Gson gson = OutputOptions.createGson();
    long endNanos = System.nanoTime();
    while (!Files.exists(stopFile)) {
      sleepUninterruptibly(WINDOW);
      long startNanos = endNanos;
      endNanos = System.nanoTime();
      Map<String, Object> line = new LinkedHashMap<>();
      line.put("ended_at", System.currentTimeMillis() / 1e3);
      for (Map.Entry<String, LoadRunner> load : loadsByName.entrySet()) {
        line.put(
            load.getKey(), load.getValue().getLatencies().summarizeInterval(startNanos, endNanos));
      }
      System.out.println(gson.toJson(line));
    }
  }
}
