package io.froe.testing.compatibility;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Finds what {@code .ci/install-clients} installed. A test whose tool is missing is skipped. */
final class ClientTools {
  static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
  static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();
  static final String ENDPOINT_VARIABLE = "BIGTABLE_EMULATOR_HOST";

  private static final Path DIRECTORY = REPOSITORY.resolve(".client-tools");

  private ClientTools() {}

  static Path getTool(String name) {
    assumeTrue(
        Files.exists(DIRECTORY.resolve(name + ".installed")),
        "tool=" + name + " is not installed: run .ci/install-clients");
    return DIRECTORY.resolve(name);
  }

  static String readClassPath(String name) throws IOException {
    return Files.readString(getTool(name).resolveSibling(name + ".classpath")).strip();
  }

  /** Returns the variables that keep Google's clients from contacting any cloud host. */
  static Map<String, String> readClientEnvironment() throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(REPOSITORY.resolve("examples/client.env"))) {
      properties.load(reader);
    }
    Map<String, String> variables = new TreeMap<>();
    properties.forEach((name, value) -> variables.put(name.toString(), value.toString()));
    return variables;
  }
}
