package io.froe.bench.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** Stops a run's processes and deletes its directory: at the close, or when the JVM exits. */
final class RunDirectory {
  private final Path directory;
  private final @Nullable Path logDirectory;
  private final Closeable processes;

  RunDirectory(Path directory, @Nullable Path logDirectory, Closeable processes) {
    this.directory = directory;
    this.logDirectory = logDirectory;
    this.processes = processes;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  synchronized void close() {
    if (!Files.exists(directory)) {
      return;
    }
    try {
      processes.close();
      if (logDirectory != null) {
        Files.createDirectories(logDirectory);
        for (Path log : MoreFiles.listFiles(directory.resolve("logs"))) {
          Files.copy(
              log, logDirectory.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
      }
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      System.err.println("cannot clean up the cluster in " + directory + ": " + e);
    }
  }
}
