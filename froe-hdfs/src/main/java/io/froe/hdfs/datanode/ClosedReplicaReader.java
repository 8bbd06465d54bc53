package io.froe.hdfs.datanode;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.util.DataChecksum;

/**
 * Verifies the checksums of closed replicas. It reads with direct I/O, because the page cache can
 * hold an intact copy of a damaged sector.
 */
final class ClosedReplicaReader {
  static final int MAX_PART_LENGTH = 4 << 20;
  private static final int READ_LENGTH = 256 << 10;
  private static final OpenOption DIRECT_IO = findDirectOption();

  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(2 * READ_LENGTH - 1).alignedSlice(READ_LENGTH));

  private ClosedReplicaReader() {}

  /**
   * Returns whether the replica has these bytes, with valid checksums. Throws if it cannot be
   * opened.
   */
  static boolean isPartIntact(ReplicaInfo replica, long offset, int length) throws IOException {
    checkArgument(length <= MAX_PART_LENGTH, "length=%s exceeds %s", length, MAX_PART_LENGTH);
    Path dataPath = Path.of(replica.getBlockURI());
    int alignment = (int) Files.getFileStore(dataPath).getBlockSize();
    try (FileChannel data = openFile(dataPath, alignment);
        FileChannel metadata = openFile(Path.of(replica.getMetadataURI()), alignment)) {
      try {
        int headerLength = BlockMetadataHeader.getHeaderSize();
        byte[] headerBytes = readBytes(metadata, alignment, 0, headerLength).array();
        BlockMetadataHeader header =
            BlockMetadataHeader.readHeader(
                new DataInputStream(new ByteArrayInputStream(headerBytes)));
        DataChecksum checksum = header.getChecksum();
        // No checksum covers the header, in which one wrong bit can turn checksums off.
        if (header.getVersion() != BlockMetadataHeader.VERSION
            || (checksum.getChecksumSize() == 0 && metadata.size() > headerLength)) {
          return false;
        }
        int chunkLength = checksum.getBytesPerChecksum();
        ByteBuffer sums =
            readBytes(
                metadata,
                alignment,
                headerLength + offset / chunkLength * checksum.getChecksumSize(),
                checksum.getChecksumSize(length));
        int stepLength = Math.max(1, READ_LENGTH / chunkLength) * chunkLength;
        for (int start = 0; start < length; start += stepLength) {
          checksum.verifyChunkedSums(
              readBytes(data, alignment, offset + start, Math.min(stepLength, length - start)),
              sums.position(start / chunkLength * checksum.getChecksumSize()),
              replica.getBlockName(),
              offset + start);
        }
        return true;
      } catch (ClosedByInterruptException e) {
        throw e; // The DataNode is shutting down.
      } catch (IOException e) {
        return false;
      }
    }
  }

  /** The compiler of JDK 25 gives a direct reference a warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the Java runtime lacks the module jdk.unsupported", e);
    }
  }

  /** Some file systems, such as tmpfs and ZFS in older versions, refuse direct I/O. */
  private static FileChannel openFile(Path path, int alignment) throws IOException {
    try {
      return alignment <= READ_LENGTH ? FileChannel.open(path, DIRECT_IO) : FileChannel.open(path);
    } catch (FileSystemException | UnsupportedOperationException e) {
      return FileChannel.open(path);
    }
  }

  private static ByteBuffer readBytes(FileChannel file, int alignment, long offset, int length)
      throws IOException {
    ByteBuffer result = ByteBuffer.allocate(length);
    ByteBuffer buffer = BUFFERS.get();
    while (result.hasRemaining()) {
      long position = offset + result.position();
      int start = (int) (position % alignment);
      int end = Math.min(READ_LENGTH, start + result.remaining());
      buffer.clear().limit((end + alignment - 1) / alignment * alignment);
      if (file.read(buffer, position - start) < end) {
        throw new EOFException("the file ends before offset=" + (offset + length));
      }
      result.put(buffer.limit(end).position(start));
    }
    return result.flip();
  }
}
