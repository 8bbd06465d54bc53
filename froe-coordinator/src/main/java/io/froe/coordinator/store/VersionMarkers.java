package io.froe.coordinator.store;

import com.google.common.primitives.Ints;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.List;

/**
 * Two empty directories that repeat a finalized version outside the catalog's records. Both exist
 * before any process acts on the version. Blocks.
 *
 * <p>The one in {@link #ROOT} outlasts the loss of the catalog, so that no restore lowers the
 * version. The one beside the catalog's directory makes a coordinator that lacks the version fail
 * before it fences the active one.
 */
public final class VersionMarkers {
  static final String PREFIX = "version-";
  private static final String ROOT = "/cluster-version";

  private VersionMarkers() {}

  /** Returns the highest marked version. Throws if this release does not support it. */
  public static int findVersion(FileStore fileStore) throws IOException {
    return parseVersion(fileStore.listIfPresent(ROOT));
  }

  /** Like {@link #findVersion}, for the markers among {@code entries}. */
  static int parseVersion(List<FileEntry> entries) throws UnsupportedVersionException {
    int version =
        Ints.saturatedCast(
            CatalogDirectory.parseNumbers(entries, PREFIX).stream()
                .reduce((long) ClusterVersion.UNSTATED, Math::max));
    UnsupportedVersionException.checkVersion(version);
    return version;
  }

  /** Requires a durable record of {@code version}. May be repeated. */
  public static void writeMarkers(Environment environment, FileStore fileStore, int version)
      throws IOException {
    fileStore.createDirectories(ROOT);
    for (String parent : List.of(CatalogDirectory.ROOT, ROOT)) {
      String path = getPath(parent, version);
      if (!fileStore.confirmDurable(path)) {
        // Creating it in place would recreate the catalog's root after a restore has moved that.
        String stagedPath = CatalogDirectory.createStagingPath(environment);
        fileStore.createDirectories(stagedPath);
        fileStore.rename(stagedPath, path);
      }
    }
  }

  /** Marks a directory that is about to become the catalog's root. */
  static void markStagedRoot(FileStore fileStore, String stagedRoot, int version)
      throws IOException {
    if (version > ClusterVersion.UNSTATED) {
      fileStore.createDirectories(getPath(stagedRoot, version));
    }
  }

  private static String getPath(String parent, int version) {
    return parent + "/" + PREFIX + version;
  }
}
