package io.froe.log.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.simulation.FileOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The duration of a seal, in round trips to a slow NameNode. Times are virtual. */
final class SealDurationTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(400);
  private static final Set<FileOperation> DATA_NODE_OPERATIONS =
      EnumSet.of(
          FileOperation.SYNC,
          FileOperation.READ,
          FileOperation.FENCE_REPLICA,
          FileOperation.SEGMENT_REQUEST);

  /** The rename, which the HDFS client follows by a confirmation, and the listing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 500})
  void doesNotGrowWithTheClosedFiles(int closedFileCount) throws IOException {
    assertThat(countRoundTrips(closedFileCount)).isEqualTo(2);
  }

  private static long countRoundTrips(int closedFileCount) throws IOException {
    try (LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1)) {
      log.startWriter();
      while (log.writer.getCurrentFileNumber() <= closedFileCount) {
        log.writeRecords(1, 100);
        log.writer.roll();
        log.simulation.runFor(Duration.ofMillis(50));
      }
      log.writeRecords(1, 100);
      log.simulation.runFor(Duration.ofSeconds(1));
      log.hdfs.addFaultInjector(
          (process, operation, path) -> {
            if (!DATA_NODE_OPERATIONS.contains(operation)) {
              process.sleep(ROUND_TRIP);
            }
            return null;
          });

      long startNanos = log.simulation.getNowNanos();
      log.crashAndSeal();
      return (log.simulation.getNowNanos() - startNanos) / ROUND_TRIP.toNanos();
    }
  }
}
