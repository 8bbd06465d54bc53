package io.froe.hdfs.datanode;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.protocol.DiskStatus;
import io.froe.runtime.Settings;
import io.froe.runtime.process.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies each closed replica of a DataNode within a period, the least recently verified first.
 *
 * <p>The modification time of a replica's checksum file is the time at which it was written or last
 * found intact, so the schedule survives a restart. Thread-safe.
 */
public final class ClosedReplicaScanner {
  private static final Logger logger = LoggerFactory.getLogger(ClosedReplicaScanner.class);
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofMinutes(1);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(200);

  /** The DataNode's closed replicas. */
  interface Dataset {
    List<ReplicaInfo> listReplicas();

    /** Returns false once the replica is deleted or moved. */
    boolean isCurrent(ReplicaInfo replica);

    void reportCorruption(ReplicaInfo replica) throws IOException;
  }

  private final Dataset dataset;
  private final InstantSource clock;
  private final Duration period;
  private final RateLimiter rateLimiter;
  private final Map<Long, Long> verifiedMillisByBlockId = new ConcurrentHashMap<>();

  /** Each round reports them again, because a NameNode's restart or failover loses the reports. */
  private final Set<Long> corruptBlockIds = Sets.newConcurrentHashSet();

  /** The progress of verifications that consist of several parts. */
  private final Cache<Long, Long> intactLengthsByBlockId =
      CacheBuilder.newBuilder().maximumSize(1000).build();

  private volatile boolean hasListedReplicas;

  ClosedReplicaScanner(Dataset dataset, InstantSource clock, Settings settings) {
    this.dataset = dataset;
    this.clock = clock;
    period = settings.get(HdfsDaemonSettings.VERIFICATION_PERIOD);
    rateLimiter = RateLimiter.create((double) settings.get(HdfsDaemonSettings.VERIFICATION_RATE));
  }

  public static ClosedReplicaScanner startScanner(DataNode dataNode, Settings settings) {
    ClosedReplicaScanner scanner =
        new ClosedReplicaScanner(new DataNodeReplicas(dataNode), InstantSource.system(), settings);
    Duration interval = Comparators.min(MAX_ROUND_INTERVAL, scanner.period.dividedBy(20));
    DaemonThreads.startThread(
        "froe-replica-scanner",
        () -> {
          while (dataNode.getFSDataset() == null || !dataNode.isDatanodeFullyStarted()) {
            Uninterruptibles.sleepUninterruptibly(START_POLL_INTERVAL);
          }
          while (true) {
            scanner.verifyDueReplicas();
            Uninterruptibles.sleepUninterruptibly(interval);
          }
        });
    return scanner;
  }

  void addVerificationAge(DiskStatus.Builder status) {
    if (hasListedReplicas) {
      long nowMillis = clock.millis();
      status
          .setVerificationAgeMillis(
              nowMillis - verifiedMillisByBlockId.values().stream().reduce(nowMillis, Math::min))
          .setVerificationPeriodMillis(period.toMillis());
    }
  }

  /** Consecutive intact parts that cover the replica count as its verification. */
  boolean verifyPart(ReplicaInfo replica, long offset, int length) throws IOException {
    long blockId = replica.getBlockId();
    if (!isPartIntact(replica, offset, length)) {
      corruptBlockIds.add(blockId);
      intactLengthsByBlockId.invalidate(blockId);
      return false;
    }
    if (offset > intactLengthsByBlockId.asMap().getOrDefault(blockId, 0L)) {
      return true;
    }
    if (offset + length < replica.getNumBytes()) {
      intactLengthsByBlockId.asMap().merge(blockId, offset + length, Math::max);
    } else {
      intactLengthsByBlockId.invalidate(blockId);
      recordVerification(replica);
    }
    return true;
  }

  void verifyDueReplicas() {
    List<ReplicaInfo> replicas;
    try {
      replicas = listDueReplicas();
    } catch (RuntimeException e) {
      logger.warn("Cannot list the closed replicas; the next round retries", e);
      return;
    }
    for (ReplicaInfo replica : replicas) {
      try {
        if (!verifyReplica(replica)) {
          logger.warn("The replica in file={} is corrupt", replica.getBlockURI().getPath());
          dataset.reportCorruption(replica);
        }
      } catch (IOException e) {
        if (dataset.isCurrent(replica)) {
          logger.warn("Cannot verify block={}: {}", replica.getBlockName(), e.toString());
        }
      } catch (RuntimeException e) {
        logger.warn("Cannot verify block={}", replica.getBlockName(), e);
      }
    }
  }

  /** A replica is due early enough to wait for all others, with a tenth of the period as margin. */
  private List<ReplicaInfo> listDueReplicas() {
    List<ReplicaInfo> replicas = dataset.listReplicas();
    Map<Long, Long> millisByBlockId = new HashMap<>();
    replicas.forEach(
        replica -> millisByBlockId.put(replica.getBlockId(), readVerifiedMillis(replica)));
    verifiedMillisByBlockId.putAll(millisByBlockId);
    verifiedMillisByBlockId.keySet().retainAll(millisByBlockId.keySet());
    corruptBlockIds.retainAll(millisByBlockId.keySet());
    hasListedReplicas = true;

    long byteCount = replicas.stream().mapToLong(ReplicaInfo::getNumBytes).sum();
    long dueAgeMillis =
        (long) (0.9 * period.toMillis() - 1000.0 * byteCount / rateLimiter.getRate());
    long dueMillis = clock.millis() - dueAgeMillis;
    ToLongFunction<ReplicaInfo> verifiedMillis =
        replica -> requireNonNull(millisByBlockId.get(replica.getBlockId()));
    return replicas.stream()
        .filter(
            replica ->
                verifiedMillis.applyAsLong(replica) <= dueMillis
                    || corruptBlockIds.contains(replica.getBlockId()))
        .sorted(Comparator.comparingLong(verifiedMillis))
        .toList();
  }

  /**
   * A time that is unreadable, or in the future after a step of the clock, counts as one period
   * ago.
   */
  private long readVerifiedMillis(ReplicaInfo replica) {
    long millis = new File(replica.getMetadataURI()).lastModified();
    long nowMillis = clock.millis();
    if (millis > 0 && millis <= nowMillis) {
      return millis;
    }
    return dataset.isCurrent(replica) ? nowMillis - period.toMillis() : nowMillis;
  }

  private boolean verifyReplica(ReplicaInfo replica) throws IOException {
    long offset = 0;
    do {
      int length =
          (int) Math.min(ClosedReplicaReader.MAX_PART_LENGTH, replica.getNumBytes() - offset);
      rateLimiter.acquire(Math.max(1, length));
      if (!verifyPart(replica, offset, length)) {
        return false;
      }
      offset += length;
    } while (offset < replica.getNumBytes());
    return true;
  }

  private boolean isPartIntact(ReplicaInfo replica, long offset, int length) throws IOException {
    try {
      if (ClosedReplicaReader.isPartIntact(replica, offset, length)) {
        return true;
      }
    } catch (NoSuchFileException e) {
      // Other failures to open a file, such as too many open files, say nothing about the replica.
    }
    // A deletion truncates the file under its readers.
    if (!dataset.isCurrent(replica)) {
      throw new ReplicaNotFoundException(
          "block=" + replica.getBlockName() + " was deleted or moved");
    }
    return false;
  }

  private void recordVerification(ReplicaInfo replica) {
    long nowMillis = clock.millis();
    corruptBlockIds.remove(replica.getBlockId());
    if (new File(replica.getMetadataURI()).setLastModified(nowMillis)) {
      verifiedMillisByBlockId.replace(replica.getBlockId(), nowMillis);
    }
  }
}
