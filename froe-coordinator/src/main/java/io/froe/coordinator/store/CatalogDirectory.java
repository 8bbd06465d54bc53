package io.froe.coordinator.store;

import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The catalog's directory under the name that one takeover gave it. After the next takeover, every
 * operation on its paths fails or has no effect, provided that none creates parent directories.
 */
public record CatalogDirectory(long term, String path) {
  public static final String ROOT = StorePaths.CATALOG_ROOT;

  /** Holds new directories until a rename, which needs an existing parent, moves them in. */
  static final String STAGING_ROOT = "/staging";

  static final String LOG_PREFIX = "log-";
  static final String SNAPSHOT_PREFIX = "snapshot-";

  /** In the name, so that a coordinator of another format fails before it fences anything. */
  private static final String FORMAT_SUFFIX = ".format-3";

  /** Format 1, of release 0.1.0, has no suffix. */
  private static final Pattern NAME =
      Pattern.compile("term-([0-9]{1,18})-[0-9a-f]+(?:\\.format-[23])?");

  static String createName(long term, long attemptId) {
    return "term-" + term + "-" + Long.toHexString(attemptId) + FORMAT_SUFFIX;
  }

  static String createStagingPath(Environment environment) {
    return STAGING_ROOT + "/" + Long.toHexString(environment.nextRandomLong());
  }

  /** Returns the directory under its current name. Blocks. */
  static CatalogDirectory findCurrent(FileStore fileStore) throws IOException {
    return parseCurrent(fileStore.listDirectory(ROOT));
  }

  /** Returns the directory among the {@code entries} of {@link #ROOT}. */
  static CatalogDirectory parseCurrent(List<FileEntry> entries) throws IOException {
    List<String> names =
        entries.stream()
            .map(FileEntry::name)
            .filter(name -> !name.startsWith(VersionMarkers.PREFIX))
            .toList();
    Matcher matcher = NAME.matcher(names.size() == 1 ? names.get(0) : "");
    if (!matcher.matches()) {
      throw new IOException(
          "directory="
              + ROOT
              + " has entries="
              + names
              + ", expected one named term-N-ID"
              + FORMAT_SUFFIX
              + "; a higher format needs a newer release");
    }
    return new CatalogDirectory(Long.parseLong(matcher.group(1)), ROOT + "/" + names.get(0));
  }

  /** Returns the numbers of the entries whose name is {@code prefix} and a number. */
  static NavigableSet<Long> parseNumbers(List<FileEntry> entries, String prefix) {
    NavigableSet<Long> numbers = new TreeSet<>();
    for (FileEntry entry : entries) {
      if (entry.name().matches(prefix + "[0-9]{1,18}")) {
        numbers.add(Long.parseLong(entry.name().substring(prefix.length())));
      }
    }
    return numbers;
  }

  /** Returns the index of the newest snapshot among a directory's {@code entries}, or 0. */
  static long findSnapshotIndex(List<FileEntry> entries) {
    NavigableSet<Long> indexes = parseNumbers(entries, SNAPSHOT_PREFIX);
    return indexes.isEmpty() ? 0 : indexes.last();
  }

  boolean hasCurrentFormat() {
    return path.endsWith(FORMAT_SUFFIX);
  }

  String resolvePath(String relativePath) {
    return path + "/" + relativePath;
  }

  String relativizePath(String fullPath) {
    return fullPath.substring(path.length() + 1);
  }

  String getLogDirectory(long logTerm) {
    return resolvePath(LOG_PREFIX + logTerm);
  }

  String getSnapshotFile(long index) {
    return resolvePath(SNAPSHOT_PREFIX + index);
  }
}
