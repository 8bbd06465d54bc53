package io.froe.simulation;

import static io.froe.logservice.replica.SegmentFile.PAGE_LENGTH;
import static io.froe.simulation.StoredFile.CHUNK_BYTES;

import io.froe.logservice.replica.SegmentFile;
import io.froe.logservice.replica.SegmentFile.LengthRecord;
import io.froe.logservice.replica.SegmentFileName;
import io.froe.protocol.SegmentDescriptor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Inspects and damages the replicas of one segment, for the methods of {@link SimulatedHdfs}. */
final class SimulatedSegment {
  final StoredFile marker;

  /** Has the bytes that the writer has produced. */
  final StoredFile content = new StoredFile(false);

  /** Has no nodes until the segment is published. */
  SegmentDescriptor descriptor = SegmentDescriptor.getDefaultInstance();

  private final SimulatedHdfs hdfs;
  private final Map<StorageNode, Integer> corruptOffsetsByNode = new HashMap<>();

  SimulatedSegment(SimulatedHdfs hdfs, StoredFile marker) {
    this.hdfs = hdfs;
    this.marker = marker;
  }

  List<StorageNode> listReplicaNodes() {
    return listPipeline().stream().filter(node -> findName(node).isPresent()).toList();
  }

  /** Moves the replica's one corrupt bit to {@code offset}, or repairs it if that is negative. */
  void corruptReplica(StorageNode node, int offset) throws IOException {
    for (int flippedOffset : List.of(corruptOffsetsByNode.getOrDefault(node, -1), offset)) {
      if (flippedOffset >= 0) {
        node.logService
            .getDisk()
            .flipBit(findName(node).orElseThrow().toString(), PAGE_LENGTH + flippedOffset);
      }
    }
    corruptOffsetsByNode.put(node, offset);
  }

  /** Leaves what the disk held just after it had recorded {@code length}. */
  void rollBackReplica(StorageNode node, int length) throws IOException {
    int keptLength = (int) Math.min(length - length % CHUNK_BYTES, getAcknowledgedLength(node));
    node.logService
        .getDisk()
        .eraseFrom(findName(node).orElseThrow().toString(), PAGE_LENGTH + keptLength);
    openFile(node).storeRecord(new LengthRecord(keptLength, /* isFinal= */ false));
  }

  void truncateReplica(StorageNode node, int length) throws IOException {
    node.logService
        .getDisk()
        .truncateFile(findName(node).orElseThrow().toString(), PAGE_LENGTH + (long) length);
  }

  /** Stores the final records at once. The writer has stopped. */
  void finalizeReplicas() throws IOException {
    for (StorageNode node : listReplicaNodes()) {
      if (getAcknowledgedLength(node) == content.writtenLength) {
        openFile(node).storeRecord(new LengthRecord(content.writtenLength, /* isFinal= */ true));
      }
    }
  }

  /** An open segment with spare replicas needs as many undamaged ones more for its seal. */
  int countIntactReplicas(Set<StorageNode> excludedNodes) throws IOException {
    int spareCount = descriptor.getNodesCount() - descriptor.getAcknowledgmentCount();
    long quorumLength =
        listPipeline().stream()
            .mapToLong(this::getAcknowledgedLength)
            .sorted()
            .toArray()[spareCount];
    int undamagedCount = 0;
    int completeCount = 0;
    for (StorageNode node : listReplicaNodes()) {
      long length = getAcknowledgedLength(node);
      if (!excludedNodes.contains(node) && openFile(node).findValidEnd(0, length) == length) {
        undamagedCount++;
        completeCount += length >= quorumLength ? 1 : 0;
      }
    }
    return descriptor.hasClosedLength()
        ? completeCount
        : Math.min(completeCount, Math.max(0, undamagedCount - spareCount));
  }

  private List<StorageNode> listPipeline() {
    return descriptor.getNodesList().stream().map(node -> hdfs.getNode(node.getHost())).toList();
  }

  private long getAcknowledgedLength(StorageNode node) {
    return node.logService.getAcknowledgedLength(descriptor.getSegmentId());
  }

  private SegmentFile openFile(StorageNode node) throws IOException {
    return new SegmentFile(node.logService.getDisk(), findName(node).orElseThrow());
  }

  private Optional<SegmentFileName> findName(StorageNode node) {
    return node.logService.getDisk().listFiles().stream()
        .flatMap(name -> SegmentFileName.parseName(name).stream())
        .filter(name -> name.segmentId() == descriptor.getSegmentId())
        .findFirst();
  }
}
