package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.JavaCommand;
import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.DaemonSettings;
import io.froe.daemon.config.Role;
import io.froe.runtime.Settings;
import io.froe.runtime.process.PortRange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class NativeLibraryIT {
  @Test
  void serverExitsBeforeItJoinsIfItCannotLoadZstandard(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reservePorts(Role.SERVER.getPortCount() + 1)) {
      Path configuration =
          Files.writeString(
              directory.resolve("server.properties"),
              "server.memory=256MB\nnode.directory=%s\nnode.port=%d\nstore.namenodes=127.0.0.1:%d\nzookeeper.endpoints=127.0.0.1:%<d\n"
                  .formatted(directory, ports.getFirstPort() + 1, ports.getFirstPort()));
      Settings settings =
          ConfigFiles.readSettings(configuration)
              .withValue(
                  DaemonSettings.JVM_OPTIONS, "-DZstdTempFolder=" + directory.resolve("missing"));
      Path log = directory.resolve("server.log");
      ProcessBuilder builder = new ProcessBuilder(JavaCommand.buildCommand(Role.SERVER, settings));
      builder.command().add(configuration.toString());
      builder.environment().put("CLASSPATH", JavaCommand.getClassPath());

      Process server = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
      try {
        assertThat(server.waitFor(60, TimeUnit.SECONDS)).isTrue();
        assertThat(log).content().contains("The server failed", "zstd-jni");
      } finally {
        server.destroyForcibly();
      }
    }
  }
}
