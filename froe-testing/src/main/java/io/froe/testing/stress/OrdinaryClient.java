package io.froe.testing.stress;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** Writes a small row and reads it back, at a fixed rate that no slow answer lowers. */
final class OrdinaryClient {
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int VALUE_BYTES = 100;

  /** The p99 of the writes and of the reads. A failure or a wrong value is an error. */
  record Latencies(int rowCount, long errorCount, double writeMillis, double readMillis) {
    @Override
    public String toString() {
      return "rows=%d errors=%d write_p99_ms=%.1f read_p99_ms=%.1f"
          .formatted(rowCount, errorCount, writeMillis, readMillis);
    }
  }

  private record Sample(boolean isCorrect, long writeNanos, long readNanos) {}

  private final StressTable table;
  private long nextRowIndex;

  OrdinaryClient(StressTable table) {
    this.table = table;
  }

  Latencies measureFor(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    return measureUntil(() -> System.nanoTime() - endNanos >= 0);
  }

  Latencies measureUntil(BooleanSupplier isDone) {
    List<CompletableFuture<Sample>> pairs = new ArrayList<>();
    long startNanos = System.nanoTime();
    do {
      pairs.add(writeAndRead(startNanos));
      startNanos += INTERVAL_NANOS;
      Uninterruptibles.sleepUninterruptibly(startNanos - System.nanoTime(), NANOSECONDS);
    } while (!isDone.getAsBoolean());
    List<Sample> samples = pairs.stream().map(CompletableFuture::join).toList();

    return new Latencies(
        samples.size(),
        samples.stream().filter(sample -> !sample.isCorrect).count(),
        computeP99Millis(samples, Sample::writeNanos),
        computeP99Millis(samples, Sample::readNanos));
  }

  private static double computeP99Millis(List<Sample> samples, ToLongFunction<Sample> nanos) {
    return Quantiles.percentiles().index(99).compute(samples.stream().mapToLong(nanos).toArray())
        / 1e6;
  }

  private CompletableFuture<Sample> writeAndRead(long startNanos) {
    ByteString key = StressTable.createKey("row", ++nextRowIndex);
    ByteString value = StressTable.createValue(nextRowIndex, VALUE_BYTES);
    return table
        .client()
        .mutateRow(
            table.createWrite(key).addMutations(StressTable.createSetCell("q", value)).build())
        .thenCompose(
            unused -> {
              long writtenNanos = System.nanoTime();
              return table
                  .readValue(key)
                  .thenApply(
                      actual ->
                          new Sample(
                              value.equals(actual),
                              writtenNanos - startNanos,
                              System.nanoTime() - writtenNanos));
            })
        .exceptionally(failure -> new Sample(false, System.nanoTime() - startNanos, 0));
  }
}
