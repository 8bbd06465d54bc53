package io.froe.server.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandbyCandidatesTest {
  @Test
  void everyServerOfTwentyRacksIsTheStandbyOfOneOwnerInEachOtherRack() {
    List<ServerAddress> servers = createServers(400, 20);
    Multiset<String> standbyAndOwnerRack = HashMultiset.create();
    for (ServerAddress owner : servers) {
      for (ServerAddress standby : orderCandidates(owner, servers, List.of()).subList(0, 19)) {
        assertThat(standby.getRack()).isNotEqualTo(owner.getRack());
        standbyAndOwnerRack.add(standby.getName() + " " + owner.getRack());
      }
    }
    assertThat(standbyAndOwnerRack.elementSet()).hasSize(400 * 19);
  }

  @Test
  void ownRackCountsOnlyWithoutAnotherCandidate() {
    List<ServerAddress> servers = createServers(3, 2);
    assertThat(orderCandidates(servers.get(0), servers, List.of())).containsExactly(servers.get(1));
    assertThat(orderCandidates(servers.get(0), servers, List.of(1L)))
        .containsExactly(servers.get(2));
    assertThat(orderCandidates(servers.get(0), servers, List.of(1L, 2L))).isEmpty();
  }

  private static List<ServerAddress> orderCandidates(
      ServerAddress owner, List<ServerAddress> servers, List<Long> excluded) {
    StandbyCandidates candidates = new StandbyCandidates(owner);
    candidates.applyMessage(
        CoordinatorMessage.newBuilder()
            .setRouting(RoutingUpdate.newBuilder().addAllServers(servers))
            .addAllExcludedStandbys(excluded)
            .build());
    return candidates.orderCandidates();
  }

  private static List<ServerAddress> createServers(int count, int rackCount) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                ServerAddress.newBuilder()
                    .setIncarnation(i)
                    .setName("server-" + i)
                    .setEndpoint("host" + i + ":1")
                    .setRack("rack-" + i % rackCount)
                    .build())
        .toList();
  }
}
