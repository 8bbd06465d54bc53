package io.froe.logservice.replica;

import io.froe.runtime.Environment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of all replicas in turn, at 4 MB/s. A corrupt replica then fails its
 * inspection, so that its segment is repaired. It stays readable.
 */
final class ReplicaScrubber {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaScrubber.class);
  private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);
  private static final int STEP_LENGTH = 1 << 20;
  private static final long NANOS_PER_BYTE = 250;

  private ReplicaScrubber() {}

  static void startScrubbing(Environment environment, ReplicaSet replicas) {
    PeriodicTask.startTask(
        environment,
        environment.createBackgroundExecutor("segment-scrubber", 1),
        PASS_INTERVAL,
        "verify the replicas of segments",
        () -> replicas.listReplicas().forEach(replica -> scrubReplica(environment, replica)));
  }

  private static void scrubReplica(Environment environment, StoredReplica replica) {
    long length = replica.getReadableLength();
    try {
      for (long start = 0; start < length; start += STEP_LENGTH) {
        long end = Math.min(length, start + STEP_LENGTH);
        verifyChunks(replica, start, end);
        environment.sleep(Duration.ofNanos((end - start) * NANOS_PER_BYTE));
      }
      replica.setCorrupt(false);
    } catch (NoSuchFileException e) {
      logger.debug("replica={} was deleted before its verification", replica.getName(), e);
    } catch (IOException e) {
      if (!replica.isCorrupt()) {
        logger.warn("replica={} is corrupt: {}", replica.getName(), e.toString());
      }
      replica.setCorrupt(true);
    }
  }

  private static void verifyChunks(StoredReplica replica, long start, long end) throws IOException {
    try (SegmentFile file = replica.openFile()) {
      long validEnd = file.findValidEnd(start, end);
      if (validEnd < end) {
        throw new IOException("the chunk at offset=" + validEnd + " is missing or invalid");
      }
    }
  }
}
