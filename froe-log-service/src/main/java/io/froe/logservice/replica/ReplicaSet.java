package io.froe.logservice.replica;

import io.froe.logservice.replica.SegmentVolume.Allocation;
import io.froe.protocol.SegmentRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReplicaUnreadableException;
import io.froe.transport.frames.AcceptedConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas of one node, from their creation to their deletion. Thread-safe; it blocks. */
final class ReplicaSet {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaSet.class);
  private static final Duration RECORD_INTERVAL = Duration.ofMillis(500);

  private final Environment environment;
  private final ServiceHost host;
  private final List<SegmentVolume> volumes = new ArrayList<>();
  private final Map<Long, StoredReplica> replicasBySegmentId = new ConcurrentSkipListMap<>();
  private final Set<Long> unreadableSegmentIds = ConcurrentHashMap.newKeySet();

  /** Loads the replicas of all disks. */
  ReplicaSet(Environment environment, ServiceHost host) throws IOException {
    this.environment = environment;
    this.host = host;
    for (SegmentDisk disk : host.listDisks()) {
      SegmentVolume volume = new SegmentVolume(environment, disk);
      volumes.add(volume);
      for (SegmentFileName name : volume.loadFiles()) {
        try {
          replicasBySegmentId.put(name.segmentId(), StoredReplica.loadReplica(host, volume, name));
        } catch (IOException e) {
          logger.error("Cannot load replica={} of volume={}", name, disk, e);
          unreadableSegmentIds.add(name.segmentId());
        }
      }
    }
  }

  void startMaintenance() {
    for (SegmentVolume volume : volumes) {
      PeriodicTask.startTask(
          environment,
          volume.getExecutor(),
          RECORD_INTERVAL,
          "maintain volume=" + volume.getDisk(),
          () -> {
            replicasBySegmentId.values().stream()
                .filter(replica -> replica.getVolume() == volume)
                .forEach(ReplicaSet::updateRecord);
            volume.deleteSurplusFiles();
          });
    }
  }

  /** Returns the replicas in the order in which their markers were created. */
  List<StoredReplica> listReplicas() {
    return replicasBySegmentId.values().stream()
        .sorted(Comparator.comparingLong(replica -> replica.getName().markerId()))
        .toList();
  }

  /** Returns empty only if no loaded disk has a file of the segment. */
  Optional<StoredReplica> findReplica(long segmentId) throws IOException {
    if (unreadableSegmentIds.contains(segmentId)) {
      throw new ReplicaUnreadableException(
          "the file of segmentId=%016x was unreadable at this node's start".formatted(segmentId));
    }
    return Optional.ofNullable(replicasBySegmentId.get(segmentId));
  }

  /** Creates a replica on the least busy volume that accepts it. {@link #endWrites} must follow. */
  StoredReplica createReplica(
      long segmentId, SegmentRequest.Open request, AcceptedConnection writer) throws IOException {
    if (request.getMaxLength() <= 0 || findReplica(segmentId).isPresent()) {
      throw new IOException(
          "segmentId=%016x already has a replica, or maxLength=%d is not positive"
              .formatted(segmentId, request.getMaxLength()));
    }
    List<SegmentVolume> remainingVolumes = new ArrayList<>(volumes);
    List<String> failures = new ArrayList<>();
    while (!remainingVolumes.isEmpty()) {
      SegmentVolume volume =
          Collections.min(remainingVolumes, Comparator.comparingInt(SegmentVolume::getWriterCount));
      remainingVolumes.remove(volume);
      try {
        StoredReplica replica =
            new StoredReplica(host, volume, allocateFile(volume, segmentId, request), writer);
        replicasBySegmentId.put(segmentId, replica);
        return replica;
      } catch (IOException e) {
        failures.add(e.toString());
      }
    }
    throw new IOException("no volume accepts a replica: " + failures);
  }

  /** Stores the final record in the background. No older disk image has one. */
  void endWrites(StoredReplica replica, SegmentRequest.Open request) {
    replica.getVolume().removeWriter(request);
    replica.removeWriter();
    replica.getVolume().getExecutor().execute(() -> updateRecord(replica));
  }

  /** Deletes a replica that has no writer. */
  void deleteReplica(StoredReplica replica) throws IOException {
    SegmentFileName name = replica.getName();
    SegmentVolume volume = replica.getVolume();
    replicasBySegmentId.remove(name.segmentId());
    host.deleteNotedLength(name.segmentId());
    volume
        .getExecutor()
        .execute(
            () -> {
              try {
                volume.releaseFile(new Allocation(name, replica.getPrewrittenLength()));
              } catch (IOException e) {
                logger.warn("Cannot delete replica={}, which stays until the next start", name, e);
              }
            });
  }

  private static Allocation allocateFile(
      SegmentVolume volume, long segmentId, SegmentRequest.Open request) throws IOException {
    volume.addWriter(request);
    try {
      return volume.allocateFile(segmentId, request.getMarkerId());
    } catch (IOException e) {
      volume.removeWriter(request);
      throw e;
    }
  }

  private static void updateRecord(StoredReplica replica) {
    try {
      replica.updateRecord();
    } catch (IOException e) {
      logger.debug("Cannot record the length of replica={}; retrying", replica.getName(), e);
    }
  }
}
