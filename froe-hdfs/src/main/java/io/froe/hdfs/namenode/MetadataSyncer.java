package io.froe.hdfs.namenode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fsyncs what an HDFS daemon needs in order to start, and does not fsync itself: the NameNode's
 * images, and the directories of its storage. Not thread-safe.
 */
public final class MetadataSyncer {
  private static final Logger logger = LoggerFactory.getLogger(MetadataSyncer.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Pattern SYNCED_FILE = Pattern.compile("VERSION|fsimage_[0-9]+(\\.md5)?");
  private static final Pattern SYNCED_DIRECTORY =
      Pattern.compile("current|BP-.*|finalized|rbw|" + HdfsDefaults.NAMESERVICE);

  /** These hold blocks, which the DataNode syncs. */
  private static final Set<String> BLOCK_DIRECTORIES = Set.of("finalized", "rbw");

  private final List<Path> roots;
  private Set<Path> syncedPaths = Set.of();

  public MetadataSyncer(List<Path> roots) {
    this.roots = roots;
  }

  /** Syncs the paths that are new since the previous call, and their parents. */
  void syncNewPaths() throws IOException {
    Set<Path> paths = new HashSet<>();
    for (Path root : roots) {
      if (Files.isDirectory(root)) {
        collectPaths(root, paths);
      }
    }
    for (Path path : paths) {
      if (!syncedPaths.contains(path)) {
        syncPath(path);
        syncPath(path.resolve("..").normalize());
      }
    }
    syncedPaths = paths;
  }

  /** Syncs once, and then each second on a thread that owns this object. */
  public void startSyncing() throws IOException {
    syncNewPaths();
    DaemonThreads.startThread("froe-metadata-sync", this::syncRepeatedly);
  }

  private void syncRepeatedly() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      try {
        syncNewPaths();
      } catch (NoSuchFileException e) {
        logger.debug("A file was deleted during the sync, which will be repeated", e);
      } catch (IOException | RuntimeException e) {
        logger.warn("Cannot sync the metadata under {}; retrying: {}", roots, e.toString());
      }
    }
  }

  private static void collectPaths(Path directory, Set<Path> paths) throws IOException {
    paths.add(directory);
    if (BLOCK_DIRECTORIES.contains(directory.getFileName().toString())) {
      return;
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(directory)) {
      for (Path child : children) {
        String name = child.getFileName().toString();
        if (SYNCED_FILE.matcher(name).matches()) {
          paths.add(child);
        } else if (SYNCED_DIRECTORY.matcher(name).matches() && Files.isDirectory(child)) {
          collectPaths(child, paths);
        }
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }
}
