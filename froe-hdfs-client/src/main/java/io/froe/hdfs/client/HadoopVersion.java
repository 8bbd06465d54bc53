package io.froe.hdfs.client;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;

/**
 * Refuses other builds of Hadoop. The fence and the order of syncs depend on private code, which
 * any release may change without a change of a signature.
 */
final class HadoopVersion {
  /** Before changing it, follow "Upgrading Hadoop" in {@code froe-hdfs/README.md}. */
  private static final String SUPPORTED_VERSION = "3.5.0";

  private HadoopVersion() {}

  /** Checks each of Hadoop's jars that {@code loader} has. */
  static void checkVersion(ClassLoader loader) {
    for (String artifact : List.of("hadoop-common", "hadoop-hdfs-client", "hadoop-hdfs")) {
      String name = "META-INF/maven/org.apache.hadoop/" + artifact + "/pom.properties";
      try (InputStream input = loader.getResourceAsStream(name)) {
        if (input != null) {
          Properties properties = new Properties();
          properties.load(input);
          String version = properties.getProperty("version");
          checkState(
              SUPPORTED_VERSION.equals(version),
              "%s has version=%s, expected exactly %s: use the jars of Froe's distribution",
              artifact,
              version,
              SUPPORTED_VERSION);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
