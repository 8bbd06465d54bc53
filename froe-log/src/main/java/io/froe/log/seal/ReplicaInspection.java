package io.froe.log.seal;

import com.google.common.collect.Sets;
import io.froe.log.CorruptLogException;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.log.seal.FenceRound.Response;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.runtime.filestore.UnlistedReplicasException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * The responses of the DataNodes of one log file, which tell lost bytes from unreachable ones.
 *
 * <p>Not thread-safe; every method blocks.
 */
final class ReplicaInspection {
  /** Stands for the stopped nodes that a restarted NameNode has forgotten. */
  private static final String UNLISTED_NODE_NAME = "unlisted";

  private final LogStore fileStore;
  private final String path;
  private final List<Response> responses = new ArrayList<>();
  private final Set<String> unresponsiveNodes = new TreeSet<>();
  private final Quorum quorum;
  private int lostReplicaCount;

  /** Fences each replica of the file. */
  ReplicaInspection(LogStore fileStore, String path) throws IOException {
    this.fileStore = fileStore;
    this.path = path;
    List<LogReplica> replicas = listReplicas();
    quorum = Quorum.getQuorumOf(replicas);
    for (LogReplica replica : replicas) {
      try {
        responses.add(new Response(replica, replica.fenceReplica()));
      } catch (ReplicaLostException e) {
        lostReplicaCount++;
      } catch (IOException e) {
        unresponsiveNodes.add(replica.getNodeName());
      }
    }
  }

  long getLongestLength() {
    return getReports().stream().mapToLong(ReplicaReport::readableLength).max().orElse(0);
  }

  /** Returns the highest length that a responding node has synced or holds. */
  long getWrittenLength() {
    return getReports().stream()
        .mapToLong(ReplicaReport::getSyncedLength)
        .reduce(getLongestLength(), Math::max);
  }

  /** Returns whether the longest replica of an open file has every acknowledged byte. */
  boolean isLengthProven() {
    boolean hasSyncedBytes = responses.size() + lostReplicaCount + unresponsiveNodes.size() > 0;
    OptionalLong bound =
        SealedLength.findUpperBound(
            quorum, getReports(), Collections.nCopies(lostReplicaCount, 0L), /* hasWaited= */ true);
    return !hasSyncedBytes || bound.orElse(Long.MAX_VALUE) <= getLongestLength();
  }

  /**
   * Throws unless no node outside {@code lostNodes} can have the batch at {@code offset} intact.
   */
  void checkBatchLost(long offset, Set<String> lostNodes) throws IOException {
    for (Response response : responses) {
      String node = response.replica().getNodeName();
      if (!lostNodes.contains(node) && hasIntactBatch(response, offset)) {
        throw new IOException(
            String.format(
                "a read of logFile=%s failed at offset=%d, where node=%s has an intact batch. Repeat the command",
                path, offset, node));
      }
    }
    if (fileStore.isFileClosed(path)) {
      // HDFS may have copied it to any node.
      unresponsiveNodes.addAll(fileStore.listUnresponsiveNodes());
      if (responses.size() < FileStore.REPLICA_COUNT) {
        unresponsiveNodes.add(UNLISTED_NODE_NAME);
      }
    }
    if (!lostNodes.containsAll(unresponsiveNodes)) {
      throw new IOException(
          String.format(
              "logFile=%s may be intact on nodes=%s, which do not respond; `unlisted` stands for any"
                  + " DataNode that has not run since the NameNode's start. Start every DataNode of"
                  + " the cluster. If the disks of the missing ones are gone for good, repeat the"
                  + " command with --lost-datanodes %s",
              path,
              Sets.difference(unresponsiveNodes, lostNodes),
              String.join(",", new TreeSet<>(Sets.union(unresponsiveNodes, lostNodes)))));
    }
  }

  private boolean hasIntactBatch(Response response, long offset) {
    long length = response.report().readableLength();
    if (length < offset + Chunks.LENGTH) {
      return false;
    }
    try (ReadableFile replica = new CombinedReplicas(List.of(response), length)) {
      BatchReader reader = new BatchReader(replica, path, length);
      reader.readPayload(offset, reader.readHeader(offset));
      return true;
    } catch (CorruptLogException e) {
      return false;
    } catch (IOException e) {
      unresponsiveNodes.add(response.replica().getNodeName());
      return false;
    }
  }

  private List<LogReplica> listReplicas() throws IOException {
    try {
      List<LogReplica> replicas = fileStore.listLogReplicas(path);
      if (!replicas.isEmpty() && replicas.size() < FileStore.REPLICA_COUNT) {
        unresponsiveNodes.add(UNLISTED_NODE_NAME);
      }
      return replicas;
    } catch (UnlistedReplicasException e) {
      unresponsiveNodes.add(UNLISTED_NODE_NAME);
      return List.of();
    }
  }

  private List<ReplicaReport> getReports() {
    return responses.stream().map(Response::report).toList();
  }
}
