package io.froe.coordinator.health;

import io.froe.protocol.NodeHealth.Role;

/** Names a server or a DataNode across its restarts. */
record NodeId(Role role, String name) implements Comparable<NodeId> {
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
    return role == other.role ? name.compareTo(other.name) : role.compareTo(other.role);
  }

  // The generated methods call method handles, which are slow until a new term has compiled them.
  @Override
  public boolean equals(Object other) {
    return other instanceof NodeId node && role == node.role && name.equals(node.name);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + (isServer() ? 1 : 0);
  }

  @Override
  public String toString() {
    return (isServer() ? "server=" : "dataNode=") + name;
  }
}
