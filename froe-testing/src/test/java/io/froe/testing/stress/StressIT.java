package io.froe.testing.stress;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.testing.cluster.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("full")
@Tag("exclusive")
class StressIT {
  @Test
  void serversWithSmallHeapsSurviveExtremeRequests(@TempDir Path directory) throws IOException {
    ClusterSpec spec =
        ClusterSpec.createBuilder(directory)
            .setBasePort(0)
            .setServerCount(2)
            .setDataNodeCount(3)
            .putSettings(TestClusters.SMALL_MACHINE_SETTINGS)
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
