package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HadoopVersionTest {
  @Test
  void refusesAnotherPatchRelease(@TempDir Path directory) throws IOException {
    Path file =
        directory.resolve("META-INF/maven/org.apache.hadoop/hadoop-hdfs-client/pom.properties");
    assertThat(ClassLoader.getSystemResource(directory.relativize(file).toString())).isNotNull();
    Files.createDirectories(file.getParent());
    Files.writeString(file, "version=3.5.1");

    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, null)) {
      assertThatThrownBy(() -> HadoopVersion.checkVersion(loader))
          .hasMessageContaining("hadoop-hdfs-client has version=3.5.1");
    }
  }
}
