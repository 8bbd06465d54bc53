package io.froe.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AvailabilityProbeTest {
  @Test
  void readsThroughEveryServerOfASmallCluster() {
    assertThat(selectEndpoints(/* serverCount= */ 64, /* sampleIndex= */ 0)).hasSize(64);
  }

  @Test
  void readsThroughTheOwnersAndARotatingSampleOfALargeCluster() {
    Set<String> readEndpoints = new HashSet<>();
    for (int sampleIndex = 0; sampleIndex < 200; sampleIndex++) {
      List<String> endpoints = selectEndpoints(/* serverCount= */ 400, sampleIndex);
      assertThat(endpoints).contains("server-7", "server-50").hasSizeLessThanOrEqualTo(4);
      readEndpoints.addAll(endpoints);
    }

    assertThat(readEndpoints).hasSize(400);
  }

  private static List<String> selectEndpoints(int serverCount, int sampleIndex) {
    List<TableAccess> servers =
        IntStream.range(0, serverCount)
            .mapToObj(
                index ->
                    Reflection.newProxy(
                        TableAccess.class, (proxy, method, arguments) -> "server-" + index))
            .toList();
    return AvailabilityProbe.selectServers(servers, Set.of("server-7", "server-50"), sampleIndex)
        .stream()
        .map(TableAccess::getEndpoint)
        .toList();
  }
}
