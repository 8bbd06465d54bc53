package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.froe.hdfs.namenode.CorrelatedFailureMonitor.Observation;
import io.froe.runtime.network.PortState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorrelatedFailureMonitorTest {
  /** Each letter is a node and names its rack. An upper-case node is silent. */
  @ParameterizedTest
  @CsvSource({
    "aabbcc, false",
    "Aabbcc, false",
    "AAbbcc, false",
    "AaBbcc, true",
    "AABbcc, true",
    "AABBcc, false",
    "ABca, false",
    "AABBCaabc, false",
    "Aaaaa, false",
    "AAaaa, true",
    "AAabbb, true"
  })
  void removesNodesThatMayShareABlockIfEnoughOthersRemain(String nodes, boolean expected) {
    List<Observation> observations =
        nodes
            .chars()
            .mapToObj(
                letter ->
                    new Observation(
                        Character.toString(Character.toLowerCase(letter)),
                        /* heartbeatMillis= */ 0,
                        Character.isUpperCase(letter) ? 10 : 0))
            .toList();

    assertThat(CorrelatedFailureMonitor.shouldRemoveSilentNodes(observations)).isEqualTo(expected);
  }

  @Test
  @Tag("full")
  void holdsTheBlockLockBetweenTwoRemovals(@TempDir Path directory) throws IOException {
    NameNode nameNode = startNameNode(directory);
    List<Boolean> lockStates = new ArrayList<>();
    Set<DatanodeDescriptor> nodes = Set.of(createNode(1), createNode(2));
    // The monitor advances this view's iterator between the removals.
    Set<DatanodeDescriptor> observedNodes =
        Sets.filter(
            nodes, node -> lockStates.add(nameNode.getNamesystem().hasWriteLock(RwLockMode.BM)));

    try {
      new CorrelatedFailureMonitor(nameNode).removeNodes(observedNodes);
    } finally {
      nameNode.stop();
    }

    assertThat(lockStates).endsWith(true, true);
  }

  @Test
  @Tag("full")
  void countsOnlyNodesThatAlsoMissTheirProbesAsSilent(@TempDir Path directory) throws IOException {
    NameNode nameNode = startNameNode(directory);
    nameNode.stop();
    Map<String, CompletableFuture<PortState>> probesByEndpoint =
        Map.of(
            "127.0.0.1:2", CompletableFuture.completedFuture(PortState.OPEN),
            "127.0.0.1:3", CompletableFuture.completedFuture(PortState.REFUSED),
            "127.0.0.1:4", new CompletableFuture<>());
    CorrelatedFailureMonitor monitor =
        new CorrelatedFailureMonitor(nameNode, probesByEndpoint::get);
    List<DatanodeDescriptor> nodes =
        List.of(createNode(1), createNode(2), createNode(3), createNode(4));

    Map<DatanodeDescriptor, Observation> observations = Map.of();
    for (int checkIndex = 0; checkIndex <= 6; checkIndex++) {
      nodes.get(0).setLastUpdateMonotonic(checkIndex);
      observations = monitor.observeNodes(nodes);
    }

    assertThat(Maps.filterValues(observations, Observation::isSilent))
        .containsOnlyKeys(nodes.get(2), nodes.get(3));
  }

  private static NameNode startNameNode(Path directory) throws IOException {
    Configuration configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:0");
    configuration.set("dfs.namenode.http-address", "127.0.0.1:0");
    configuration.set("dfs.namenode.name.dir", directory.toUri().toString());
    NameNode.format(configuration);
    return new NameNode(configuration);
  }

  private static DatanodeDescriptor createNode(int port) {
    DatanodeDescriptor node =
        new DatanodeDescriptor(
            new DatanodeID("127.0.0.1", "localhost", "node-" + port, port, 0, 0, port));
    node.setAlive(true);
    return node;
  }
}
