package io.froe.cli.daemon;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimaps;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.daemon.config.DaemonSettings;
import io.froe.daemon.config.Role;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.Setting;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code froe settings}: prints {@code docs/configuration.md}, and the advanced settings. */
@Command(
    name = "settings",
    description = "Print every setting with its default, as Markdown.",
    footer = "  froe settings | grep log.file-size")
public final class SettingsCommand implements Runnable {
  private static final String INTRODUCTION =
      """
      # Configuration

      `bin/froe settings` prints this page, followed by the advanced settings with their defaults.
      To look one up: `bin/froe settings | grep api.page-size`.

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

  private static final ImmutableMap<String, String> COMMON_KEYS_BY_TOPIC =
      ImmutableMap.of(
          "This node",
              "node.name node.host node.port node.rack node.directory logging.file logging.level",
          "The cluster",
              "zookeeper.endpoints zookeeper.root store.namenodes store.root"
                  + " store.hadoop-conf-directory namenode.journal-endpoints namenode.racks",
          "Memory",
              "server.memory coordinator.memory namenode.memory datanode.memory journalnode.memory"
                  + " zookeeper.memory jvm.options",
          "Security",
              "security.ca-file security.certificate-file security.key-file security.token-file"
                  + " security.accepted-tokens-file security.insecure store.kerberos-principal"
                  + " store.kerberos-keytab",
          "Storage and recovery",
              "log.file-size log.max-files flush.size compaction.threads range.split-size"
                  + " balancer.enabled lock.session-timeout datanode.trust-unverified-replicas"
                  + " datanode.synced-length-directory",
          "Clients", "client.timeout client.attempt-timeout client.buffer-size token.window",
          "Limits and retention",
              "token.memory-fraction query.memory-fraction backup.max-entries"
                  + " gc.deleted-table-retention log.directory-check-validity"
                  + " datanode.verification-period datanode.verification-rate");

  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public void run() {
    if (output.isJson()) {
      output.printList(
          "settings",
          new TreeMap<>(SettingsCatalog.getSettingsByKey())
              .values().stream().map(SettingsCommand::describeSetting).toList());
    } else {
      System.out.print(formatReference());
    }
  }

  private static Report describeSetting(Setting<?> setting) {
    return new Report()
        .addField("key", setting.key())
        .addField("default", setting.defaultValue())
        .addField("meaning", setting.description());
  }

  public static String formatReference() {
    StringBuilder text =
        new StringBuilder(
            INTRODUCTION.formatted(
                HdfsSettings.PASS_THROUGH_PREFIX, DaemonSettings.ZOOKEEPER_PREFIX));
    for (Role role : Role.values()) {
      text.append("| %s | %d | %d |\n".formatted(role, role.getDefaultPort(), role.getPortCount()));
    }
    Map<String, Setting<?>> advancedSettings = new TreeMap<>(SettingsCatalog.getSettingsByKey());
    COMMON_KEYS_BY_TOPIC.forEach(
        (topic, keys) ->
            text.append(
                formatTable(
                    "## " + topic,
                    Splitter.on(' ')
                        .splitToStream(keys)
                        .<Setting<?>>map(key -> requireNonNull(advancedSettings.remove(key), key))
                        .toList())));
    text.append(
        "\n## Advanced\n\nThe defaults suit production. Tests change these to run at a small scale.\n");
    Multimaps.index(advancedSettings.values(), setting -> setting.key().replaceFirst("\\..*", ""))
        .asMap()
        .forEach((prefix, settings) -> text.append(formatTable("### " + prefix, settings)));
    return text.toString();
  }

  private static String formatTable(String heading, Collection<Setting<?>> settings) {
    return "\n"
        + heading
        + "\n\n| key | default | meaning |\n|---|---|---|\n"
        + settings.stream().map(SettingsCommand::formatRow).collect(Collectors.joining());
  }

  private static String formatRow(Setting<?> setting) {
    String defaultValue =
        setting.defaultValue().isEmpty() ? "" : "`" + setting.defaultValue() + "`";
    return "| `%s` | %s | %s |\n"
        .formatted(setting.key(), defaultValue, setting.description().replace("|", "\\|"));
  }
}
