package io.froe.testing.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("full")
class ChaosIT {
  /** The cluster is small and the pause limit is that of P4, because a test asserts no speed. */
  @Test
  void shortRunKeepsAllPromises(@TempDir Path directory) throws IOException {
    Path history = directory.resolve("history.tsv");

    int exitCode =
        new CommandLine(new ChaosCommand())
            .execute(
                "--dir=" + directory.resolve("cluster"),
                "--history=" + history,
                "--duration=25s",
                "--servers=3",
                "--datanodes=4",
                "--rate=50",
                "--rows=1000",
                "--ranges=6",
                "--healthy-pause-limit=60s",
                "--disk-loss-probability=0",
                "--faults=pause-server,kill-server-then-coordinator,pause-datanode");

    assertThat(exitCode).isZero();
    assertThat(Files.readAllLines(history))
        .anyMatch(line -> line.startsWith("# FaultInterval"))
        .anyMatch(line -> line.contains("ACKNOWLEDGED"));
  }
}
