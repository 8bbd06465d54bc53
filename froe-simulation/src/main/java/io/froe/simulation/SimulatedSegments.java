package io.froe.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** All segments of a {@link SimulatedHdfs}. The ID of a marker is the index of its segment. */
final class SimulatedSegments {
  private final SimulatedHdfs hdfs;
  private final List<SimulatedSegment> segments = new ArrayList<>();

  SimulatedSegments(SimulatedHdfs hdfs) {
    this.hdfs = hdfs;
  }

  long addMarker(StoredFile marker) {
    marker.segment = new SimulatedSegment(hdfs, marker);
    segments.add(marker.segment);
    return segments.size() - 1L;
  }

  Optional<String> findPath(long markerId) {
    return findPath(segments.get((int) markerId));
  }

  private Optional<String> findPath(SimulatedSegment segment) {
    if (hdfs.namespace.filesByPath.get(segment.marker.path) == segment.marker) {
      return Optional.of(segment.marker.path);
    }
    // A restore of the namespace can undo a rename.
    return hdfs.namespace.filesByPath.entrySet().stream()
        .filter(entry -> entry.getValue() == segment.marker)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  Optional<String> findPathOfSegment(long segmentId) {
    return segments.stream()
        .filter(segment -> segment.descriptor.getSegmentId() == segmentId)
        .findFirst()
        .flatMap(this::findPath);
  }
}
