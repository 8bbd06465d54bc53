package io.froe.logservice.client;

import io.froe.logservice.client.ReplicaClient.NoResponseException;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the replica counts of markers by those of their segments, during one scan. It waits for
 * each silent node once. Blocks, and is confined to one thread.
 */
final class SegmentScan {
  private static final Logger logger = LoggerFactory.getLogger(SegmentScan.class);

  private final Environment environment;
  private final Markers markers;
  private final Set<String> silentNodeNames = new HashSet<>();
  private String directory = "";
  private Map<String, Segment> segmentsByName = Map.of();

  SegmentScan(Environment environment, Markers markers) {
    this.environment = environment;
    this.markers = markers;
  }

  ReplicaCount resolveCount(ReplicaCount fileCount) throws IOException {
    String path = fileCount.path();
    String parent = path.substring(0, path.lastIndexOf('/'));
    if (!parent.equals(directory)) {
      directory = parent;
      try {
        segmentsByName = markers.listSegments(directory);
      } catch (FileNotFoundException e) {
        segmentsByName = Map.of();
      }
    }
    Segment segment = segmentsByName.get(path.substring(parent.length() + 1));
    return segment == null
        ? fileCount
        : new ReplicaCount(path, segment.isClosed(), countUsableReplicas(segment));
  }

  private int countUsableReplicas(Segment segment) {
    Map<SegmentReplica, CompletableFuture<ReplicaReport>> reports = new LinkedHashMap<>();
    for (SegmentReplica replica : segment.replicas()) {
      if (!replica.isRetiring() && !silentNodeNames.contains(replica.getNodeName())) {
        reports.put(replica, replica.inspectReplica());
      }
    }
    int usableCount = 0;
    for (var entry : reports.entrySet()) {
      try {
        ReplicaReport report = environment.await(entry.getValue());
        if (!report.isTruncated()
            && report.readableLength() >= segment.descriptor().getClosedLength()) {
          usableCount++;
        }
      } catch (NoResponseException e) {
        silentNodeNames.add(entry.getKey().getNodeName());
      } catch (IOException e) {
        logger.debug("replica={} is not usable: {}", entry.getKey(), e.toString());
      }
    }
    // The seal of an open segment needs its spare replicas too.
    int spareCount =
        segment.isClosed()
            ? 0
            : segment.replicas().size() - segment.descriptor().getAcknowledgmentCount();
    return Math.max(0, usableCount - spareCount);
  }
}
