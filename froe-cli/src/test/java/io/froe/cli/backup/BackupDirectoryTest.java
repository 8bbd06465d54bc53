package io.froe.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BackupDirectoryTest {
  @Test
  void acceptsRelativePathWithColon() throws IOException {
    try (BackupDirectory directory = new BackupDirectory("export-10:00", Settings.DEFAULTS)) {
      assertThat(directory.describeFile("a"))
          .endsWith(Path.of("export-10:00", "a").toAbsolutePath().toString());
    }
  }

  @Test
  void namesMissingConnector() {
    assertThatThrownBy(
            () ->
                new BackupDirectory(
                    "absent:/froe",
                    Settings.createFrom(Map.of("hdfs.fs.absent.impl", "absent.Connector"))))
        .hasMessageContaining("is not in lib/");
  }
}
