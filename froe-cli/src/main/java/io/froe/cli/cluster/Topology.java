package io.froe.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableSet;
import io.froe.daemon.config.Role;
import io.froe.daemon.config.SettingsCatalog;
import io.froe.daemon.monitor.Monitor;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Derives the settings of each node from the list of all nodes, on one machine or on many. */
public final class Topology {
  public static final String OVERRIDE_DESCRIPTION =
      "Change a setting. ROLE:KEY or NODE:KEY limits it to a role or a node.";

  private static final ImmutableSet<String> DERIVED_KEYS =
      ImmutableSet.of(
          RuntimeSettings.NODE_NAME.key(),
          RuntimeSettings.NODE_HOST.key(),
          RuntimeSettings.NODE_PORT.key(),
          RuntimeSettings.NODE_RACK.key(),
          RuntimeSettings.NODE_DIRECTORY.key());

  private final List<Node> nodes;
  private final Map<String, String> overrides;
  private final Function<Node, String> dataNodeHostNames;

  /**
   * Validates {@code overrides}: values by {@code KEY}, {@code ROLE:KEY} or {@code NODE:KEY}.
   *
   * @param dataNodeHostNames gives DataNodes in different racks different names
   */
  public Topology(
      List<Node> nodes, Map<String, String> overrides, Function<Node, String> dataNodeHostNames) {
    this.nodes = nodes;
    this.overrides = overrides;
    this.dataNodeHostNames = dataNodeHostNames;
    overrides.forEach(this::validateOverride);
  }

  /** Returns the settings that all nodes share, which also suit a client of HDFS. */
  public Settings getSharedSettings() {
    Map<String, String> values = new HashMap<>();
    values.put(HdfsSettings.NAMENODES.key(), joinEndpoints(Role.NAMENODE));
    values.put(RuntimeSettings.ZOOKEEPER_ENDPOINTS.key(), joinEndpoints(Role.ZOOKEEPER));
    // An existing HDFS or ZooKeeper has no nodes here; the overrides name it.
    values.values().removeIf(String::isEmpty);
    values.putAll(selectOverrides(""));
    return Settings.createFrom(values);
  }

  public Settings getNodeSettings(Node node) {
    Map<String, String> values = new HashMap<>();
    values.put(RuntimeSettings.NODE_NAME.key(), node.name());
    values.put(RuntimeSettings.NODE_HOST.key(), node.host());
    values.put(RuntimeSettings.NODE_PORT.key(), Integer.toString(node.port()));
    values.put(RuntimeSettings.NODE_RACK.key(), node.rack());
    values.put(RuntimeSettings.NODE_DIRECTORY.key(), node.dataDirectory().toString());
    if (node.role() == Role.DATANODE) {
      values.put(HdfsDaemonSettings.DATANODE_HOST_NAME.key(), dataNodeHostNames.apply(node));
    }
    if (node.role() == Role.NAMENODE) {
      values.put(HdfsDaemonSettings.RACKS_BY_HOST.key(), joinRacks());
    }
    if (List.of(Role.NAMENODE, Role.JOURNALNODE, Role.COORDINATOR).contains(node.role())) {
      values.put(HdfsDaemonSettings.JOURNAL_ENDPOINTS.key(), joinEndpoints(Role.JOURNALNODE));
    }
    if (List.of(Role.NAMENODE, Role.JOURNALNODE, Role.DATANODE).contains(node.role())) {
      values.put(HdfsDaemonSettings.STATUS_PAGES.key(), joinStatusPages());
    }
    return Settings.createFrom(values)
        .withValues(getSharedSettings().getExplicitValues())
        .withValues(selectOverrides(node.role() + ":"))
        .withValues(selectOverrides(node.name() + ":"));
  }

  private void validateOverride(String scopedKey, String value) {
    String scope = getScopePrefix(scopedKey);
    String key = scopedKey.substring(scope.length());
    checkArgument(
        scope.isEmpty()
            || Arrays.stream(Role.values()).anyMatch(role -> scope.equals(role + ":"))
            || nodes.stream().anyMatch(node -> scope.equals(node.name() + ":")),
        "setting %s starts with %s, which is neither a role nor a node of this cluster",
        scopedKey,
        scope);
    checkArgument(
        !DERIVED_KEYS.contains(key), "setting %s follows from the cluster's layout", scopedKey);
    SettingsCatalog.validateSettings(Settings.createFrom(Map.of(key, value)));
  }

  private Map<String, String> selectOverrides(String scope) {
    return overrides.entrySet().stream()
        .filter(entry -> getScopePrefix(entry.getKey()).equals(scope))
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().substring(scope.length()), Map.Entry::getValue));
  }

  private static String getScopePrefix(String scopedKey) {
    return scopedKey.substring(0, scopedKey.indexOf(':') + 1);
  }

  private String joinEndpoints(Role role) {
    return nodes.stream()
        .filter(node -> node.role() == role)
        .map(Node::getEndpoint)
        .collect(Collectors.joining(","));
  }

  private String joinStatusPages() {
    return nodes.stream()
        .filter(node -> node.role() == Role.COORDINATOR)
        .map(node -> Monitor.formatPageAddress(getNodeSettings(node), node.getEndpoint()))
        .collect(Collectors.joining(","));
  }

  private String joinRacks() {
    Map<String, String> racksByHost = new LinkedHashMap<>();
    nodes.stream()
        .filter(node -> node.role() == Role.DATANODE)
        .forEach(node -> racksByHost.put(dataNodeHostNames.apply(node), node.rack()));
    return Joiner.on(',').withKeyValueSeparator('=').join(racksByHost);
  }
}
