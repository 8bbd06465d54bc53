package io.froe.rpc.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AnonymousConnectionsTest {
  private final AnonymousConnections connections = new AnonymousConnections(4);
  private final List<String> closedNames = new ArrayList<>();

  @Test
  void closesTheOldestConnectionOfTheHostWithTheLargestWeight() {
    addConnection("a", 1);
    AnonymousConnections.Entry authenticated = addConnection("b", 1);
    authenticated.removeConnection();
    authenticated.setWeight(100);
    addConnection("b", 2).setWeight(2);
    addConnection("b", 3);
    assertThat(closedNames).isEmpty();

    addConnection("c", 1);

    assertThat(closedNames).containsExactly("b2");
  }

  private AnonymousConnections.Entry addConnection(String host, int index) {
    return connections.addConnection(host, () -> closedNames.add(host + index));
  }
}
