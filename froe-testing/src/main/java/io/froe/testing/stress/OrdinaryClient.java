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
import java.util.stream.Collectors;

/** Writes a small row and reads it back, at a fixed rate that no slow answer lowers. */
final class OrdinaryClient {
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int VALUE_BYTES = 100;

  /** The latencies of the writes and of the reads. A failure or a wrong value is an error. */
  record Latencies(List<Sample> samples) {
    List<String> listErrors() {
      return samples.stream().map(Sample::error).filter(error -> !error.isEmpty()).toList();
    }

    @Override
    public String toString() {
      List<String> errors = listErrors();
      return "rows=%d errors=%d".formatted(samples.size(), errors.size())
          + formatPercentiles("write", Sample::writeNanos)
          + formatPercentiles("read", Sample::readNanos)
          + (errors.isEmpty() ? "" : " first_error=" + errors.get(0));
    }

    private String formatPercentiles(String name, ToLongFunction<Sample> nanos) {
      return Quantiles.percentiles()
          .indexes(50, 90, 99)
          .compute(samples.stream().mapToLong(nanos).toArray())
          .entrySet()
          .stream()
          .map(entry -> " %s_p%d_ms=%.1f".formatted(name, entry.getKey(), entry.getValue() / 1e6))
          .collect(Collectors.joining());
    }
  }

  /** One write and its read. {@code error} is empty if both were correct. */
  record Sample(String error, long writeNanos, long readNanos) {}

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
    return new Latencies(pairs.stream().map(CompletableFuture::join).toList());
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
                              value.equals(actual)
                                  ? ""
                                  : "wrong value of rowKey=" + key.toStringUtf8(),
                              writtenNanos - startNanos,
                              System.nanoTime() - writtenNanos));
            })
        .exceptionally(
            failure -> new Sample(failure.toString(), System.nanoTime() - startNanos, 0));
  }
}
