package io.froe.cli.rolling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProgramRestarterTest {
  @Test
  void passesArgumentsVerbatimAndReportsAFailure(@TempDir Path directory) throws IOException {
    Path program =
        Files.writeString(
            directory.resolve("restart"),
            """
            #!/bin/sh
            cd "$(dirname "$0")"
            echo "$1|$3" >"$2"
            [ "$2" = server-0 ]
            """);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    NodeRestarter restarter =
        new ProgramRestarter(
            program.toString(), Optional.of(Path.of("/opt/new $HOME")), Duration.ofMinutes(1));
    Node failingNode = new Node("server-1", Role.SERVER, "rack", "host-b", 8086, directory);

    restarter.restartNode(new Node("server-0", Role.SERVER, "rack", "host-a", 8086, directory));

    assertThatThrownBy(() -> restarter.restartNode(failingNode))
        .hasMessageEndingWith("host-b server-1 /opt/new $HOME` has exitCode=1");
    assertThat(directory.resolve("server-0")).hasContent("host-a|/opt/new $HOME");
  }
}
