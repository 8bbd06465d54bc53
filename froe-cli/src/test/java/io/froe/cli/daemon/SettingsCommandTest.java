package io.froe.cli.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.config.SettingsCatalog;
import io.froe.runtime.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsCommandTest {
  @Test
  void configurationPageIsCurrent() {
    String reference = SettingsCommand.formatReference();
    assertThat(Path.of("../docs/configuration.md"))
        .as(
            "update it with: bin/froe settings | sed -z 's/.## Advanced.*//' > docs/configuration.md")
        .content()
        .isEqualTo(reference.substring(0, reference.indexOf("\n## Advanced")));
  }

  @Test
  void everyDefaultIsValid() {
    assertThat(SettingsCatalog.getSettingsByKey().values())
        .allSatisfy(setting -> assertThat((Object) Settings.DEFAULTS.get(setting)).isNotNull());
  }
}
