package io.froe.daemon;

import io.froe.runtime.Environment;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes all classes of some modules, so that the first failure does not.
 *
 * <p>A network thread would otherwise load them while requests wait: the descriptors behind one
 * message's {@code hashCode} take 75 ms. A late class also invalidates compiled code. See {@code
 * journal/heal-time.md}. Error Prone rejects the cyclic initializers that could deadlock here.
 */
final class ClassPreloader {
  private static final Logger logger = LoggerFactory.getLogger(ClassPreloader.class);
  private static final Duration START_DELAY = Duration.ofSeconds(10);
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /** Preloads the jars that contain {@code members}, once the process has had time to start. */
  static void schedulePreload(Environment environment, List<Class<?>> members) {
    environment.schedule(
        START_DELAY,
        () ->
            environment
                .createExecutor("preload", 1)
                .execute(() -> members.forEach(ClassPreloader::preloadJar)));
  }

  private static void preloadJar(Class<?> member) {
    try {
      Path path = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (!Files.isRegularFile(path)) {
        return;
      }
      try (JarFile jar = new JarFile(path.toFile())) {
        for (String name : jar.stream().map(JarEntry::getName).toList()) {
          if (name.startsWith("io/froe/") && name.endsWith(CLASS_SUFFIX)) {
            Class.forName(name.replace(CLASS_SUFFIX, "").replace('/', '.'));
          }
        }
      }
    } catch (IOException | URISyntaxException | ClassNotFoundException | LinkageError e) {
      logger.warn("Cannot preload the jar of {}; the first recovery will be slower", member, e);
    }
  }
}
