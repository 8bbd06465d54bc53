package io.froe.daemon.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.commons.io.input.BOMInputStream;

/** Reads and writes configuration files: Java properties in UTF-8. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Reads a file of settings, and rejects unknown keys and invalid values. */
  public static Settings readSettings(Path file) throws IOException {
    try {
      Settings settings = Settings.createFrom(readProperties(file));
      SettingsCatalog.validateSettings(settings);
      return settings;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  public static Map<String, String> readProperties(Path file) throws IOException {
    Properties properties = new Properties();
    try (InputStream input =
        BOMInputStream.builder().setInputStream(Files.newInputStream(file)).get()) {
      properties.load(new InputStreamReader(input, StandardCharsets.UTF_8));
    }
    return Maps.fromProperties(properties);
  }

  /** Replaces {@code file} atomically with the entries of {@code valuesByKey}, in key order. */
  public static void writeProperties(Path file, Map<String, String> valuesByKey)
      throws IOException {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(valuesByKey)
        .forEach(
            (key, value) ->
                text.append(escapeText(key).replaceAll("[ =:#!]", "\\\\$0"))
                    .append('=')
                    .append(escapeText(value))
                    .append('\n'));
    Files.createDirectories(file.toAbsolutePath().getParent());
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, text, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
  }

  // Properties.store would also escape every ':' and '=' of a value, and add the current date.
  private static String escapeText(String text) {
    return text.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r");
  }
}
