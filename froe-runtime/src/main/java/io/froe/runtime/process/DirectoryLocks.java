package io.froe.runtime.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps two processes of one role out of the same directory. Thread-safe. */
public final class DirectoryLocks {
  /** Closing any channel of a file, also by garbage collection, would release its lock. */
  private static final Map<Path, FileLock> locksByFile = new HashMap<>();

  private DirectoryLocks() {}

  /**
   * Creates {@code directory} if it is missing, and locks it until this process ends.
   *
   * @throws IOException if another process of {@code role} has locked it
   */
  public static synchronized void lockDirectory(Path directory, String role) throws IOException {
    Path path = getLockPath(Files.createDirectories(directory).toRealPath(), role);
    Path file = Files.isDirectory(path) ? path.resolve("lock") : path;
    if (!locksByFile.containsKey(file)) {
      locksByFile.put(file, acquireLock(FileChannel.open(file, CREATE, WRITE), directory, role));
    }
  }

  /** Returns the lock file, or the directory that has replaced it and holds it. */
  public static Path getLockPath(Path directory, String role) {
    return directory.resolve("froe-" + role + ".lock");
  }

  /** Locks the lock file of {@code directory}, or else closes {@code channel} and throws. */
  @CanIgnoreReturnValue
  public static FileLock acquireLock(FileChannel channel, Path directory, String role)
      throws IOException {
    FileLock lock = channel.tryLock();
    if (lock == null) {
      channel.close();
      throw new IOException(
          "directory=%s is in use by another %s process: stop it, or configure another directory"
              .formatted(directory, role));
    }
    return lock;
  }
}
