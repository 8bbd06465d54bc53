package io.froe.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.testing.cluster.TestClusters;
import io.froe.testing.compatibility.ChildProcess;
import io.froe.testing.compatibility.ClientTools;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs in a child process, because Hadoop's login and the JDK's Kerberos settings are static. */
@Tag("full")
final class KerberosIT {
  @Test
  void servesAndRecoversButAdmitsNoOtherPrincipal() throws IOException {
    Path directory = TestClusters.createDirectory(KerberosIT.class);
    List<String> command =
        ClientTools.createTestCommand(KerberosProgram.class, List.of(directory.toString()));

    try (ChildProcess program = new ChildProcess(directory, "kerberos", command, Map.of())) {
      assertThat(program.waitForSuccess()).contains("passed");
    }
  }
}
