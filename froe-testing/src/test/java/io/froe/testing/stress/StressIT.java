package io.froe.testing.stress;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.testing.cluster.TestClusters;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

@Tag("full")
@Tag("exclusive")
class StressIT {
  @Test
  void serversWithSmallHeapsSurviveExtremeRequests() throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(TestClusters.createDirectory(StressIT.class))
            .setBasePort(0)
            .setServerCount(2)
            .setDataNodeCount(3)
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
            // The rate of a server with one table. The default would admit far fewer requests.
            .putSettings(Map.of("api.costly-work-fraction", "0.5"))
            .build();
    try (LocalCluster cluster = LocalCluster.startCluster(spec)) {
      int exitCode =
          new CommandLine(new StressCommand())
              .execute(
                  "--endpoints=" + String.join(",", cluster.getServerEndpoints()),
                  "--server-memory=256MB",
                  "--duration=20s");

      assertThat(exitCode).isZero();
    }
  }
}
