package io.froe.coordinator.store;

import io.froe.protocol.LogExtent;
import java.util.List;

/** Names the files from which a successor would load one term's catalog. Immutable. */
public final class CatalogFiles {
  private final CatalogDirectory directory;
  private final List<String> adoptedExtentPaths;

  CatalogFiles(CatalogDirectory directory, List<LogExtent> adoptedExtents) {
    this.directory = directory;
    adoptedExtentPaths =
        adoptedExtents.stream().map(extent -> directory.resolvePath(extent.getPath())).toList();
  }

  public String getDirectory() {
    return directory.path();
  }

  /** Returns the directory of the log that this term writes. */
  public String getLogDirectory() {
    return directory.getLogDirectory(directory.term());
  }

  /** Returns the extents of earlier terms. The term's first snapshot deletes their files. */
  public List<String> listAdoptedExtentPaths() {
    return adoptedExtentPaths;
  }

  public boolean isSnapshot(String path) {
    String prefix = directory.resolvePath(CatalogDirectory.SNAPSHOT_PREFIX);
    return path.startsWith(prefix) && path.substring(prefix.length()).matches("[0-9]+");
  }
}
