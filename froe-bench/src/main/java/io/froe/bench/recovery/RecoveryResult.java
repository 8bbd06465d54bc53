package io.froe.bench.recovery;

import io.froe.bench.driver.TableDriver;
import io.froe.bench.load.LatencyLog.Summary;
import io.froe.bench.load.WriteLedger.Verification;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one recovery run. Times are seconds since the fault.
 *
 * @param firstWriteSeconds until every affected range has acknowledged a write
 * @param logDeletedSeconds null if the store does not report it, or after the timeout
 * @param healCpuSeconds of all processes, from the fault until the heal, foreground load included
 * @param totalCpuSeconds of all processes, from the start of the load until the log's deletion
 * @param recoveredAfter the affected ranges, for requests that start after the heal
 * @param splitBytes produced by the surviving workers; above the backlog's if tasks were repeated
 * @param fencedSurvivorCount the servers that had no fault, but were recovered
 * @param peakMemoryBytes the highest value of each memory gauge on any survivor
 */
public record RecoveryResult(
    String system,
    long seed,
    int affectedRanges,
    TableDriver.Backlog backlog,
    double healSeconds,
    double firstWriteSeconds,
    @Nullable Double logDeletedSeconds,
    double healCpuSeconds,
    double totalCpuSeconds,
    List<Event> events,
    Latencies healthyBefore,
    Latencies healthyDuring,
    Latencies affectedBefore,
    Latencies recoveredAfter,
    long splitBytes,
    long fencedSurvivorCount,
    Map<String, Long> peakMemoryBytes,
    Verification verification,
    List<Sample> samples) {

  /** A fault, the end of a recovery phase, or an observation of the client. */
  public record Event(double seconds, String name) {}

  public record Latencies(Summary writes, Summary reads, Summary scans) {}

  /** The foreground requests that ended in the half second from {@code seconds}. */
  public record Sample(
      double seconds,
      long healthyWritesPerSecond,
      long affectedWritesPerSecond,
      double healthyP99Millis,
      double healthyReadP99Millis,
      double affectedReadP99Millis) {}
}
