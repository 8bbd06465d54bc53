package io.froe.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The shape and the settings of a cluster on this machine. It is saved in the cluster's directory.
 *
 * <p>Nodes are named {@code ROLE-INDEX}, and node {@code INDEX} of each role is in {@code
 * rack-(INDEX mod rackCount)}. Without servers and coordinators it is only HDFS and ZooKeeper.
 *
 * @param basePort the first port; 0 selects a free range at the start
 * @param highAvailability three ZooKeeper servers, two NameNodes and three JournalNodes
 * @param overrides setting values by {@code KEY}, {@code ROLE:KEY} or {@code NODE:KEY}
 */
public record ClusterSpec(
    Path directory,
    int basePort,
    int serverCount,
    int dataNodeCount,
    int coordinatorCount,
    int rackCount,
    boolean highAvailability,
    ImmutableSortedMap<String, String> overrides) {
  static final String HOST = "127.0.0.1";
  private static final String FILE_NAME = "cluster.properties";
  private static final String FORMAT_VERSION = "1";
  private static final String OVERRIDE_PREFIX = "set.";
  private static final int MAX_NODES_PER_ROLE = 200;

  public ClusterSpec {
    directory = directory.toAbsolutePath().normalize();
    checkCount("servers", serverCount, 0);
    checkCount("datanodes", dataNodeCount, 3);
    checkCount("coordinators", coordinatorCount, serverCount > 0 ? 1 : 0);
    checkCount("racks", rackCount, 1);
  }

  public static Builder createBuilder(Path directory) {
    return new Builder(directory);
  }

  public static boolean isSavedIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  /** Reads the specification that the last start saved in {@code directory}. */
  public static ClusterSpec loadFrom(Path directory) throws IOException {
    if (!isSavedIn(directory)) {
      throw new IOException("directory " + directory + " holds no cluster: it has no " + FILE_NAME);
    }
    Path file = directory.resolve(FILE_NAME);
    Map<String, String> values = ConfigFiles.readProperties(file);
    if (!FORMAT_VERSION.equals(values.get("version"))) {
      throw new IOException(
          "%s has version=%s, expected %s".formatted(file, values.get("version"), FORMAT_VERSION));
    }
    Builder builder =
        createBuilder(directory)
            .setBasePort(Integer.parseInt(values.get("base-port")))
            .setServerCount(Integer.parseInt(values.get("servers")))
            .setDataNodeCount(Integer.parseInt(values.get("datanodes")))
            .setCoordinatorCount(Integer.parseInt(values.get("coordinators")))
            .setRackCount(Integer.parseInt(values.get("racks")))
            .setHighAvailability(Boolean.parseBoolean(values.get("ha")));
    values.forEach(
        (key, value) -> {
          if (key.startsWith(OVERRIDE_PREFIX)) {
            builder.putSetting(key.substring(OVERRIDE_PREFIX.length()), value);
          }
        });
    return builder.build();
  }

  public Builder toBuilder() {
    return createBuilder(directory)
        .setBasePort(basePort)
        .setServerCount(serverCount)
        .setDataNodeCount(dataNodeCount)
        .setCoordinatorCount(coordinatorCount)
        .setRackCount(rackCount)
        .setHighAvailability(highAvailability)
        .putSettings(overrides);
  }

  /** Returns the nodes in port order. The first server listens at {@code basePort}. */
  public List<Node> listNodes() {
    return listNodes(LocalNetwork.LOOPBACK);
  }

  List<Node> listNodes(LocalNetwork network) {
    List<Node> nodes = new ArrayList<>();
    int port = basePort;
    for (Role role : Role.values()) {
      for (int index = 0; index < getNodeCount(role); index++) {
        String name = role + "-" + index;
        Path dataDirectory = directory.resolve("data").resolve(name);
        String host = network.getHost(role, index);
        nodes.add(new Node(name, role, "rack-" + index % rackCount, host, port, dataDirectory));
        port += role.getPortCount();
      }
    }
    return nodes;
  }

  public int getPortCount() {
    return listNodes().stream().mapToInt(node -> node.role().getPortCount()).sum();
  }

  /** Rejects the changes from {@code saved} that would lose data or strand a running process. */
  void checkSuccessorOf(ClusterSpec saved, boolean isRunning) {
    checkArgument(
        highAvailability == saved.highAvailability,
        "the cluster in %s was created with ha=%s, which cannot change",
        directory,
        saved.highAvailability);
    checkArgument(
        dataNodeCount >= saved.dataNodeCount,
        "the cluster in %s stores data on %s datanodes; with %s it would lose replicas",
        directory,
        saved.dataNodeCount,
        dataNodeCount);
    checkArgument(
        !isRunning || equals(saved),
        "the cluster in %s is running with other options; run `froe cluster down` first",
        directory);
  }

  void saveToDirectory() throws IOException {
    Map<String, String> values = new HashMap<>();
    values.put("version", FORMAT_VERSION);
    values.put("base-port", Integer.toString(basePort));
    values.put("servers", Integer.toString(serverCount));
    values.put("datanodes", Integer.toString(dataNodeCount));
    values.put("coordinators", Integer.toString(coordinatorCount));
    values.put("racks", Integer.toString(rackCount));
    values.put("ha", Boolean.toString(highAvailability));
    overrides.forEach((key, value) -> values.put(OVERRIDE_PREFIX + key, value));
    ConfigFiles.writeProperties(directory.resolve(FILE_NAME), values);
  }

  private int getNodeCount(Role role) {
    return switch (role) {
      case SERVER -> serverCount;
      case COORDINATOR -> coordinatorCount;
      case DATANODE -> dataNodeCount;
      case NAMENODE -> highAvailability ? 2 : 1;
      case ZOOKEEPER -> highAvailability ? 3 : 1;
      case JOURNALNODE -> highAvailability ? 3 : 0;
    };
  }

  private static void checkCount(String name, int count, int minimum) {
    checkArgument(
        count >= minimum && count <= MAX_NODES_PER_ROLE,
        "the number of %s is %s, expected %s to %s",
        name,
        count,
        minimum,
        MAX_NODES_PER_ROLE);
  }

  /** Starts from 3 servers, 4 DataNodes, 2 coordinators and 3 racks on free ports. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> overrides = new HashMap<>();
    private int basePort;
    private int serverCount = 3;
    private int dataNodeCount = 4;
    private int coordinatorCount = 2;
    private int rackCount = 3;
    private boolean highAvailability;

    private Builder(Path directory) {
      this.directory = directory;
    }

    @CanIgnoreReturnValue
    public Builder setBasePort(int basePort) {
      this.basePort = basePort;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setServerCount(int serverCount) {
      this.serverCount = serverCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setDataNodeCount(int dataNodeCount) {
      this.dataNodeCount = dataNodeCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setCoordinatorCount(int coordinatorCount) {
      this.coordinatorCount = coordinatorCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setRackCount(int rackCount) {
      this.rackCount = rackCount;
      return this;
    }

    @CanIgnoreReturnValue
    public Builder setHighAvailability(boolean highAvailability) {
      this.highAvailability = highAvailability;
      return this;
    }

    /**
     * Sets {@code key} on every node; {@code server:key} on a role; {@code server-0:key} on one.
     */
    @CanIgnoreReturnValue
    public Builder putSetting(String key, String value) {
      overrides.put(key, value);
      return this;
    }

    @CanIgnoreReturnValue
    public Builder putSettings(Map<String, String> valuesByKey) {
      overrides.putAll(valuesByKey);
      return this;
    }

    public ClusterSpec build() {
      return new ClusterSpec(
          directory,
          basePort,
          serverCount,
          dataNodeCount,
          coordinatorCount,
          rackCount,
          highAvailability,
          ImmutableSortedMap.copyOf(overrides));
    }
  }
}
