package io.froe.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.hadoop.io.retry.RetryInvocationHandler;
import org.junit.jupiter.api.Test;

final class LoggingTest {
  /** The tests' class path may have another configuration, so this reads the source file. */
  @Test
  void omitsTheWarningOfEachRetriedNameNodeCall() throws IOException {
    Properties configuration = new Properties();
    try (InputStream input = Files.newInputStream(Path.of("src/main/resources/log4j.properties"))) {
      configuration.load(input);
    }

    assertThat(configuration)
        .containsEntry("log4j.logger." + RetryInvocationHandler.class.getName(), "ERROR");
  }
}
