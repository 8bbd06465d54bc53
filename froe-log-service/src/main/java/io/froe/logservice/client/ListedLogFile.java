package io.froe.logservice.client;

import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A segment or an HDFS file, as a listing has found it. */
record ListedLogFile(
    FileStore files, SegmentMetadata metadata, String localHost, String path, Markers.Entry listed)
    implements ListedFile {
  @Override
  public FileEntry getEntry() {
    return listed.file();
  }

  @Override
  public boolean isClosed() {
    return listed.isFileClosed() && listed.segment().map(Segment::isClosed).orElse(true);
  }

  @Override
  public Optional<byte[]> encodeLocator() {
    return listed.segment().map(Segment::encodeLocator);
  }

  @Override
  public ReadableFile openFile() throws IOException {
    if (listed.segment().isEmpty()) {
      return files.openFile(path);
    }
    Segment segment = listed.segment().get();
    return FirstChunks.wrapFile(
        segment.openPrefix(segment.findVisibleLength(), localHost, /* verifiesChecksums= */ true),
        segment.descriptor().getFirstChunksList());
  }

  @Override
  public List<LogReplica> listReplicas() throws IOException {
    // It may be a marker that has been published since, whose own replicas hold no log.
    if (listed.file().length() == 0) {
      return List.of();
    }
    Optional<Segment> segment = listed.segment();
    return DeclarableReplica.wrapReplicas(
        segment.isPresent() ? segment.get().replicas() : files.listLogReplicas(path), metadata);
  }

  @Override
  public List<String> getReplicaHosts() throws IOException {
    Optional<Segment> segment = listed.segment();
    return segment.isPresent() ? segment.get().listHosts() : files.getReplicaHosts(path);
  }
}
