package io.froe.cli.command;

import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a command its own settings. */
public final class SettingsOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:FROE_CONFIG}",
      description = "Settings of this command, such as its credentials (default: FROE_CONFIG).")
  private @Nullable Path configFile;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Change one such setting.")
  private Map<String, String> overrides = new HashMap<>();

  public Settings readSettings() throws IOException {
    SettingsCatalog.validateSettings(Settings.createFrom(overrides));
    return (configFile == null ? Settings.DEFAULTS : ConfigFiles.readSettings(configFile))
        .withValues(overrides);
  }
}
