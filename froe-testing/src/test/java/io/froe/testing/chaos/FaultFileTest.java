package io.froe.testing.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.testing.history.FaultInterval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultFileTest {
  private static final long SECOND = 1_000_000_000;

  @TempDir private Path directory;

  @Test
  void convertsUnixTimesToTheHistoryClock() throws IOException {
    Path file =
        Files.writeString(directory.resolve("faults"), "\n101 103.5 disruptive a,b cut power");
    assertThat(FaultFile.readFaults(file, 100_000_000))
        .containsExactly(
            new FaultInterval(
                "cut power", SECOND, SECOND, 7 * SECOND / 2, true, false, Set.of("a", "b")));
  }

  @Test
  void namesAMalformedLine() throws IOException {
    Path file = Files.writeString(directory.resolve("faults"), "101 tolerated a kill");
    assertThatIOException()
        .isThrownBy(() -> FaultFile.readFaults(file, 0))
        .withMessageContaining("101 tolerated a kill");
  }
}
