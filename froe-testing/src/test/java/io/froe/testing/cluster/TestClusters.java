package io.froe.testing.cluster;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** What the tests on real processes share. */
public final class TestClusters {
  /** Bounds every wait. It is no promise of speed: the machine may have two loaded cores. */
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The optimizing compiler and the verifier cost short-lived processes more than they gain. */
  public static final String JVM_OPTIONS =
      "-XX:TieredStopAtLevel=1 -XX:-BytecodeVerificationRemote";

  public static final ImmutableMap<String, String> SMALL_MACHINE_SETTINGS =
      ImmutableMap.of(
          "jvm.options", JVM_OPTIONS,
          "server.memory", "256MB",
          "coordinator.memory", "256MB",
          "namenode.memory", "256MB",
          "datanode.memory", "256MB");

  private TestClusters() {}

  /** Returns an empty directory under {@code target}, where the logs outlast a failed test. */
  public static Path createDirectory(Class<?> testClass) throws IOException {
    Path directory = Path.of("target", "clusters", testClass.getSimpleName()).toAbsolutePath();
    deleteDirectory(directory);
    return Files.createDirectories(directory);
  }

  static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
