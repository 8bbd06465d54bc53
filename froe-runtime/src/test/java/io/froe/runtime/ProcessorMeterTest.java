package io.froe.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProcessorMeterTest {
  @Test
  void countsStolenTimeOfTheAllowedProcessorsSinceTheLastCall(@TempDir Path directory)
      throws IOException {
    Files.createDirectory(directory.resolve("self"));
    Files.writeString(
        directory.resolve("self/status"),
        "Name:\tjava\nCpus_allowed:\t00000001,00000002\nCpus_allowed_list:\t1,32\n");
    ProcessorMeter meter = new ProcessorMeter(directory);
    Files.writeString(directory.resolve("stat"), "cpu1 0 0 0 900 0 0 0 0 0 0\n");
    assertThat(meter.measureLoad().saturation()).isZero();

    Files.writeString(
        directory.resolve("stat"),
        """
        cpu  130 0 10 1030 20 0 0 40 0 0
        cpu0 0 0 0 100 0 0 0 0 0 0
        cpu1 30 0 10 910 10 0 0 40 0 0
        cpu32 70 0 0 20 10 0 0 0 70 0
        intr 12345 0 0
        """);

    assertThat(meter.measureLoad()).isEqualTo(new ProcessorLoad(0.75, 0.2));
  }

  @Test
  void knowsNoLoadWithoutTheProcFileSystem(@TempDir Path directory) {
    assertThat(new ProcessorMeter(directory).measureLoad()).isEqualTo(ProcessorLoad.UNKNOWN);
  }
}
