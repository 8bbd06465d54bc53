package io.froe.daemon;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes all classes of some modules, so that the first request or failure does not.
 *
 * <p>A network thread would otherwise load them while requests wait: the descriptors behind one
 * message's {@code hashCode} take 75 ms. A late class also invalidates compiled code. See {@code
 * journal/decisions/heal-time.md}.
 */
final class ClassPreloader {
  private static final Logger logger = LoggerFactory.getLogger(ClassPreloader.class);
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /** Preloads the jars that contain {@code members}. Call it before the node joins the cluster. */
  static void preloadJars(List<Class<?>> members) {
    members.forEach(ClassPreloader::preloadJar);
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
