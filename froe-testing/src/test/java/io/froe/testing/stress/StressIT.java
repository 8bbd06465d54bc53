package io.froe.testing.stress;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.testing.cluster.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

@Tag("full")
@Tag("exclusive")
class StressIT {
  private static Path directory;

  @BeforeAll
  static void createDirectory() throws IOException {
    directory = TestClusters.createDirectory(StressIT.class);
  }

  @Test
  void serversWithSmallHeapsSurviveExtremeRequests() throws IOException {
    runStress("default", Map.of());
  }

  /** This rate admits far more requests than the default does beside the ordinary client. */
  @Test
  void serversWithSmallHeapsSurviveExtremeRequestsAtTheRateOfOneTable() throws IOException {
    runStress("one-table", Map.of("api.costly-work-fraction", "0.5"));
  }

  private static void runStress(String clusterName, Map<String, String> settings)
      throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(directory.resolve(clusterName))
            .setBasePort(0)
            .setServerCount(2)
            .setDataNodeCount(3)
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
            .putSettings(settings)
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
