package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.froe.hdfs.namenode.CorrelatedFailureMonitor.Observation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
    Configuration configuration = new Configuration();
    configuration.set("fs.defaultFS", "hdfs://127.0.0.1:0");
    configuration.set("dfs.namenode.http-address", "127.0.0.1:0");
    configuration.set("dfs.namenode.name.dir", directory.toUri().toString());
    NameNode.format(configuration);
    NameNode nameNode = new NameNode(configuration);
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

  private static DatanodeDescriptor createNode(int port) {
    return new DatanodeDescriptor(
        new DatanodeID("127.0.0.1", "localhost", "node-" + port, port, 0, 0, 0));
  }
}
