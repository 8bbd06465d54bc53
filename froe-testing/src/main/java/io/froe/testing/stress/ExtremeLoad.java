package io.froe.testing.stress;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.rpc.server.GrpcTransport;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.process.DaemonThreads;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Runs {@link ExtremeClient}s in a JVM of their own, whose collector pauses no other client.
 *
 * @param serverMemoryBytes the {@code server.memory} to which the requests are scaled
 */
public record ExtremeLoad(
    List<String> endpoints,
    String tableName,
    long serverMemoryBytes,
    int clientCount,
    long seed,
    Duration duration) {

  /** The counts of the outcomes, and whether all were among the documented ones. */
  public record Result(boolean isValid, String report) {}

  /** Blocks until the load has ended. */
  public Result runProcess() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + (256 + clientCount * Math.min(1024, serverMemoryBytes >> 21)) + "m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                ExtremeLoad.class.getName(),
                String.join(",", endpoints),
                tableName,
                Long.toString(serverMemoryBytes),
                Integer.toString(clientCount),
                Long.toString(seed),
                duration.toString())
            .redirectErrorStream(true)
            .start();
    String report = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.onExit().join().exitValue() == 0, report);
  }

  /** Takes the components of the record, in their order. */
  public static void main(String[] arguments) {
    ExtremeLoad load =
        new ExtremeLoad(
            Splitter.on(',').splitToList(arguments[0]),
            arguments[1],
            Long.parseLong(arguments[2]),
            Integer.parseInt(arguments[3]),
            Long.parseLong(arguments[4]),
            Duration.parse(arguments[5]));
    Map<String, Integer> countsByOutcome = load.runClients();
    countsByOutcome.forEach((outcome, count) -> System.out.printf("%6d  %s%n", count, outcome));
    System.exit(countsByOutcome.keySet().stream().anyMatch(key -> key.contains("WRONG")) ? 1 : 0);
  }

  private Map<String, Integer> runClients() {
    StressTable table =
        new StressTable(FroeClient.create(endpoints).withTimeout(ExtremeClient.TIMEOUT), tableName);
    List<Channel> channels = List.copyOf(openChannels(endpoints, /* windowBytes= */ 8 << 20));
    List<Channel> smallWindowChannels =
        List.copyOf(openChannels(endpoints, /* windowBytes= */ 16 << 10));
    MemoryPlan plan =
        MemoryPlan.createFrom(
            Settings.DEFAULTS.withValue(RuntimeSettings.SERVER_MEMORY, serverMemoryBytes + "B"));
    Map<String, Integer> countsByOutcome = new ConcurrentSkipListMap<>();
    new SplittableRandom(seed)
        .longs(clientCount)
        .mapToObj(value -> new ExtremeClient(table, channels, smallWindowChannels, plan, value))
        .map(
            client ->
                DaemonThreads.startThread("extreme", () -> sendRequests(client, countsByOutcome)))
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
    return countsByOutcome;
  }

  private void sendRequests(ExtremeClient client, Map<String, Integer> countsByOutcome) {
    long endNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      ExtremeClient.Kind kind = client.drawKind();
      String outcome = "OK";
      try {
        client.sendRequest(kind);
      } catch (StatusRuntimeException e) {
        outcome = describeFailure(e.getStatus().getCode(), e);
      } catch (FroeException e) {
        outcome = describeFailure(Status.fromCodeValue(e.getStatus().getCode()).getCode(), e);
      } catch (IOException | RuntimeException e) {
        outcome = "WRONG " + e;
      }
      countsByOutcome.merge(kind + " " + outcome, 1, Integer::sum);
    }
  }

  /** A permanent refusal must name its limit. */
  static String describeFailure(Status.Code code, Exception failure) {
    String message = String.valueOf(failure.getMessage());
    boolean isDocumented =
        switch (code) {
          case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED -> true;
          case INVALID_ARGUMENT, FAILED_PRECONDITION ->
              message.matches("(?s).*(limit|max\\w+=|expected 1 to).*");
          case UNKNOWN -> message.contains("may have been applied");
          default -> false;
        };
    return isDocumented ? code.name() : "WRONG " + failure;
  }

  static List<ManagedChannel> openChannels(List<String> endpoints, int windowBytes) {
    return endpoints.stream()
        .map(
            endpoint ->
                NettyChannelBuilder.forTarget("dns:///" + endpoint)
                    .usePlaintext()
                    .proxyDetector(target -> null)
                    .disableRetry()
                    .maxInboundMessageSize(GrpcTransport.MAX_MESSAGE_BYTES)
                    .flowControlWindow(windowBytes)
                    .build())
        .toList();
  }
}
