package io.froe.hdfs.datanode;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The length that each open replica had at its last sync, kept off the DataNode's disks.
 *
 * <p>A length is stored before the sync is acknowledged, in one file per replica. The files outlive
 * the process. Their directory is named by the kernel's boot id, so they need no fsync and no
 * format version. Invariant: a length is current or absent. Thread-safe.
 */
final class SyncedLengths {
  private static final Logger logger = LoggerFactory.getLogger(SyncedLengths.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path directory;
  private final AtomicBoolean isFailing = new AtomicBoolean();

  SyncedLengths(Path parentDirectory, String dataNodeUuid) throws IOException {
    String bootId = Files.readString(BOOT_ID).strip();
    directory = parentDirectory.resolve("froe-" + dataNodeUuid + "-" + bootId);
    createDirectory();
  }

  /** Stores {@code length}, or else removes the earlier one. Throws only if it can do neither. */
  void storeLength(ExtendedBlockId blockId, long length) throws IOException {
    try {
      try {
        writeLength(blockId, length);
      } catch (NoSuchFileException e) {
        // For example, systemd empties /dev/shm when the last session of a user ends.
        createDirectory();
        writeLength(blockId, length);
      }
      isFailing.set(false);
    } catch (IOException e) {
      if (!isFailing.getAndSet(true)) {
        logger.warn("Cannot write to directory={}, so a seal needs two replicas", directory, e);
      }
      deleteLength(blockId);
    }
  }

  OptionalLong findLength(ExtendedBlockId blockId) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(getFile(blockId));
      return bytes.length == Long.BYTES
          ? OptionalLong.of(Longs.fromByteArray(bytes))
          : OptionalLong.empty();
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    }
  }

  void deleteLength(ExtendedBlockId blockId) throws IOException {
    Files.deleteIfExists(getFile(blockId));
  }

  private void writeLength(ExtendedBlockId blockId, long length) throws IOException {
    Files.write(getFile(blockId), Longs.toByteArray(length), CREATE, WRITE);
  }

  private void createDirectory() throws IOException {
    Files.createDirectories(directory);
    // This also fails if another user has created the directory.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  private Path getFile(ExtendedBlockId blockId) {
    return directory.resolve(getFileName(blockId));
  }

  static String getFileName(ExtendedBlockId blockId) {
    return blockId.getBlockPoolId() + "_" + blockId.getBlockId();
  }
}
