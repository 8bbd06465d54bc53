package io.froe.simulation;

import io.froe.protocol.SegmentRequest;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The connections of one process to the log services, which its crash closes. */
final class SimulatedFrameClient implements FrameClient {
  private final SimulatedHdfs hdfs;
  private final SimulatedProcess process;
  private final Set<Connection> openConnections = new LinkedHashSet<>();

  SimulatedFrameClient(SimulatedHdfs hdfs, SimulatedProcess process) {
    this.hdfs = hdfs;
    this.process = process;
    process.addCrashListener(() -> List.copyOf(openConnections).forEach(Connection::close));
  }

  @Override
  public Connection openConnection(String endpoint, Listener listener) {
    return new SimulatedFrameConnection(
        hdfs, process, hdfs.getNode(endpoint).logService, listener, openConnections);
  }

  /** Returns a client for single requests, which get the faults and breakpoints of file calls. */
  FrameClient withFaults(FileCalls calls) {
    return (endpoint, listener) -> {
      Connection connection = openConnection(endpoint, listener);
      return new Connection() {
        @Override
        public void sendFrames(List<ByteBuffer> frames) {
          process
              .createExecutor("segment-request", 1)
              .execute(() -> sendRequest(calls, connection, listener, frames));
        }

        @Override
        public void close() {
          connection.close();
        }
      };
    };
  }

  private void sendRequest(
      FileCalls calls, Connection connection, Listener listener, List<ByteBuffer> frames) {
    try {
      SegmentRequest request = SegmentRequest.parseFrom(frames.get(0).duplicate());
      calls.call(
          request.hasFence() ? FileOperation.FENCE_REPLICA : FileOperation.SEGMENT_REQUEST,
          hdfs.segments.findPathOfSegment(request.getSegmentId()).orElse(""),
          () -> {
            connection.sendFrames(frames);
            return true;
          });
    } catch (IOException e) {
      connection.close();
      listener.handleFailure(e);
    }
  }
}
