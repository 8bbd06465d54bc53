package io.froe.coordinator.health;

import io.froe.protocol.NodeHealth.Role;
import java.util.Comparator;

/** Names a server or a DataNode across its restarts. */
record NodeId(Role role, String name) implements Comparable<NodeId> {
  private static final Comparator<NodeId> ORDER =
      Comparator.comparing(NodeId::role).thenComparing(NodeId::name);

  static NodeId createServerId(String name) {
    return new NodeId(Role.SERVER, name);
  }

  static NodeId createDataNodeId(String name) {
    return new NodeId(Role.DATANODE, name);
  }

  boolean isServer() {
    return role == Role.SERVER;
  }

  @Override
  public int compareTo(NodeId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return (isServer() ? "server=" : "dataNode=") + name;
  }
}
