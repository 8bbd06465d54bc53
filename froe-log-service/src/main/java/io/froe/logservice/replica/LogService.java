package io.froe.logservice.replica;

import static io.froe.logservice.ChunkChecksums.CHUNK_LENGTH;

import io.froe.protocol.SegmentRequest;
import io.froe.protocol.SegmentResponse;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaUnreadableException;
import io.froe.transport.frames.AcceptedConnection;
import java.io.IOException;
import java.util.Optional;

/** Answers the requests of {@code segment.proto} for the replicas of one node. Thread-safe. */
public final class LogService implements AcceptedConnection.Handler {
  private final ServiceHost host;
  private final ReplicaSet replicas;

  private LogService(ServiceHost host, ReplicaSet replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Loads the replicas, and starts their maintenance for the life of the process. Blocks. */
  public static LogService startService(Environment environment, ServiceHost host)
      throws IOException {
    ReplicaSet replicas = new ReplicaSet(environment, host);
    replicas.startMaintenance();
    ReplicaCollector.startCollecting(environment, host, replicas);
    ReplicaScrubber.startScrubbing(environment, replicas);
    return new LogService(host, replicas);
  }

  /**
   * Answers requests one at a time. After one to open a replica, the connection carries its syncs.
   */
  @Override
  public void serveConnection(AcceptedConnection connection) throws IOException {
    SegmentRequest request;
    do {
      request = SegmentRequest.parseFrom(connection.receiveFrame());
      try {
        switch (request.getOperationCase()) {
          case OPEN -> writeReplica(request, connection);
          case FENCE, INSPECT -> reportReplica(request, connection);
          case READ -> readReplica(request, connection);
          case VERIFY -> sendResponse(connection, verifyReplica(request));
          case PING ->
              sendResponse(connection, SegmentResponse.newBuilder().setNodeId(host.getNodeId()));
          case OPERATION_NOT_SET -> throw new IOException("the request has no known operation");
        }
      } catch (ReplicaLostException e) {
        sendResponse(connection, SegmentResponse.newBuilder().setIsReplicaLost(true));
      } catch (IOException e) {
        sendResponse(
            connection,
            SegmentResponse.newBuilder()
                .setError(e.toString())
                .setIsReplicaUnreadable(e instanceof ReplicaUnreadableException));
      }
    } while (!request.hasOpen());
  }

  static void sendResponse(AcceptedConnection connection, SegmentResponse.Builder response)
      throws IOException {
    byte[] bytes = response.build().toByteArray();
    connection.sendFrame(bytes, bytes.length);
  }

  private void writeReplica(SegmentRequest request, AcceptedConnection connection)
      throws IOException {

    SegmentRequest.Open open = request.getOpen();
    StoredReplica replica = replicas.createReplica(request.getSegmentId(), open, connection);
    try (SegmentFile file = replica.openFile()) {
      ReplicaAppender appender =
          new ReplicaAppender(replica, file, connection, open.getMaxLength());
      SegmentResponse.Builder response = SegmentResponse.newBuilder().setNodeId(host.getNodeId());
      for (long syncCount = 0; ; ) {
        syncCount += appender.commitGroup();
        sendResponse(connection, response.setSyncCount(syncCount));
        response.clearNodeId();
      }
    } finally {
      replicas.endWrites(replica, open);
      host.closeNotedLength(request.getSegmentId());
    }
  }

  /** Under another identity, the file is an old image or a clone, whose lengths prove nothing. */
  private void reportReplica(SegmentRequest request, AcceptedConnection connection)
      throws IOException {
    Optional<StoredReplica> found = replicas.findReplica(request.getSegmentId());
    if (found.isEmpty() || !request.getNodeId().equals(host.getNodeId())) {
      host.checkLossProven(request.getNodeId());
      throw new ReplicaLostException(request.getNodeId());
    }
    StoredReplica replica = found.get();
    if (request.getInspect().getVerifiesNextPart()) {
      ReplicaScrubber.verifyNextPart(replica);
    }
    if (request.hasFence()) {
      replica.fenceWriter();
    } else if (replica.isCorrupt()) {
      throw new IOException("replica=" + replica.getName() + " is corrupt");
    }
    sendResponse(connection, SegmentResponse.newBuilder().setLengths(replica.readLengths()));
  }

  /**
   * Ignores the identity, because every valid chunk of a segment is the same on all its replicas.
   */
  private void readReplica(SegmentRequest request, AcceptedConnection connection)
      throws IOException {
    StoredReplica replica =
        replicas
            .findReplica(request.getSegmentId())
            .orElseThrow(() -> new IOException("this node has no replica of the segment"));
    long offset = request.getRead().getOffset();
    int length = request.getRead().getLength();
    long readableLength = replica.getReadableLength();
    if (offset < 0
        || length < 0
        || (offset | length) % CHUNK_LENGTH != 0
        || offset > readableLength - length) {
      throw new IOException(
          "offset=%d and length=%d are not chunks within readableLength=%d"
              .formatted(offset, length, readableLength));
    }
    try (SegmentFile file = replica.openFile()) {
      sendResponse(connection, SegmentResponse.newBuilder().setReadLength(length));
      sendChunks(file, offset, length, connection);
    }
  }

  private SegmentResponse.Builder verifyReplica(SegmentRequest request) throws IOException {
    long offset = request.getVerify().getOffset();
    if (offset < 0 || offset % CHUNK_LENGTH != 0) {
      throw new IOException("offset=" + offset + " is not that of a chunk");
    }
    SegmentResponse.Builder response = SegmentResponse.newBuilder();
    Optional<StoredReplica> replica = replicas.findReplica(request.getSegmentId());
    if (replica.isEmpty() || replica.get().isCorrupt()) {
      return response.setVerifiedLength(0);
    }
    int length = ReplicaScrubber.verifyStep(replica.get(), offset, /* bypassesCache= */ true);
    return replica.get().isCorrupt()
        ? response.setIsCorrupt(true)
        : response.setVerifiedLength(length);
  }

  private static void sendChunks(
      SegmentFile file, long offset, int length, AcceptedConnection connection) throws IOException {
    byte[] chunks = new byte[Math.min(length, AcceptedConnection.MAX_FRAME_LENGTH)];
    try {
      for (long sentLength = 0; sentLength < length; sentLength += chunks.length) {
        int frameLength = (int) Math.min(chunks.length, length - sentLength);
        file.readChunks(offset + sentLength, chunks, frameLength);
        connection.sendFrame(chunks, frameLength);
      }
    } catch (IOException e) {
      // The caller would take an error response for chunks.
      connection.close();
      throw e;
    }
  }
}
