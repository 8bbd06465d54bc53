package io.froe.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.protocol.ServerAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeerProberTest {
  @ParameterizedTest
  @CsvSource({"6, 3", "8, 4", "23, 3", "400, 20"})
  void givesEachServerFourWitnessesWithTwoOtherRacks(int serverCount, int rackCount) {
    List<ServerAddress> servers =
        IntStream.range(0, serverCount)
            .mapToObj(
                index ->
                    ServerAddress.newBuilder()
                        .setIncarnation(index + 1L)
                        .setName("server-" + index)
                        .setRack("rack-" + index * rackCount / serverCount)
                        .build())
            .toList();
    ListMultimap<ServerAddress, String> witnessRacks =
        MultimapBuilder.hashKeys().arrayListValues().build();

    for (ServerAddress witness : servers) {
      PeerProber.selectNeighbors(servers, witness)
          .forEach(peer -> witnessRacks.put(peer, witness.getRack()));
    }

    for (ServerAddress server : servers) {
      assertThat(witnessRacks.get(server)).hasSize(4);
      assertThat(
              witnessRacks.get(server).stream()
                  .filter(rack -> !rack.equals(server.getRack()))
                  .distinct())
          .hasSizeGreaterThan(1);
    }
  }
}
