package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.JavaCommand;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Runs a daemon that is expected to refuse its start. */
public final class FailingDaemon {
  private FailingDaemon() {}

  /** Returns the daemon's output after its exit. */
  public static String runDaemon(Role role, Path configFile, Duration timeout) throws IOException {
    Path outputFile = configFile.resolveSibling("output");
    ProcessBuilder builder =
        new ProcessBuilder(JavaCommand.buildCommand(role, ConfigFiles.readSettings(configFile)));
    builder.command().add(configFile.toString());
    builder.environment().put("CLASSPATH", JavaCommand.getClassPath());
    Process process = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      assertThat(process.onExit()).succeedsWithin(timeout);
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(outputFile);
  }
}
