package io.froe.logservice.client;

import io.froe.logservice.client.SegmentMetadata.Placement;
import io.froe.protocol.SegmentNode;
import io.froe.protocol.SegmentRequest;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ForwardingFileStore;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaCount;
import io.froe.runtime.filestore.ReplicaVerification;
import io.froe.runtime.filestore.SegmentLayout;
import io.froe.runtime.filestore.WritableFile;
import io.froe.transport.frames.FrameClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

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
   * @param maxLagBytes bounds the memory that only a lagging replica needs, besides that of its
   *     oldest sync
   */
  public record Network(
      FrameClient syncClient,
      FrameClient requestClient,
      String localHost,
      Duration responseTimeout,
      long maxLagBytes) {}

  private final Environment environment;
  private final FileStore files;
  private final SegmentMetadata metadata;
  private final Network network;
  private final ReplicaClient client;
  private final Markers markers;
  private final SegmentVerifier verifier;

  public SegmentLogStore(
      Environment environment, FileStore files, SegmentMetadata metadata, Network network) {
    super(files);
    this.environment = environment;
    this.files = files;
    this.metadata = metadata;
    this.network = network;
    client =
        new ReplicaClient(
            environment, network.requestClient, network.responseTimeout, metadata::isSuspect);
    markers = new Markers(files, metadata, client);
    verifier = new SegmentVerifier(environment);
  }

  @Override
  public PipelinedFile createSegment(
      String path, long maxLength, Quorum quorum, Set<String> avoidedNodes) throws IOException {
    Placement placement =
        metadata.chooseNodes(
            quorum.replicaCount(), SegmentWriter.getRequiredBytes(path, maxLength), avoidedNodes);
    return openWriter(
        path,
        maxLength,
        placement,
        Math.min(quorum.acknowledgmentCount(), placement.nodes().size()));
  }

  @Override
  public SegmentLayout planSegment(long maxLength, Quorum quorum, Set<String> avoidedNodes)
      throws IOException {
    List<SegmentNode> nodes =
        metadata.chooseNodes(quorum.replicaCount(), maxLength, avoidedNodes).nodes();
    return SegmentWriter.findLayout(
        metadata, nodes, Math.min(quorum.acknowledgmentCount(), nodes.size()));
  }

  @Override
  public PipelinedFile createProbeSegment(String path, long maxLength, Set<String> nodes)
      throws IOException {
    return openWriter(
        path, maxLength, new Placement(metadata.getResponsiveNodes(nodes), Set::of), nodes.size());
  }

  @Override
  public Map<String, String> findUnreachableLogServices() throws IOException {
    return pingLogServices(metadata.listResponsiveNodes());
  }

  @Override
  public boolean reachesEnoughLogServices() throws IOException {
    List<SegmentNode> nodes = metadata.listResponsiveNodes();
    return nodes.size() - pingLogServices(nodes).size() >= REPLICA_COUNT;
  }

  /** Returns the cause for each of {@code nodes} that does not answer. */
  private Map<String, String> pingLogServices(List<SegmentNode> nodes) {
    SegmentRequest ping =
        SegmentRequest.newBuilder().setPing(SegmentRequest.Ping.getDefaultInstance()).build();
    Map<String, CompletableFuture<?>> repliesByNode = new TreeMap<>();
    Map<String, String> causesByNode = new TreeMap<>();
    for (SegmentNode node : nodes) {
      // Hundreds of simultaneous TLS handshakes can outlast the first timeout.
      repliesByNode.put(
          node.getName(),
          client
              .sendRequest(node, ping)
              .exceptionallyCompose(failure -> client.sendRequest(node, ping)));
    }
    for (var reply : repliesByNode.entrySet()) {
      try {
        environment.await(reply.getValue());
      } catch (IOException e) {
        causesByNode.put(reply.getKey(), String.valueOf(e.getMessage()));
      }
    }
    return causesByNode;
  }

  private PipelinedFile openWriter(
      String path, long maxLength, Placement placement, int acknowledgmentCount)
      throws IOException {
    // With its marker on other nodes, a failed segment would put the suspicion on the wrong ones.
    WritableFile marker =
        files.createProbeFile(
            path,
            Markers.LENGTH,
            Markers.getNodeNames(placement.nodes().subList(0, FileStore.REPLICA_COUNT)));

    SegmentWriter writer =
        new SegmentWriter(
            environment,
            metadata,
            path,
            marker,
            placement,
            acknowledgmentCount,
            network.maxLagBytes);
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
        ? segment.get().openPrefix(length, network.localHost, /* verifiesChecksums= */ true)
        : files.openFilePrefix(path, length);
  }

  @Override
  public List<LogReplica> listLogReplicas(String path) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    return DeclarableReplica.wrapReplicas(
        segment.isPresent() ? segment.get().replicas() : files.listLogReplicas(path), metadata);
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return files.isFileClosed(path)
        && markers.findSegment(path).map(Segment::isClosed).orElse(true);
  }

  @Override
  public Set<String> listClosedFiles(String path) throws IOException {
    return listLogFiles(path).stream()
        .filter(ListedFile::isClosed)
        .map(file -> file.getEntry().name())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public List<ListedFile> listLogFiles(String directory) throws IOException {
    return markers.listEntries(directory).stream()
        .<ListedFile>map(
            entry ->
                new ListedLogFile(
                    files,
                    metadata,
                    network.localHost,
                    directory + "/" + entry.file().name(),
                    entry))
        .toList();
  }

  @Override
  public void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    SegmentScan scan = new SegmentScan(environment, markers, metadata);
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

  /** For a segment, it omits the marker's replicas, whose content nothing depends on. */
  @Override
  public List<ReplicaVerification> verifyReplicas(
      String path, Predicate<String> nodeFilter, long bytesPerSecond) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    if (segment.isEmpty()) {
      return files.verifyReplicas(path, nodeFilter, bytesPerSecond);
    }
    Predicate<String> isSelected = nodeFilter.and(files.listStorageNodes()::containsKey);
    return segment.get().replicas().stream()
        .filter(replica -> isSelected.test(replica.getNodeName()))
        .flatMap(replica -> verifier.verifyReplica(replica, bytesPerSecond).stream())
        .toList();
  }

  @Override
  public List<String> getReplicaHosts(String path) throws IOException {
    Optional<Segment> segment = markers.findSegment(path);
    return segment.isPresent() ? segment.get().listHosts() : files.getReplicaHosts(path);
  }

  @Override
  public ReadableFile openLocatedPrefix(String path, ByteBuffer locator, long length)
      throws IOException {
    return Segment.parseLocator(client, path, locator)
        .openPrefix(length, network.localHost, /* verifiesChecksums= */ false);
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
