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

/**
 * The length that each open replica had at its last sync, kept off the DataNode's disks.
 *
 * <p>A length is stored before the sync is acknowledged, in one file per replica. The files outlive
 * the process. Their directory is named by the kernel's boot id, so they need no fsync and no
 * format version: a length is current or absent. Thread-safe.
 */
final class SyncedLengths {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final Path directory;

  SyncedLengths(Path parentDirectory, String dataNodeUuid) throws IOException {
    String bootId = Files.readString(BOOT_ID).strip();
    directory = parentDirectory.resolve("froe-" + dataNodeUuid + "-" + bootId);
    Files.createDirectories(directory);
    // This also fails if another user has created the directory.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  void storeLength(String blockPoolId, long blockId, long length) throws IOException {
    Files.write(getFile(blockPoolId, blockId), Longs.toByteArray(length), CREATE, WRITE);
  }

  OptionalLong findLength(String blockPoolId, long blockId) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(getFile(blockPoolId, blockId));
      return OptionalLong.of(bytes.length == 0 ? 0 : Longs.fromByteArray(bytes));
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    }
  }

  void deleteLength(String blockPoolId, long blockId) throws IOException {
    Files.deleteIfExists(getFile(blockPoolId, blockId));
  }

  private Path getFile(String blockPoolId, long blockId) {
    return directory.resolve(blockPoolId + "_" + blockId);
  }
}
