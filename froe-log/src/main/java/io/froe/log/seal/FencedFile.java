package io.froe.log.seal;

import com.google.protobuf.ByteString;
import io.froe.log.CorruptLogException;
import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.log.format.FileHeader;
import io.froe.log.format.FileLink;
import io.froe.log.format.FilePrefix;
import io.froe.log.format.LogFile;
import io.froe.protocol.LogExtent;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The reads and copies that a sealer makes of one log file. Thread-safe; every method blocks. */
final class FencedFile {
  /**
   * The first two batches of a file.
   *
   * @param header null if there is none, or if the file is closed and has no link
   * @param link null if the file never became current, and so acknowledged nothing
   */
  record Preamble(@Nullable FileHeader header, @Nullable FileLink link) {
    static final Preamble EMPTY = new Preamble(null, null);
  }

  /**
   * The content of the last file.
   *
   * @param kept the prefix that is read from the file itself
   * @param copy the new file that replaces the rest
   */
  record Tail(FilePrefix kept, Optional<LogExtent> copy) {}

  private record TailBounds(FilePrefix start, long end) {}

  interface FileRead<T> {
    T readFrom(BatchReader reader) throws IOException;
  }

  private final Environment environment;
  private final LogStore fileStore;
  private final String path;
  private final long number;

  /** Saves the NameNode's calls, until a failure suggests that it is outdated. */
  private volatile @Nullable ListedFile listedFile;

  FencedFile(Environment environment, LogStore fileStore, String directory, long number) {
    this(environment, fileStore, number, LogFileNames.getPath(directory, number), null);
  }

  FencedFile(
      Environment environment,
      LogStore fileStore,
      long number,
      String path,
      @Nullable ListedFile listedFile) {
    this.listedFile = listedFile;
    this.environment = environment;
    this.fileStore = fileStore;
    this.path = path;
    this.number = number;
  }

  String getPath() {
    return path;
  }

  boolean isListedSegment() {
    ListedFile listed = listedFile;
    return listed != null && listed.encodeLocator().isPresent();
  }

  FencedFile getPrefixCopy(long length) {
    return new FencedFile(
        environment, fileStore, number, new PrefixCopy(path, length).getPath(), null);
  }

  /** Returns the replicas of the listing, or with {@code isRetry} their current addresses. */
  List<LogReplica> listReplicas(boolean isRetry) throws IOException {
    ListedFile listed = listedFile;
    return listed == null || isRetry ? fileStore.listLogReplicas(path) : listed.listReplicas();
  }

  /** A closed file without room for a link is not read: it may never have had three replicas. */
  Preamble readClosedPreamble() throws IOException {
    return readClosedFile(
        reader -> reader.getLength() < 2 * Chunks.LENGTH ? Preamble.EMPTY : readPreamble(reader));
  }

  FileHeader readHeader(BatchReader reader) throws IOException {
    FileHeader header =
        FileHeader.decodePayload(
            reader.readControlPayload(0, BatchHeader.Type.FILE_HEADER, FileHeader.LENGTH));
    if (header.fileNumber() != number) {
      throw new CorruptLogException(path, 0, "the header has fileNumber=" + header.fileNumber());
    }
    return header;
  }

  Preamble readPreamble(BatchReader reader) throws IOException {
    reader.setReadAheadEnd(2 * Chunks.LENGTH);
    FileHeader header = readHeader(reader);
    if (reader.getLength() == Chunks.LENGTH) {
      return new Preamble(header, null);
    }
    FileLink link =
        FileLink.decodePayload(
            reader.readControlPayload(Chunks.LENGTH, BatchHeader.Type.LINK, FileLink.LENGTH));
    if (link.fileNumber() >= number) {
      throw new CorruptLogException(path, Chunks.LENGTH, "no earlier file is named in " + link);
    }
    return new Preamble(header, link);
  }

  /** Copies the batches that the file does not itself record as synced. It names no hosts. */
  Tail copyTail(BatchReader reader) throws IOException {
    TailBounds tail = findTail(reader);
    return new Tail(tail.start, copyRecords(reader, tail.start.length(), tail.end));
  }

  /** Keeps those batches in the file. All bytes of {@code reader} must be on three disks. */
  Tail keepTail(BatchReader reader) throws IOException {
    environment.reachProbe("wal.seal-keeps-tail");
    TailBounds tail = findTail(reader);
    reader.setReadAheadEnd(tail.end);
    FilePrefix kept = tail.start;
    while (kept.length() < tail.end) {
      BatchHeader header = reader.readHeader(kept.length());
      reader.verifyChunks(kept.length(), header);
      kept = kept.addBatch(header);
    }
    return new Tail(kept, Optional.empty());
  }

  /** Leaves out only an incomplete last batch. */
  private TailBounds findTail(BatchReader reader) throws IOException {
    if (reader.getLength() == 0) {
      throw new CorruptLogException(path, 0, "its synced header has disappeared");
    }
    long lastStart = reader.findBatchStart(reader.getLength() - Chunks.LENGTH);
    BatchHeader last = reader.readHeader(lastStart);
    long end = lastStart + last.getStoredLength();
    if (end > reader.getLength()) {
      environment.reachProbe("wal.seal-torn-tail");
      end = lastStart;
    }
    return new TailBounds(last.acknowledged(), end);
  }

  /** Copies the records in the first {@code length} bytes. */
  Optional<LogExtent> copyPrefix(long length) throws IOException {
    try (ReadableFile file = fileStore.openFilePrefix(path, length)) {
      Optional<LogExtent> copy = copyRecords(new BatchReader(file, path, length), 0, length);
      if (copy.isEmpty()) {
        return copy;
      }
      List<String> hosts = fileStore.getReplicaHosts(copy.get().getPath());
      return Optional.of(copy.get().toBuilder().addAllReplicaHosts(hosts).build());
    }
  }

  /** Returns the extent of {@code prefix}, or empty if it holds no record. */
  Optional<LogExtent> createExtent(FilePrefix prefix) throws IOException {
    if (prefix.recordBytes() == 0) {
      return Optional.empty();
    }
    ListedFile listed = listedFile;
    List<String> hosts =
        listed == null ? fileStore.getReplicaHosts(path) : listed.getReplicaHosts();
    LogExtent.Builder extent = describeExtent(path, prefix).addAllReplicaHosts(hosts);
    if (listed != null && environment.getClusterVersion().isFinalized()) {
      listed.encodeLocator().map(ByteString::copyFrom).ifPresent(extent::setLocator);
    }
    return Optional.of(extent.build());
  }

  /**
   * Copies the records in {@code [start, end)} to a new file that is synced on three replicas.
   *
   * @return the extent of the new file, or empty if there is no record to copy
   */
  private Optional<LogExtent> copyRecords(BatchReader reader, long start, long end)
      throws IOException {
    LogFile copy = null;
    try {
      reader.setReadAheadEnd(end);
      for (long offset = start; offset < end; ) {
        BatchHeader header = reader.readHeader(offset);
        if (header.getRecordBytes() > 0) {
          byte[] payload = reader.readPayload(offset, header);
          if (copy == null) {
            copy = createCopy(end - offset);
          }
          copy.copyBatch(header, payload);
        }
        offset += header.getStoredLength();
      }
      if (copy == null) {
        return Optional.empty();
      }
      copy.getOutput().close();
    } catch (IOException e) {
      if (copy != null) {
        copy.getOutput().abort();
      }
      throw e;
    }
    return Optional.of(describeExtent(copy.getPath(), copy.getWrittenPrefix()).build());
  }

  /**
   * Reads a closed file. Lease recovery, by release 0.1.0 or on a stock HDFS, may keep unsynced
   * bytes without syncing them. If every replica has lost them since, they were never acknowledged.
   */
  <T> T readClosedFile(FileRead<T> read) throws IOException {
    ListedFile listed = listedFile;
    try (ReadableFile file = listed == null ? fileStore.openFile(path) : listed.openFile()) {
      try {
        return read.readFrom(new BatchReader(file, path, file.getLength()));
      } catch (CorruptLogException e) {
        throw e;
      } catch (IOException e) {
        long storedLength = findLongestReplicaLength(file, e);
        if (storedLength < Chunks.LENGTH || storedLength >= file.getLength()) {
          throw e;
        }
        environment.reachProbe("wal.seal-lost-unsynced-tail");
        return read.readFrom(new BatchReader(file, path, storedLength));
      }
    } catch (IOException e) {
      listedFile = null;
      throw e;
    }
  }

  private static long findLongestReplicaLength(ReadableFile file, IOException readFailure)
      throws IOException {
    try {
      return file.findLongestReplicaLength();
    } catch (IOException e) {
      readFailure.addSuppressed(e);
      throw readFailure;
    }
  }

  private LogFile createCopy(long maxLength) throws IOException {
    environment.reachProbe("wal.seal-copy");
    String copyPath = LogFileNames.getCopyPath(path, environment.nextRandomLong());
    return new LogFile(copyPath, number, fileStore.createLogFile(copyPath, maxLength, Set.of()));
  }

  private static LogExtent.Builder describeExtent(String extentPath, FilePrefix prefix) {
    return LogExtent.newBuilder()
        .setPath(extentPath)
        .setLength(prefix.length())
        .setUncompressedLength(prefix.recordBytes());
  }
}
