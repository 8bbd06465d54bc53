package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalIdsTest {
  @Test
  void servesAStockJournalOnlyUnderItsOwnId(@TempDir Path directory) throws IOException {
    Configuration configuration = new Configuration(/* loadDefaults= */ false);
    assertThat(JournalIds.resolveId(configuration, directory)).isEqualTo("froe");
    Files.createFile(
        Files.createDirectories(directory.resolve("mycluster/current")).resolve("VERSION"));
    assertThatIOException()
        .isThrownBy(() -> JournalIds.resolveId(configuration, directory))
        .withMessageContaining("journalIds=[mycluster], expected froe");

    configuration.set("dfs.namenode.shared.edits.dir", "qjournal://a:1;b:1;c:1/mycluster");

    assertThat(JournalIds.resolveId(configuration, directory)).isEqualTo("mycluster");
  }
}
