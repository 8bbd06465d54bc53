package io.froe.hdfs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.io.MD5Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage directories of a stopped NameNode. A power loss can leave the newest image
 * incomplete, and the NameNode tries no older one. Damaged files are renamed, never deleted.
 */
record NameDirectories(List<Path> roots) {
  private static final Logger logger = LoggerFactory.getLogger(NameDirectories.class);

  boolean isFormatted() {
    return roots.stream().anyMatch(root -> Files.exists(root.resolve("current/VERSION")));
  }

  /**
   * Leaves an intact image as the newest one of each directory. A directory without one is emptied
   * if it has no edits, or if {@code hasJournalNodes}, which hold them too. Otherwise it stays as
   * it is, and the NameNode reports it.
   */
  void discardDamagedImages(boolean hasJournalNodes) throws IOException {
    String suffix = ".damaged-" + System.currentTimeMillis();
    for (Path root : roots) {
      Path current = root.resolve("current");
      if (!Files.isDirectory(current)) {
        continue;
      }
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
        Files.deleteIfExists(root.resolve("in_use.lock"));
      }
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
