package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

class PlacementPreferenceTest {
  @Test
  void keepsALogOffItsWritersRackAndAvoidedNodes() {
    PlacementPreference preference =
        new PlacementPreference("host-0", "rack-0", Set.of("host-1:1"), /* prefersLocal= */ false);

    assertThat(selectHosts(preference, 8, 4)).containsExactly("host-2", "host-3", "host-5");
  }

  @Test
  void usesTwoRacksRatherThanAnAvoidedNode() {
    PlacementPreference preference =
        new PlacementPreference("client", "other", Set.of("host-1:1"), /* prefersLocal= */ false);

    assertThat(selectHosts(preference, 4, 3)).containsExactly("host-0", "host-2", "host-3");
  }

  @Test
  void usesAnAvoidedNodeRatherThanOneRack() {
    PlacementPreference preference =
        new PlacementPreference(
            "client", "other", Set.of("host-1:1", "host-3:1"), /* prefersLocal= */ false);

    assertThat(selectHosts(preference, 5, 2)).containsExactly("host-0", "host-2", "host-1");
  }

  @Test
  void usesADegradedNodeOnlyIfNoOtherExists() {
    PlacementPreference preference =
        new PlacementPreference(
            "host-2",
            "rack-2",
            Set.of("host-0:1", "host-1:1", "host-3:1"),
            /* prefersLocal= */ true);

    assertThat(selectHosts(preference, 4, 3, "host-2"))
        .containsExactly("host-0", "host-1", "host-3");
    assertThat(selectHosts(preference, 4, 3, "host-3", "host-2"))
        .containsExactly("host-0", "host-1", "host-3");
    assertThat(selectHosts(preference, 3, 3, "host-2"))
        .containsExactly("host-0", "host-1", "host-2");
  }

  @Test
  void usesAnEvictedNodeRatherThanASuspect() {
    PlacementPreference preference =
        new PlacementPreference("client", "other", Set.of("host-1:1"), /* prefersLocal= */ false);

    assertThat(selectHosts(preference, 4, 3, "host-0"))
        .containsExactly("host-2", "host-3", "host-0");
  }

  @Test
  void startsADataFileOnItsWritersHost() {
    PlacementPreference preference =
        new PlacementPreference("host-4", "rack-1", Set.of(), /* prefersLocal= */ true);

    assertThat(selectHosts(preference, 6, 3)).containsExactly("host-4", "host-0", "host-2");
  }

  @Test
  void addsNoFourthNodeThatIsDegradedOrAllowsAQuorumInOneRack() {
    PlacementPreference preference =
        new PlacementPreference("client", "other", Set.of(), /* prefersLocal= */ false);

    assertThat(selectHosts(4, preference, 4, 3)).hasSize(4);
    assertThat(selectHosts(4, preference, 4, 1)).hasSize(4);
    assertThat(selectHosts(4, preference, 4, 3, "host-1")).hasSize(3);
    assertThat(selectHosts(4, preference, 5, 2, "host-3"))
        .containsExactly("host-0", "host-1", "host-2");
  }

  @Test
  void putsTwoReplicasOfAStandbySegmentInAnotherRackThanThoseOfTheCurrentOne() {
    PlacementPreference preference =
        new PlacementPreference(
            "client",
            "other",
            Set.of("host-9:1", "host-6:1", "host-7:1", "host-8:1"),
            /* prefersLocal= */ false);

    assertThat(selectHosts(4, preference, 10, 3))
        .containsExactly("host-0", "host-1", "host-2", "host-4");
  }

  /** Each of {@code degradedHosts} has a higher degradation level than its predecessor. */
  private static List<String> selectHosts(
      PlacementPreference preference, int nodeCount, int rackCount, String... degradedHosts) {
    return selectHosts(3, preference, nodeCount, rackCount, degradedHosts);
  }

  private static List<String> selectHosts(
      int maxCount,
      PlacementPreference preference,
      int nodeCount,
      int rackCount,
      String... degradedHosts) {
    List<DatanodeInfo> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new DatanodeInfo.DatanodeInfoBuilder()
                        .setIpAddr("host-" + index)
                        .setHostName("host-" + index)
                        .setDatanodeUuid("node-" + index)
                        .setXferPort(1)
                        .setNetworkLocation("/rack-" + index % rackCount)
                        .build())
            .toList();
    return preference
        .selectNodes(
            nodes, node -> 1 + List.of(degradedHosts).indexOf(node.getHostName()), maxCount)
        .stream()
        .map(DatanodeInfo::getHostName)
        .toList();
  }
}
