package io.froe.hdfs.namenode;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.process.DirectoryLocks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.io.MD5Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage directories of a NameNode, which only a stopped one changes through this. A power
 * loss can leave the newest image incomplete, and the NameNode tries no older one. Damaged files
 * are renamed, never deleted.
 */
public record NameDirectories(List<Path> roots) {
  private static final Logger logger = LoggerFactory.getLogger(NameDirectories.class);
  private static final String LOCK_FILE_NAME = "in_use.lock";
  private static final String SHARED_EDITS_MARKER = "current/froe-shared-edits";

  public boolean isFormatted() {
    return roots.stream().anyMatch(root -> Files.exists(root.resolve("current/VERSION")));
  }

  /** Returns an empty ID if no directory is formatted and readable. */
  public String readClusterId() {
    for (Path root : roots) {
      try (InputStream input = Files.newInputStream(root.resolve("current/VERSION"))) {
        Properties version = new Properties();
        version.load(input);
        return version.getProperty("clusterID", "");
      } catch (IOException e) {
        logger.debug("Cannot read the clusterId of directory={}", root, e);
      }
    }
    return "";
  }

  /** Returns the last transaction ID in the newest image, or 0 if no image can be listed. */
  public long findCheckpointTransactionId() {
    long lastId = 0;
    for (Path root : roots) {
      try {
        for (Path image : listFiles(root.resolve("current"), "fsimage_[0-9]{19}")) {
          String name = image.getFileName().toString();
          lastId = Math.max(lastId, Long.parseLong(name.substring("fsimage_".length())));
        }
      } catch (IOException e) {
        logger.debug("Cannot list the images of directory={}", root, e);
      }
    }
    return lastId;
  }

  /** Records that the edits after these images are on JournalNodes. */
  public void markSharedEdits() throws IOException {
    for (Path root : roots) {
      if (Files.isDirectory(root.resolve("current"))) {
        MoreFiles.touch(root.resolve(SHARED_EDITS_MARKER));
      }
    }
  }

  /** Refuses to run without JournalNodes on images that need them, unless {@code acceptsLoss}. */
  public void checkLocalEdits(boolean acceptsLoss) throws IOException {
    for (Path root : roots) {
      if (acceptsLoss) {
        Files.deleteIfExists(root.resolve(SHARED_EDITS_MARKER));
      } else if (Files.exists(root.resolve(SHARED_EDITS_MARKER))) {
        throw new IOException(
            "directory=%s needs the edits on its JournalNodes: name all NameNodes in %s"
                .formatted(root, HdfsSettings.NAMENODES.key()));
      }
    }
  }

  /**
   * Leaves an intact image as the newest one of each directory. A directory without one is emptied
   * if it has no edits, or if {@code hasJournalNodes}, which hold them too. Otherwise it stays as
   * it is, and the NameNode reports it.
   */
  public void discardDamagedImages(boolean hasJournalNodes) throws IOException {
    for (Path root : roots) {
      if (!Files.isDirectory(root.resolve("current"))) {
        continue;
      }
      // This is HDFS's own lock, because a format refuses a directory with any other file.
      try (FileChannel channel = FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE, WRITE)) {
        try {
          DirectoryLocks.acquireLock(channel, root, "namenode");
        } catch (OverlappingFileLockException e) {
          logger.debug("A failed initialization has left directory={} locked", root, e);
        }
        discardDamagedImages(root, hasJournalNodes);
      }
    }
  }

  private static void discardDamagedImages(Path root, boolean hasJournalNodes) throws IOException {
    String suffix = ".damaged-" + System.currentTimeMillis();
    Path current = root.resolve("current");
    List<Path> images = listFiles(current, "fsimage_[0-9]+");
    int intactIndex = 0;
    while (intactIndex < images.size() && !isIntact(images.get(intactIndex))) {
      intactIndex++;
    }
    if (intactIndex < images.size()) {
      for (Path image : images.subList(0, intactIndex)) {
        logger.warn("{} fails its checksum; using {}", image, images.get(intactIndex));
        Files.move(image, Path.of(image + suffix));
      }
    } else if (hasJournalNodes || listFiles(current, "edits_.*").isEmpty()) {
      logger.warn("{} has no intact image; moving it to {}", current, root + suffix);
      Files.move(current, Path.of(root + suffix));
      Files.deleteIfExists(root.resolve(LOCK_FILE_NAME));
    }
  }

  /** Returns the files whose names match, newest first: transaction ids have a fixed width. */
  private static List<Path> listFiles(Path directory, String pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(pattern))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  private static boolean isIntact(Path image) throws IOException {
    Path digestFile = MD5FileUtils.getDigestFileForFile(image.toFile()).toPath();
    if (!Files.exists(digestFile) || Files.size(digestFile) == 0) {
      return false;
    }
    MD5Hash expected = MD5FileUtils.readStoredMd5ForFile(image.toFile());
    return MD5FileUtils.computeMd5ForFile(image.toFile()).equals(expected);
  }
}
