package io.froe.testing.compatibility;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds what {@code .ci/install-clients} installed. A test whose tool is missing fails. */
public final class ClientTools {
  static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  static final String ENDPOINT_VARIABLE = "BIGTABLE_EMULATOR_HOST";

  private static final Path DIRECTORY = REPOSITORY.resolve(".client-tools");

  private ClientTools() {}

  public static Path getTool(String name) {
    checkState(
        Files.exists(DIRECTORY.resolve(name + ".installed")),
        "tool=%s is not installed: run .ci/install-clients",
        name);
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

  public static List<String> createJavaCommand(String classPath, String... arguments) {
    return Stream.concat(
            Stream.of(
                JAVA, "-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classPath),
            Stream.of(arguments))
        .toList();
  }

  /** Returns the command of a program on the class path of the tests. */
  public static List<String> createTestCommand(Class<?> mainClass, List<String> arguments) {
    return createJavaCommand(
        System.getProperty("java.class.path"),
        Stream.concat(Stream.of(mainClass.getName()), arguments.stream()).toArray(String[]::new));
  }
}
