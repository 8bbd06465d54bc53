package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.Test;

final class AvoidedRacksTest {
  private final AvoidedRacks racks = new AvoidedRacks();

  @Test
  void ordersARackLastForTenSeconds() {
    racks.addRack("rack-1", /* nowNanos= */ 0);

    assertThat(sortLocations(9)).containsExactly("/rack-11", "/rack-0", "/rack-1");
    assertThat(sortLocations(10)).containsExactly("/rack-1", "/rack-11", "/rack-0");
  }

  private List<String> sortLocations(int nowSeconds) {
    List<DatanodeInfo> nodes = new ArrayList<>();
    for (String location : List.of("/rack-1", "/rack-11", "/rack-0")) {
      nodes.add(
          new DatanodeInfo.DatanodeInfoBuilder()
              .setIpAddr("127.0.0.1")
              .setNetworkLocation(location)
              .build());
    }
    racks.sortNodes(nodes, SECONDS.toNanos(nowSeconds));
    return nodes.stream().map(DatanodeInfo::getNetworkLocation).toList();
  }
}
