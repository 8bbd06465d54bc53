package io.froe.hdfs.journalnode;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import io.froe.protocol.StoredCommit;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last edit that a NameNode knows to be committed, on the NameNode's own disk. A journal that
 * ends before it has lost edits. Thread-safe; {@link #addCommit} never blocks.
 */
public final class CommitRecord {
  private static final Logger logger = LoggerFactory.getLogger(CommitRecord.class);

  /** The suffix is the version of the format. */
  private static final String FILE_NAME = "froe-last-commit-1";

  private final Path directory;
  private final Supplier<String> clusterIdReader;
  private final Object fileLock = new Object();
  private JournalSegment lastCommit = JournalSegment.getDefaultInstance();
  private JournalSegment storedCommit = JournalSegment.getDefaultInstance();
  private volatile String clusterId = "";

  /**
   * Ignores a stored record that is damaged, or of another cluster than {@code clusterIdReader}
   * names.
   */
  public CommitRecord(Path nodeDirectory, Supplier<String> clusterIdReader) throws IOException {
    directory = nodeDirectory;
    this.clusterIdReader = clusterIdReader;
    if (Files.exists(getFile())) {
      Optional<StoredCommit> stored = decodeRecord(Files.readAllBytes(getFile()));
      if (stored.isEmpty()) {
        logger.warn("Ignoring the damaged file={}", getFile());
      } else if (JournalStates.isOtherCluster(stored.get().getClusterId(), getClusterId())) {
        logger.warn(
            "Ignoring file={}, which has clusterId={}, expected {}",
            getFile(),
            stored.get().getClusterId(),
            getClusterId());
      } else {
        addCommit(stored.get().getLastCommit());
      }
    }
  }

  /** Returns an empty ID until the NameNode is formatted. Reads the disk until then. */
  String getClusterId() {
    if (clusterId.isEmpty()) {
      clusterId = clusterIdReader.get();
    }
    return clusterId;
  }

  /** Deletes the record of a NameNode whose namespace no longer continues that journal. */
  public static void deleteRecord(Path nodeDirectory) throws IOException {
    Files.deleteIfExists(nodeDirectory.resolve(FILE_NAME));
  }

  /** Returns the default instance if this NameNode knows of no commit. */
  synchronized JournalSegment getLastCommit() {
    return lastCommit;
  }

  /** Raises the record in memory to the last transaction of {@code segment}. */
  synchronized void addCommit(JournalSegment segment) {
    if (segment.getLastTransactionId() > lastCommit.getLastTransactionId()) {
      lastCommit = segment;
    }
  }

  /** Raises it to the last edit that a majority of all JournalNodes has from the same writer. */
  void addMajorityCommit(List<JournalState> statuses) {
    List<JournalSegment> segments =
        statuses.stream()
            .filter(status -> !JournalStates.isOtherCluster(status.getClusterId(), getClusterId()))
            .map(JournalStates::getLastSegment)
            .toList();
    for (JournalSegment segment : segments) {
      long holderCount =
          segments.stream()
              .filter(
                  other ->
                      other.getFirstTransactionId() == segment.getFirstTransactionId()
                          && other.getEpoch() == segment.getEpoch()
                          && other.getLastTransactionId() >= segment.getLastTransactionId())
              .count();
      if (2 * holderCount > statuses.size()) {
        addCommit(segment);
      }
    }
  }

  /** Returns after an fsync. The record is shorter than a sector, so it is replaced atomically. */
  void storeRecord() throws IOException {
    synchronized (fileLock) {
      JournalSegment commit = getLastCommit();
      if (commit.equals(storedCommit)) {
        return;
      }
      try (FileChannel channel = FileChannel.open(getFile(), CREATE, WRITE)) {
        Channels.newOutputStream(channel)
            .write(
                encodeRecord(
                    StoredCommit.newBuilder()
                        .setLastCommit(commit)
                        .setClusterId(getClusterId())
                        .build()));
        channel.force(/* metaData= */ false);
      }
      if (storedCommit.getLastTransactionId() == 0) {
        IOUtils.fsync(directory.toFile());
      }
      storedCommit = commit;
    }
  }

  /** Throws if a journal that ends at {@code lastTransactionId} lacks a committed edit. */
  public void checkJournalEnd(long lastTransactionId) throws IOException {
    if (lastTransactionId < getLastCommit().getLastTransactionId()) {
      throw new IOException(describeLoss(lastTransactionId));
    }
  }

  String describeLoss(long lastTransactionId) {
    return ("the JournalNodes have lost edits: they end at transactionId=%d, but file=%s records"
            + " committedTransactionId=%d. Start them on their current disks; see docs/runbook.md")
        .formatted(lastTransactionId, getFile(), getLastCommit().getLastTransactionId());
  }

  private static byte[] encodeRecord(StoredCommit record) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    record.writeDelimitedTo(output);
    output.write(Hashing.crc32c().hashBytes(output.toByteArray()).asBytes());
    return output.toByteArray();
  }

  /** The end of a longer, earlier record can follow the checksum. */
  private static Optional<StoredCommit> decodeRecord(byte[] bytes) throws IOException {
    try {
      StoredCommit record = StoredCommit.parseDelimitedFrom(new ByteArrayInputStream(bytes));
      return record != null && Bytes.indexOf(bytes, encodeRecord(record)) == 0
          ? Optional.of(record)
          : Optional.empty();
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private Path getFile() {
    return directory.resolve(FILE_NAME);
  }
}
