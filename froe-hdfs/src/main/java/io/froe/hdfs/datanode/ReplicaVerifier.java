package io.froe.hdfs.datanode;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.util.DataChecksum;

/**
 * Verifies the checksums of replicas that no longer grow. A scan continues in the background, and
 * its result is kept for the caller's next attempt. Thread-safe.
 */
final class ReplicaVerifier {
  /** Below the caller's timeout, which would close a connection that other calls share. */
  private static final long WAIT_MILLIS = 1000;

  private static final long UNFINISHED = -1;
  private static final int THREAD_COUNT = 4;
  private static final int READ_BUFFER_LENGTH = 256 << 10;

  private record Scan(URI blockFile, long fileLength) {}

  private final Executor executor =
      Executors.newFixedThreadPool(
          THREAD_COUNT,
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("froe-verify-%d").build());
  private final AsyncCache<Scan, Long> validLengths =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).buildAsync();

  /** Returns the offset of the first checksum mismatch, or throws if the scan is still running. */
  long findValidLength(ReplicaInfo replica) throws IOException {
    long length =
        Failures.joinFuture(
            validLengths
                .get(
                    new Scan(replica.getBlockURI(), replica.getBlockDataLength()),
                    (scan, unused) -> Environment.submitTask(executor, () -> scanReplica(replica)))
                .copy()
                .completeOnTimeout(UNFINISHED, WAIT_MILLIS, MILLISECONDS));
    if (length == UNFINISHED) {
      throw new IOException("block=" + replica.getBlockName() + " is still being verified");
    }
    return length;
  }

  private static long scanReplica(ReplicaInfo replica) throws IOException {
    try (InputStream data =
            new BufferedInputStream(replica.getDataInputStream(0), READ_BUFFER_LENGTH);
        DataInputStream metadata =
            new DataInputStream(new BufferedInputStream(replica.getMetadataInputStream(0)))) {
      if (replica.getMetadataLength() < BlockMetadataHeader.getHeaderSize()) {
        return 0;
      }
      DataChecksum checksum = BlockMetadataHeader.readHeader(metadata).getChecksum();
      byte[] chunk = new byte[checksum.getBytesPerChecksum()];
      byte[] expected = new byte[checksum.getChecksumSize()];
      long validLength = 0;
      while (true) {
        int length = data.readNBytes(chunk, 0, chunk.length);
        checksum.reset();
        checksum.update(chunk, 0, length);
        if (length == 0
            || metadata.readNBytes(expected, 0, expected.length) < expected.length
            || !checksum.compare(expected, 0)) {
          return validLength;
        }
        validLength += length;
      }
    }
  }
}
