package io.froe.hdfs.datanode;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.util.DataChecksum;

/**
 * Verifies the checksums of open replicas, which {@link ClosedReplicaScanner} skips. Thread-safe.
 */
final class OpenReplicaScanner {
  private static final int MAX_STEP_LENGTH = 4 << 20;

  private final Cache<Long, Long> offsetsByBlockId =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

  /**
   * Verifies the next part of the first {@code syncedLength} bytes, and starts over at their end.
   * It throws at a corrupt part, and does not advance past it.
   */
  void verifyNextPart(ReplicaInfo replica, long syncedLength) throws IOException {
    long offset = offsetsByBlockId.asMap().getOrDefault(replica.getBlockId(), 0L);
    long end = Math.min(syncedLength, offset + MAX_STEP_LENGTH);
    verifyBytes(replica, offset, end);
    offsetsByBlockId.put(replica.getBlockId(), end < syncedLength ? end : 0);
  }

  private static void verifyBytes(ReplicaInfo replica, long offset, long end) throws IOException {
    try (InputStream data = replica.getDataInputStream(offset);
        DataInputStream checksums = new DataInputStream(replica.getMetadataInputStream(0))) {
      DataChecksum checksum = BlockMetadataHeader.readHeader(checksums).getChecksum();
      int chunkLength = checksum.getBytesPerChecksum();
      int length = (int) Math.max(0, end - offset);
      length -= length % chunkLength;
      int chunkCount = length / chunkLength;
      checksums.skipNBytes(offset / chunkLength * checksum.getChecksumSize());
      checksum.verifyChunkedSums(
          readBytes(data, length),
          readBytes(checksums, chunkCount * checksum.getChecksumSize()),
          replica.getBlockName(),
          offset);
    }
  }

  private static ByteBuffer readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    ByteStreams.readFully(input, bytes);
    return ByteBuffer.wrap(bytes);
  }
}
