package io.froe.log.read;

import io.froe.log.copy.PrefixCopy;
import io.froe.protocol.LogExtent;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an extent from the replicas of its locator, which needs no NameNode. After their first
 * failure or damaged chunk it opens the extent's path instead. Confined to one {@link LogReader}.
 */
final class ExtentFile implements ReadableFile {
  private static final Logger logger = LoggerFactory.getLogger(ExtentFile.class);

  private final LogStore fileStore;
  private final String path;
  private ReadableFile file;
  private boolean usesLocator = true;

  private ExtentFile(LogStore fileStore, String path, ReadableFile locatedFile) {
    this.fileStore = fileStore;
    this.path = path;
    file = locatedFile;
  }

  static ReadableFile openExtent(LogStore fileStore, LogExtent extent) throws IOException {
    String path = extent.getPath();
    if (!extent.getLocator().isEmpty()) {
      try {
        return new ExtentFile(
            fileStore,
            path,
            fileStore.openLocatedPrefix(
                path, extent.getLocator().asReadOnlyByteBuffer(), extent.getLength()));
      } catch (IOException e) {
        logger.debug("Cannot use the locator of logFile={}", path, e);
      }
    }
    return PrefixCopy.openExtentFile(fileStore, path);
  }

  @Override
  public long getLength() {
    return file.getLength();
  }

  @Override
  public int getReplicaCount() {
    return file.getReplicaCount();
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    if (usesLocator) {
      try {
        file.readFully(position, buffer, offset, length);
        return;
      } catch (IOException e) {
        logger.debug("The locator of logFile={} is outdated", path, e);
      }
    }
    openPath().readFully(position, buffer, offset, length);
  }

  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    openPath().readFullyFromReplica(replicaIndex, position, buffer, offset, length);
  }

  @Override
  public void close() {
    file.close();
  }

  private ReadableFile openPath() throws IOException {
    if (usesLocator) {
      ReadableFile locatedFile = file;
      file = PrefixCopy.openExtentFile(fileStore, path);
      usesLocator = false;
      locatedFile.close();
    }
    return file;
  }
}
