package io.froe.cli.daemon;

import io.froe.daemon.config.DaemonSettings;
import io.froe.daemon.config.Role;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.runtime.Setting;
import io.froe.storage.filestore.HdfsSettings;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code froe settings}: prints the reference that {@code docs/configuration.md} holds. */
@Command(
    name = "settings",
    description = "Print every setting with its default, as Markdown.",
    footer = "  froe settings | grep log.file-size")
public final class SettingsCommand implements Runnable {
  private static final String INTRODUCTION =
      """
      # Configuration

      `bin/froe settings` prints this page from the declarations in the code.

      A process reads its settings from the file after `--config`: one `key=value` a line, in the
      syntax of Java properties. `cluster up` and `deploy` take `--set key=value` for all nodes,
      `--set server:key=value` for a role and `--set server-0:key=value` for one node. An unknown key
      or an invalid value is an error. Settings are read once, at the start.

      - Sizes have a unit from `B` to `TB`, in powers of 1024: `16MB`. Durations have one of `us`,
        `ms`, `s`, `m`, `h` and `d`: `4s`.
      - `%s<key>` sets any Hadoop key, in HDFS clients and daemons. `%s<key>` sets
        any key of a ZooKeeper server. ZooKeeper clients take `-Dzookeeper.*` in `jvm.options`.
      - `cluster up` lowers `server.memory` to `1GB`.
      - Without `node.directory`, a process uses `froe-data/<role>`. It uses these consecutive ports
        from `node.port`, of which the second serves HTTP:

      | role | default `node.port` | ports |
      |---|---|---|
      """;

  @Override
  public void run() {
    System.out.print(formatReference());
  }

  public static String formatReference() {
    StringBuilder text =
        new StringBuilder(
            INTRODUCTION.formatted(
                HdfsSettings.PASS_THROUGH_PREFIX, DaemonSettings.ZOOKEEPER_PREFIX));
    for (Role role : Role.values()) {
      text.append("| %s | %d | %d |\n".formatted(role, role.getDefaultPort(), role.getPortCount()));
    }
    Map<String, String> rowsByPrefix =
        SettingsCatalog.getSettingsByKey().values().stream()
            .collect(
                Collectors.groupingBy(
                    setting -> setting.key().replaceFirst("\\..*", ""),
                    TreeMap::new,
                    Collectors.mapping(SettingsCommand::formatRow, Collectors.joining())));
    rowsByPrefix.forEach(
        (prefix, rows) ->
            text.append("\n## " + prefix + "\n\n| key | default | meaning |\n|---|---|---|\n")
                .append(rows));
    return text.toString();
  }

  private static String formatRow(Setting<?> setting) {
    String defaultValue =
        setting.defaultValue().isEmpty() ? "" : "`" + setting.defaultValue() + "`";
    return "| `%s` | %s | %s |\n"
        .formatted(setting.key(), defaultValue, setting.description().replace("|", "\\|"));
  }
}
