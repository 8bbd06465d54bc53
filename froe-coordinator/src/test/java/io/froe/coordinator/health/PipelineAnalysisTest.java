package io.froe.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.Latency;
import io.froe.protocol.NodeHealth;
import io.froe.protocol.PipelineEvidence;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PipelineAnalysisTest {
  private final PipelineAnalysis analysis = new PipelineAnalysis();

  @Test
  void findsSlowServerBesideTheProbesOfEvictedDataNodes() {
    NodeId slowServer = new NodeId(NodeHealth.Role.SERVER, "server-0");
    NodeId prober = new NodeId(NodeHealth.Role.SERVER, "server-1");
    Set<NodeId> evictedNodes = Set.of(NodeId.createDataNodeId("d"), NodeId.createDataNodeId("e"));
    addSyncs(slowServer, 600, "a", "b", "c");
    addSyncs(prober, 2, "a", "b", "c");
    addSyncs(prober, 1000, "d", "a", "b");
    addSyncs(prober, 1000, "e", "a", "b");

    PipelineAnalysis.Result result =
        analysis.findFaultyNodes(new LoadRatios(List.of()), evictedNodes::contains);

    assertThat(result.findings()).containsKey(slowServer).doesNotContainKey(prober);
  }

  private void addSyncs(NodeId server, long syncMillis, String... dataNodes) {
    analysis.addEvidence(
        server,
        PipelineEvidence.newBuilder()
            .addAllDataNodes(List.of(dataNodes))
            .setSyncs(Latency.newBuilder().setCompletedCount(5).setTotalMicros(5000 * syncMillis))
            .build());
  }
}
