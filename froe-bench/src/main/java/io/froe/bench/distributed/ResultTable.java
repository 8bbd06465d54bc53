package io.froe.bench.distributed;

import static io.froe.runtime.Failures.joinFuture;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.froe.bench.cluster.FroeDriver;
import io.froe.bench.driver.CellLayout;
import io.froe.bench.load.OutputOptions;
import io.froe.client.FroeClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A small table beside the loaded one, through which the generators and {@code bench fault}
 * communicate. Each row holds one result as JSON. Thread-safe.
 */
final class ResultTable {
  private static final Gson GSON = OutputOptions.createGson();
  private static final byte[] STOP_KEY = "stop".getBytes(UTF_8);

  private final FroeDriver driver;
  private final AtomicInteger resultCount = new AtomicInteger();

  ResultTable(FroeClient client, String loadedTableId) {
    driver = new FroeDriver(client, loadedTableId + "-results", CellLayout.SINGLE_CELL);
  }

  String getTableName() {
    return driver.getTableName();
  }

  void createTable() throws IOException {
    driver.createTable(List.of());
  }

  CompletableFuture<?> writeResult(String step, int generatorIndex, Object result) {
    String key = "%s/%d/%09d".formatted(step, generatorIndex, resultCount.getAndIncrement());
    return driver.writeRow(key.getBytes(UTF_8), GSON.toJson(result).getBytes(UTF_8));
  }

  /** Returns one generator's results of {@code step}, oldest first. */
  <T> List<T> readResults(String step, int generatorIndex, Class<T> type) throws IOException {
    String prefix = step + "/" + generatorIndex + "/";
    List<T> results = new ArrayList<>();
    joinFuture(
        driver.scanRows(
            prefix.getBytes(UTF_8),
            (prefix + "~").getBytes(UTF_8),
            /* rowLimit= */ 0,
            (key, value) -> results.add(GSON.fromJson(new String(value, UTF_8), type))));
    return results;
  }

  void requestStop() throws IOException {
    joinFuture(driver.writeRow(STOP_KEY, STOP_KEY));
  }

  /** Completes with false if the table cannot be read. */
  CompletableFuture<Boolean> checkStopRequest() {
    return driver.readRow(STOP_KEY).handle((value, failure) -> failure == null && value.length > 0);
  }
}
