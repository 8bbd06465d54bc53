package io.froe.simulation;

import io.froe.logservice.client.SegmentLogStore;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.memory.MemoryPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;

/** The real client of segments, on simulated connections and with injected faults. */
final class SimulatedSegmentStore extends SegmentLogStore {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(150);

  private final SimulatedHdfs hdfs;
  private final SimulatedProcess process;
  private final FileCalls calls;

  SimulatedSegmentStore(
      SimulatedHdfs hdfs, SimulatedProcess process, FileCalls calls, SimulatedFileStore files) {
    super(
        process,
        files,
        new SimulatedSegmentMetadata(hdfs, calls, files),
        createNetwork(hdfs, process, calls));
    this.hdfs = hdfs;
    this.process = process;
    this.calls = calls;
  }

  @Override
  public PipelinedFile createSegment(
      String path, long maxLength, Quorum quorum, Set<String> avoidedNodes) throws IOException {
    return addFaults(path, super.createSegment(path, maxLength, quorum, avoidedNodes));
  }

  @Override
  public PipelinedFile createProbeSegment(String path, long maxLength, Set<String> nodes)
      throws IOException {
    return addFaults(path, super.createProbeSegment(path, maxLength, nodes));
  }

  @Override
  public ReadableFile openFile(String path) throws IOException {
    return addFaults(path, super.openFile(path));
  }

  @Override
  public ReadableFile openSelfCheckedFile(String path) throws IOException {
    return addFaults(path, super.openSelfCheckedFile(path));
  }

  @Override
  public ReadableFile openFilePrefix(String path, long length) throws IOException {
    ReadableFile file = addFaults(path, super.openFilePrefix(path, length));
    return file instanceof FaultyReader ? calls.call(FileOperation.OPEN, path, () -> file) : file;
  }

  @Override
  public ReadableFile openLocatedPrefix(String path, ByteBuffer locator, long length)
      throws IOException {
    return addFaults(path, super.openLocatedPrefix(path, locator, length));
  }

  private PipelinedFile addFaults(String path, PipelinedFile segment) {
    StoredFile marker = hdfs.namespace.filesByPath.get(path);
    // After a rename, the segment is never published.
    StoredFile content =
        marker == null || marker.segment == null ? new StoredFile(false) : marker.segment.content;
    return new SimulatedSegmentWriter(process, calls, path, segment, content);
  }

  private ReadableFile addFaults(String path, ReadableFile file) {
    return file instanceof SimulatedReadableFile ? file : new FaultyReader(calls, path, file);
  }

  private static Network createNetwork(
      SimulatedHdfs hdfs, SimulatedProcess process, FileCalls calls) {
    SimulatedFrameClient client = new SimulatedFrameClient(hdfs, process);
    return new Network(
        client,
        client.withFaults(calls),
        process.getHost(),
        RESPONSE_TIMEOUT,
        MemoryPlan.MAX_LOG_LAG_BYTES);
  }

  /** Gives a whole read of a segment the faults and breakpoints of a file call. */
  private record FaultyReader(FileCalls calls, String path, ReadableFile segment)
      implements ReadableFile {
    @Override
    public long getLength() {
      return segment.getLength();
    }

    @Override
    public int getReplicaCount() {
      return segment.getReplicaCount();
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      calls
          .call(FileOperation.READ, path, () -> segment)
          .readFully(position, buffer, offset, length);
    }

    @Override
    public void readFullyFromReplica(
        int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
      calls
          .call(FileOperation.READ, path, () -> segment)
          .readFullyFromReplica(replicaIndex, position, buffer, offset, length);
    }

    @Override
    public void close() {
      segment.close();
    }
  }
}
