package io.froe.cli.rolling;

import io.froe.cli.cluster.Node;
import io.froe.runtime.process.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs {@code PROGRAM HOST NODE [RELEASE]} without a shell. */
record ProgramRestarter(String program, Optional<Path> releaseDirectory, Duration timeout)
    implements NodeRestarter {
  @Override
  public void restartNode(Node node) throws IOException {
    List<String> command = new ArrayList<>(List.of(program, node.host(), node.name()));
    releaseDirectory.ifPresent(directory -> command.add(directory.toString()));
    String commandLine = "`" + String.join(" ", command) + "`";
    Process process =
        new ProcessBuilder(command).inheritIO().redirectInput(new File("/dev/null")).start();
    try {
      Polling.waitUntil(commandLine + " exits", timeout, () -> !process.isAlive());
    } finally {
      process.destroy();
    }
    if (process.exitValue() != 0) {
      throw new IOException(commandLine + " has exitCode=" + process.exitValue());
    }
  }
}
