package io.froe.logservice.client;

import io.froe.logservice.client.SegmentMetadata.Placement;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ForwardingFileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.WritableFile;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Adds segments to a store of HDFS files. A call with the path of a marker acts on its segment, so
 * one log may have files of both kinds. Thread-safe.
 */
public class SegmentLogStore extends ForwardingFileStore {
  /**
   * How one process reaches the log services.
   *
   * @param syncClient carries only the syncs of writers, which no read may delay
   * @param responseTimeout the delay after which a read is also sent to the next replica
   */
  public record Network(
      FrameClient syncClient,
      FrameClient requestClient,
      String localHost,
      Duration responseTimeout) {}

  private final Environment environment;
  private final FileStore files;
  private final SegmentMetadata metadata;
  private final Network network;
  private final Markers markers;

  public SegmentLogStore(
      Environment environment, FileStore files, SegmentMetadata metadata, Network network) {
    super(files);
    this.environment = environment;
    this.files = files;
    this.metadata = metadata;
    this.network = network;
    markers =
        new Markers(
            files,
            metadata,
            new ReplicaClient(environment, network.requestClient, network.responseTimeout));
  }

  @Override
  public PipelinedFile createSegment(
      String path, long maxLength, Quorum quorum, Set<String> avoidedNodes) throws IOException {
    Placement placement = metadata.chooseNodes(quorum.replicaCount(), maxLength, avoidedNodes);
    // With its marker on other nodes, a failed segment would put the suspicion on the wrong ones.
    WritableFile marker =
        files.createProbeFile(
            path,
            Markers.LENGTH,
            Markers.getNodeNames(placement.nodes().subList(0, FileStore.REPLICA_COUNT)));
    int acknowledgmentCount = Math.min(quorum.acknowledgmentCount(), placement.nodes().size());
    SegmentWriter writer =
        new SegmentWriter(environment, metadata, path, marker, placement, acknowledgmentCount);
    writer.openReplicas(network.syncClient, maxLength);
    return writer;
  }

  @Override
  public boolean isSegment(String path) throws IOException {
    return markers.findSegment(path).isPresent();
  }

  @Override
  public void replaceSegment(String path, String copyPath) throws IOException {
    metadata.replaceFile(copyPath, path);
  }

  @Override
  public ReadableFile openFile(String path) throws IOException {
    return resolveMarker(path, files.openFile(path), /* verifiesChecksums= */ true);
  }

  @Override
  public ReadableFile openSelfCheckedFile(String path) throws IOException {
    return resolveMarker(path, files.openSelfCheckedFile(path), /* verifiesChecksums= */ false);
  }

  @Override
  public ReadableFile openFilePrefix(String path, long length) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    return segment.isPresent()
        ? segment.get().openPrefix(length, network.localHost, /* verifiesChecksums= */ false)
        : files.openFilePrefix(path, length);
  }

  @Override
  public List<LogReplica> listLogReplicas(String path) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    return segment.isPresent()
        ? List.copyOf(segment.get().replicas())
        : files.listLogReplicas(path);
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return files.isFileClosed(path)
        && markers.findSegment(path).map(Segment::isClosed).orElse(true);
  }

  @Override
  public Set<String> listClosedFiles(String path) throws IOException {
    // In this order, each closed marker has its length in the later listing.
    Set<String> names = new TreeSet<>(files.listClosedFiles(path));
    markers
        .listSegments(path)
        .forEach(
            (name, segment) -> {
              if (!segment.isClosed()) {
                names.remove(name);
              }
            });
    return names;
  }

  @Override
  public void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    SegmentScan scan = new SegmentScan(environment, markers);
    try {
      files.countReplicas(
          directory,
          count -> {
            try {
              consumer.accept(scan.resolveCount(count));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public List<String> getReplicaHosts(String path) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    return segment.isPresent()
        ? segment.get().replicas().stream().map(replica -> replica.node().getHost()).toList()
        : files.getReplicaHosts(path);
  }

  private ReadableFile resolveMarker(String path, ReadableFile file, boolean verifiesChecksums)
      throws IOException {
    if (file.getLength() != Markers.LENGTH) {
      return file;
    }
    file.close();
    Optional<Segment> segment = markers.readSegment(path);
    // A copy may just have replaced the segment.
    return segment.isPresent()
        ? segment
            .get()
            .openPrefix(segment.get().findVisibleLength(), network.localHost, verifiesChecksums)
        : files.openFile(path);
  }
}
