package io.froe.cli.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.cli.command.OutputOptions;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.SimulatedHdfs;
import java.io.IOException;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class LogCommandTest {
  private final StringWriter writer = new StringWriter();

  @Test
  void printsEveryFileAndFailsIfTheNumbersHaveAGap() {
    assertThatThrownBy(() -> dumpFiles("0000000001.log", "0000000003.log"))
        .hasMessageContaining("lacks fileNumber=2");
    assertThat(writer.toString()).hasLineCount(2);
  }

  @Test
  void acceptsATrimmedLogWithAPrefixCopy() throws IOException {
    dumpFiles("0000000004.log", "0000000005.log", "0000000005.log.prefix-0", "0000000006.log");

    assertThat(writer.toString()).hasLineCount(3);
  }

  private void dumpFiles(String... names) throws IOException {
    FileStore store = SimulatedHdfs.createInMemoryStore();
    String directory = StorePaths.getLogDirectory(7);
    store.createDirectories(directory);
    for (String name : names) {
      store.createDataFile(directory + "/" + name).close();
    }
    new LogCommand().printLog(store, "7", 0, new OutputOptions(), writer);
  }
}
