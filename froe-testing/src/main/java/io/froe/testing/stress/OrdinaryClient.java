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

/** Writes a small row and reads it back, at a fixed rate that no slow answer lowers. */
final class OrdinaryClient {
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int VALUE_BYTES = 100;

  /** The latencies of a write and its read together. A failure or a wrong value is an error. */
  record Latencies(int pairCount, long errorCount, double p50Millis, double p99Millis) {
    @Override
    public String toString() {
      return "pairs=%d errors=%d p50_ms=%.1f p99_ms=%.1f"
          .formatted(pairCount, errorCount, p50Millis, p99Millis);
    }
  }

  private record Sample(boolean isCorrect, double millis) {}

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
    double[] millis = samples.stream().mapToDouble(Sample::millis).toArray();
    return new Latencies(
        samples.size(),
        samples.stream().filter(sample -> !sample.isCorrect).count(),
        Quantiles.median().compute(millis),
        Quantiles.percentiles().index(99).compute(millis));
  }

  private CompletableFuture<Sample> writeAndRead(long startNanos) {
    ByteString key = StressTable.createKey("row", ++nextRowIndex);
    ByteString value = StressTable.createValue(nextRowIndex, VALUE_BYTES);
    return table
        .client()
        .mutateRow(
            table.createWrite(key).addMutations(StressTable.createSetCell("q", value)).build())
        .thenCompose(unused -> table.readValue(key))
        .handle(
            (actual, failure) ->
                new Sample(value.equals(actual), (System.nanoTime() - startNanos) / 1e6));
  }
}
