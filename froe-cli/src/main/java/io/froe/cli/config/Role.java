package io.froe.cli.config;

import com.google.common.base.Ascii;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import java.util.HashMap;
import java.util.Map;

/**
 * A kind of process. Each uses {@link #getPortCount} consecutive ports from {@code node.port}: the
 * first is its endpoint, and the second serves HTTP.
 */
public enum Role {
  SERVER(8086, 2),
  COORDINATOR(8090, 2),
  /** Data transfer, HTTP, RPC, internal HTTP proxy. */
  DATANODE(9866, 4),
  /** RPC, HTTP, failover controller. */
  NAMENODE(8020, 3),
  /** Clients, HTTP, quorum, leader election. */
  ZOOKEEPER(2181, 4),
  JOURNALNODE(8485, 2);

  public static final int HTTP_PORT_OFFSET = 1;

  private final int defaultPort;
  private final int portCount;

  Role(int defaultPort, int portCount) {
    this.defaultPort = defaultPort;
    this.portCount = portCount;
  }

  public static Role parseName(String name) {
    return valueOf(Ascii.toUpperCase(name));
  }

  public int getDefaultPort() {
    return defaultPort;
  }

  public int getPortCount() {
    return portCount;
  }

  public Setting<Long> getMemorySetting() {
    return switch (this) {
      case SERVER -> RuntimeSettings.SERVER_MEMORY;
      case COORDINATOR -> DaemonSettings.COORDINATOR_MEMORY;
      case DATANODE -> DaemonSettings.DATANODE_MEMORY;
      case NAMENODE -> DaemonSettings.NAMENODE_MEMORY;
      case ZOOKEEPER -> DaemonSettings.ZOOKEEPER_MEMORY;
      case JOURNALNODE -> DaemonSettings.JOURNALNODE_MEMORY;
    };
  }

  /** Returns {@code settings} with this role's port and directory where it names none. */
  public Settings applyDefaults(Settings settings) {
    Map<String, String> values = new HashMap<>(settings.getExplicitValues());
    values.putIfAbsent(RuntimeSettings.NODE_PORT.key(), Integer.toString(defaultPort));
    values.putIfAbsent(
        RuntimeSettings.NODE_DIRECTORY.key(),
        RuntimeSettings.NODE_DIRECTORY.defaultValue() + "/" + this);
    return Settings.createFrom(values);
  }

  /** Returns the name that the command line uses. */
  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
