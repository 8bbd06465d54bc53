package io.froe.daemon.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.froe.runtime.RuntimeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFilesTest {
  @TempDir Path directory;

  @Test
  void readsWhatItWrote() throws IOException {
    Map<String, String> values = Map.of("set.server-0:a b", "C:\\x=1\ny=2", "path", "/tmp/ü #1");
    Path file = directory.resolve("values.properties");

    ConfigFiles.writeProperties(file, values);

    assertThat(ConfigFiles.readProperties(file)).isEqualTo(values);
  }

  @Test
  void readsFileAsWindowsEditorsSaveIt() throws IOException {
    Path file = writeFile("\uFEFFserver.memory = 2 gb \r\n\r\n# comment\r\nhdfs.any.key=1\r\n");

    assertThat(ConfigFiles.readSettings(file).get(RuntimeSettings.SERVER_MEMORY))
        .isEqualTo(2L << 30);
  }

  @Test
  void namesUnknownKeyAndMostSimilarOne() throws IOException {
    Path file = writeFile("server.memroy=2GB");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConfigFiles.readSettings(file))
        .withMessageContainingAll(
            file.toString(), "unknown setting server.memroy", "server.memory");
  }

  @Test
  void namesInvalidValue() throws IOException {
    Path file = writeFile("lock.session-timeout=4");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConfigFiles.readSettings(file))
        .withMessageContaining("lock.session-timeout=4");
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("node.properties"), content);
  }
}
