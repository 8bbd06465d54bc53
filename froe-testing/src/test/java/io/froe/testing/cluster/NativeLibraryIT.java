package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.Role;
import io.froe.runtime.process.PortRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class NativeLibraryIT {
  @Test
  void serverExitsBeforeItJoinsIfItCannotLoadZstandard(@TempDir Path directory) throws Exception {
    try (PortRange ports = PortRange.reservePorts(Role.SERVER.getPortCount() + 1)) {
      Path configFile = directory.resolve("server.properties");
      String unusedEndpoint = "127.0.0.1:" + ports.getFirstPort();
      ConfigFiles.writeProperties(
          configFile,
          Map.of(
              "server.memory",
              "256MB",
              "node.directory",
              directory.toString(),
              "node.port",
              Integer.toString(ports.getFirstPort() + 1),
              "store.namenodes",
              unusedEndpoint,
              "zookeeper.endpoints",
              unusedEndpoint,
              "jvm.options",
              "-DZstdTempFolder=" + directory.resolve("missing")));

      assertThat(FailingDaemon.runDaemon(Role.SERVER, configFile, Duration.ofMinutes(1)))
          .contains("The server failed", "zstd-jni");
    }
  }
}
