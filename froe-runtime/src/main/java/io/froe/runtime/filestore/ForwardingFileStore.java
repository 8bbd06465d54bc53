package io.froe.runtime.filestore;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Passes every call to another store. A subclass overrides those that it changes. */
public abstract class ForwardingFileStore implements FileStore {
  private final FileStore delegate;

  protected ForwardingFileStore(FileStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public void createDirectories(String path) throws IOException {
    delegate.createDirectories(path);
  }

  @Override
  public ReadableFile openFile(String path) throws IOException {
    return delegate.openFile(path);
  }

  @Override
  public ReadableFile openSelfCheckedFile(String path) throws IOException {
    return delegate.openSelfCheckedFile(path);
  }

  @Override
  public Map<String, ReadableFile> openDataFiles(List<String> paths) throws IOException {
    return delegate.openDataFiles(paths);
  }

  @Override
  public List<FileEntry> listDirectory(String path) throws IOException {
    return delegate.listDirectory(path);
  }

  @Override
  public boolean exists(String path) throws IOException {
    return delegate.exists(path);
  }

  @Override
  public boolean confirmExists(String path) throws IOException {
    return delegate.confirmExists(path);
  }

  @Override
  public boolean confirmDurable(String path) throws IOException {
    return delegate.confirmDurable(path);
  }

  @Override
  public long getRestoreId() throws IOException {
    return delegate.getRestoreId();
  }

  @Override
  public void rename(String source, String destination) throws IOException {
    delegate.rename(source, destination);
  }

  @Override
  public void delete(String path) throws IOException {
    delegate.delete(path);
  }

  @Override
  public void countReplicas(String directory, Consumer<ReplicaCount> consumer) throws IOException {
    delegate.countReplicas(directory, consumer);
  }

  @Override
  public WritableFile createLogFile(String path, long maxLength, Set<String> avoidedNodes)
      throws IOException {
    return delegate.createLogFile(path, maxLength, avoidedNodes);
  }

  @Override
  public WritableFile createProbeFile(String path, long maxLength, Set<String> nodes)
      throws IOException {
    return delegate.createProbeFile(path, maxLength, nodes);
  }

  @Override
  public PipelinedFile createSegment(
      String path, long maxLength, Quorum quorum, Set<String> avoidedNodes) throws IOException {
    return delegate.createSegment(path, maxLength, quorum, avoidedNodes);
  }

  @Override
  public SegmentLayout planSegment(long maxLength, Quorum quorum, Set<String> avoidedNodes)
      throws IOException {
    return delegate.planSegment(maxLength, quorum, avoidedNodes);
  }

  @Override
  public PipelinedFile createProbeSegment(String path, long maxLength, Set<String> nodes)
      throws IOException {
    return delegate.createProbeSegment(path, maxLength, nodes);
  }

  @Override
  public Map<String, String> findUnreachableLogServices() throws IOException {
    return delegate.findUnreachableLogServices();
  }

  @Override
  public boolean reachesEnoughLogServices() throws IOException {
    return delegate.reachesEnoughLogServices();
  }

  @Override
  public boolean isSegment(String path) throws IOException {
    return delegate.isSegment(path);
  }

  @Override
  public void replaceSegment(String path, String copyPath) throws IOException {
    delegate.replaceSegment(path, copyPath);
  }

  @Override
  public Map<String, String> listStorageNodes() throws IOException {
    return delegate.listStorageNodes();
  }

  @Override
  public List<String> listUnresponsiveNodes() throws IOException {
    return delegate.listUnresponsiveNodes();
  }

  @Override
  public void setUnhealthyNodes(Set<String> nodes) {
    delegate.setUnhealthyNodes(nodes);
  }

  @Override
  public void avoidRackForReads(String rack) {
    delegate.avoidRackForReads(rack);
  }

  @Override
  public void probeStorageNodes() {
    delegate.probeStorageNodes();
  }

  @Override
  public ReadableFile openFilePrefix(String path, long length) throws IOException {
    return delegate.openFilePrefix(path, length);
  }

  @Override
  public List<LogReplica> listLogReplicas(String path) throws IOException {
    return delegate.listLogReplicas(path);
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return delegate.isFileClosed(path);
  }

  @Override
  public Set<String> listClosedFiles(String path) throws IOException {
    return delegate.listClosedFiles(path);
  }

  @Override
  public List<ListedFile> listLogFiles(String directory) throws IOException {
    return delegate.listLogFiles(directory);
  }

  @Override
  public List<ReplicaVerification> verifyReplicas(
      String path, Predicate<String> nodeFilter, long bytesPerSecond) throws IOException {
    return delegate.verifyReplicas(path, nodeFilter, bytesPerSecond);
  }

  @Override
  public Map<String, Optional<VerificationAge>> listVerificationAges() throws IOException {
    return delegate.listVerificationAges();
  }

  @Override
  public List<String> getReplicaHosts(String path) throws IOException {
    return delegate.getReplicaHosts(path);
  }

  @Override
  public ReadableFile openLocatedPrefix(String path, ByteBuffer locator, long length)
      throws IOException {
    return delegate.openLocatedPrefix(path, locator, length);
  }

  @Override
  public WritableFile createDataFile(String path) throws IOException {
    return delegate.createDataFile(path);
  }

  @Override
  public WritableFile createCatalogFile(String path) throws IOException {
    return delegate.createCatalogFile(path);
  }
}
