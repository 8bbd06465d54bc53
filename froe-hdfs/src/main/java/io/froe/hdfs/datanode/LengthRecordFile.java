package io.froe.hdfs.datanode;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.server.datanode.Replica;
import org.apache.hadoop.io.IOUtils;

/**
 * The length of one replica at its last sync, in a file of its own on the replica's disk.
 *
 * <p>Invariant: a length is fsynced after the bytes that it counts, and before they are
 * acknowledged. A replica below it has therefore been damaged. A record that is torn, or has
 * another version, counts as absent. Has one writer at a time.
 */
public final class LengthRecordFile {
  /** {@code isFinal}: the replica accepts no further sync, so no later one was acknowledged. */
  public record LengthRecord(long length, boolean isFinal) {}

  private static final String DIRECTORY_NAME = "froe-replica-lengths";
  private static final byte FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = 2 + Long.BYTES;
  private static final int FILE_LENGTH = CHECKSUM_OFFSET + Integer.BYTES;

  private final Path dataDirectory;
  private final Path file;

  public LengthRecordFile(Path dataDirectory, ExtendedBlockId blockId) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve(DIRECTORY_NAME).resolve(SyncedLengths.getFileName(blockId));
  }

  LengthRecordFile(Replica replica, ExtendedBlockId blockId) {
    this(Path.of(replica.getVolume().getBaseURI()), blockId);
  }

  /** Returns after {@code record} is fsynced. */
  void storeRecord(LengthRecord record) throws IOException {
    try {
      overwriteRecord(record);
    } catch (NoSuchFileException e) {
      Path directory = dataDirectory.resolve(DIRECTORY_NAME);
      if (!Files.isDirectory(directory)) {
        Files.createDirectories(directory);
        IOUtils.fsync(dataDirectory.toFile());
      }
      Files.write(file, encodeRecord(record), CREATE, WRITE, DSYNC);
      IOUtils.fsync(directory.toFile());
    }
  }

  /** Like {@link #storeRecord}, but throws {@link NoSuchFileException} if there is no record. */
  public void overwriteRecord(LengthRecord record) throws IOException {
    Files.write(file, encodeRecord(record), WRITE, DSYNC);
  }

  public Optional<LengthRecord> findRecord() throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(bytes, FILE_LENGTH)).position(1);
      LengthRecord record = new LengthRecord(fields.getLong(), fields.get() != 0);
      return Arrays.equals(bytes, encodeRecord(record)) ? Optional.of(record) : Optional.empty();
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  void deleteRecord() throws IOException {
    Files.deleteIfExists(file);
  }

  private static byte[] encodeRecord(LengthRecord record) {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_LENGTH);
    bytes.put(FORMAT_VERSION).putLong(record.length()).put((byte) (record.isFinal() ? 1 : 0));
    return bytes
        .putInt(Hashing.crc32c().hashBytes(bytes.array(), 0, CHECKSUM_OFFSET).asInt())
        .array();
  }
}
