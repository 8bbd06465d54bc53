package io.froe.coordinator.store;

import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;

/**
 * Tells a fault of the active coordinator from one of the mirror, under which a takeover would gain
 * nothing and could fail. A standby that sees the mirror stalled writes a marker file into it. The
 * marker is valid for that term and that end of the mirror, and the next state file deletes it.
 *
 * <p>Not thread-safe; blocks.
 */
public final class MirrorStallCheck {
  private final FileStore fileStore;
  private final MirrorDirectory mirror;
  // The end of the mirror at the previous check, if it was behind the catalog; else -1.
  private long laggingIndex = -1;

  public MirrorStallCheck(FileStore fileStore) {
    this.fileStore = fileStore;
    mirror = new MirrorDirectory(fileStore);
  }

  /** Writes the marker if the mirror has stayed behind {@code catalogIndex} since the last call. */
  public void writeMarkerIfStalled(long catalogIndex) throws IOException {
    long index = mirror.findLastCompleteIndex();
    long previousIndex = laggingIndex;
    laggingIndex = index < catalogIndex ? index : -1;
    if (index != previousIndex) {
      return;
    }
    String path = findMarkerPath(index);
    if (fileStore.exists(path)) {
      return;
    }
    String temporaryPath = path + ".tmp";
    fileStore.delete(temporaryPath);
    WritableFile file = fileStore.createDataFile(temporaryPath);
    try {
      file.write(new byte[1], 0, 1);
      file.close();
    } catch (IOException e) {
      file.abort();
      throw e;
    }
    fileStore.rename(temporaryPath, path);
  }

  /** Returns whether a standby has written a file during the present stall. */
  public boolean hasMarker() throws IOException {
    return fileStore.exists(findMarkerPath(mirror.findLastCompleteIndex()));
  }

  private String findMarkerPath(long index) throws IOException {
    return MirrorDirectory.getPath(
        "stall-" + CatalogDirectory.findCurrent(fileStore).term() + "-", index);
  }
}
