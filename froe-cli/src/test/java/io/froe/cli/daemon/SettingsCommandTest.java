package io.froe.cli.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.config.SettingsCatalog;
import io.froe.runtime.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class SettingsCommandTest {
  @Test
  void configurationPageIsCurrent() {
    assertThat(Path.of("../docs/configuration.md"))
        .as("update it with: bin/froe settings > docs/configuration.md")
        .content()
        .isEqualTo(SettingsCommand.formatReference());
  }

  @Test
  void everyDefaultIsValid() {
    assertThat(SettingsCatalog.getSettingsByKey().values())
        .allSatisfy(setting -> assertThat((Object) Settings.DEFAULTS.get(setting)).isNotNull());
  }
}
