package io.froe.testing.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Tag("full")
class ChaosIT {
  /**
   * The cluster is small and the pause limit is that of P4, because a test asserts no speed. At
   * {@code clusterVersion} 5, the logs are HDFS files.
   */
  @ParameterizedTest
  @CsvSource({
    "25s, 1, 0, 'pause-server,kill-server-then-coordinator,pause-datanode', 6",
    "1s, 3, 0, 'silence-host,corrupt-standby-disk,full-datanode-disk', 6",
    "1s, 1, 1, kill-server, 6",
    "1s, 2, 0, 'corrupt-replicas,destroy-two-log-replicas', 6",
    "1s, 4, 0, 'kill-server-then-coordinator,pause-datanode,silence-host,full-datanode-disk', 5",
    "1s, 1, 1, kill-server, 5"
  })
  void shortRunKeepsAllPromises(
      String duration,
      int minFaultCount,
      String diskLossProbability,
      String faults,
      int clusterVersion,
      @TempDir Path directory)
      throws IOException {
    Path history = directory.resolve("history.tsv");

    int exitCode =
        new CommandLine(new ChaosCommand())
            .execute(
                "--dir=" + directory.resolve("cluster"),
                "--history=" + history,
                "--duration=" + duration,
                "--min-faults=" + minFaultCount,
                "--set=catalog.initial-version=" + clusterVersion,
                "--servers=3",
                "--datanodes=4",
                "--rate=50",
                "--rows=1000",
                "--ranges=6",
                "--healthy-pause-limit=60s",
                "--disk-loss-probability=" + diskLossProbability,
                "--faults=" + faults);

    assertThat(exitCode).isZero();
    assertThat(Files.readAllLines(history))
        .anyMatch(line -> line.startsWith("# FaultInterval"))
        .anyMatch(line -> line.contains("ACKNOWLEDGED"));
  }
}
