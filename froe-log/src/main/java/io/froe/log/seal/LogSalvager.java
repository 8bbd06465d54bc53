package io.froe.log.seal;

import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.format.BatchHeader;
import io.froe.log.format.BatchReader;
import io.froe.log.format.Chunks;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LostFile;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ReadableFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds what is still readable of a damaged log: each file up to its first unreadable batch. Its
 * result may lack acknowledged records, so it replaces a log only on an operator's command.
 *
 * <p>It fails instead if the missing bytes could be on a DataNode that does not respond, unless
 * that node is among {@code lostNodes}. Every method blocks.
 */
public final class LogSalvager {
  /** The readable part of a log, and the files that are not wholly in it. */
  public record Salvage(SealedLog log, List<LostFile> lostFiles) {}

  private static final long UNKNOWN_LENGTH = -1;

  private final LogStore fileStore;
  private final Set<String> lostNodes;
  private final List<LostFile> lostFiles = new ArrayList<>();
  private final SealedLog.Builder log = SealedLog.newBuilder().setHasGaps(true);

  private LogSalvager(LogStore fileStore, Set<String> lostNodes) {
    this.fileStore = fileStore;
    this.lostNodes = lostNodes;
  }

  /** Shortens the extents of {@code sealedLog} to their readable prefixes. */
  public static Salvage salvageSealedLog(
      LogStore fileStore, SealedLog sealedLog, Set<String> lostNodes) throws IOException {
    LogSalvager salvager = new LogSalvager(fileStore, lostNodes);
    for (LogExtent extent : sealedLog.getExtentsList()) {
      long length = salvager.findReadableLength(extent.getPath(), extent.getLength());
      if (length > 0) {
        salvager.log.addExtents(extent.toBuilder().setLength(length));
      }
    }
    return salvager.finishSalvage();
  }

  /**
   * Reads the files of a renamed log directory that cannot be sealed. Their lengths are not final,
   * so the result has extents only with {@code shouldCopy}, and those are synced copies. A caller
   * that copies has waited until the writer's directory check expired.
   */
  public static Salvage salvageDirectory(
      Environment environment,
      LogStore fileStore,
      String directory,
      long firstFileNumber,
      Set<String> lostNodes,
      boolean shouldCopy)
      throws IOException {
    long firstNumber = Math.max(firstFileNumber, LogFileNames.FIRST_FILE_NUMBER);
    NavigableSet<Long> numbers = new TreeSet<>(List.of(firstNumber));
    Map<String, Long> copyLengthsByPath = new HashMap<>();
    for (FileEntry entry : listIfPresent(fileStore, directory)) {
      PrefixCopy.parsePath(directory + "/" + entry.name())
          .ifPresent(copy -> copyLengthsByPath.merge(copy.sourcePath(), copy.length(), Math::max));
      LogFileNames.parseFileNumber(entry.name()).ifPresent(numbers::add);
    }
    LogSalvager salvager = new LogSalvager(fileStore, lostNodes);
    for (long number = firstNumber; number <= numbers.last(); number++) {
      FencedFile file = new FencedFile(environment, fileStore, directory, number);
      long length = salvager.findReadableLength(file.getPath(), UNKNOWN_LENGTH);
      long copyLength = copyLengthsByPath.getOrDefault(file.getPath(), 0L);
      if (length < copyLength) {
        FencedFile copy = file.getPrefixCopy(copyLength);
        long readableLength = salvager.findReadableLength(copy.getPath(), copyLength);
        if (readableLength > length) {
          file = copy;
          length = readableLength;
        }
      }
      if (shouldCopy && length > 0) {
        file.copyPrefix(length).ifPresent(salvager.log::addExtents);
      }
    }
    return salvager.finishSalvage();
  }

  private static List<FileEntry> listIfPresent(LogStore fileStore, String directory)
      throws IOException {
    try {
      return fileStore.listDirectory(directory);
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  private Salvage finishSalvage() {
    return new Salvage(log.build(), List.copyOf(lostFiles));
  }

  /** Returns the end of the valid batches, and notes a loss unless only a torn batch follows. */
  private long findReadableLength(String path, long recordedLength) throws IOException {
    try {
      if (recordedLength == UNKNOWN_LENGTH && !fileStore.isFileClosed(path)) {
        return readOpenFile(path);
      }
      try (ReadableFile file = PrefixCopy.openExtentFile(fileStore, path)) {
        return readBatches(file, path, recordedLength);
      }
    } catch (FileNotFoundException e) {
      addLostFile(path, Math.max(0, recordedLength), 0, e.toString());
      return 0;
    }
  }

  private long readOpenFile(String path) throws IOException {
    ReplicaInspection replicas = new ReplicaInspection(fileStore, path);
    int lostFileCount = lostFiles.size();
    try (ReadableFile file = fileStore.openFilePrefix(path, replicas.getLongestLength())) {
      long length = readBatches(file, path, UNKNOWN_LENGTH);
      if (lostFiles.size() == lostFileCount && !replicas.isLengthProven()) {
        replicas.checkBatchLost(length, lostNodes);
        addLostFile(
            path, replicas.getWrittenLength(), length, "no replica is known to be complete");
      }
      return length;
    }
  }

  private long readBatches(ReadableFile file, String path, long recordedLength) throws IOException {
    long expectedLength = recordedLength == UNKNOWN_LENGTH ? file.getLength() : recordedLength;
    long offset = 0;
    try {
      BatchReader reader = new BatchReader(file, path, Math.min(expectedLength, file.getLength()));
      while (offset < Chunks.roundDownToChunk(expectedLength)) {
        BatchHeader header = reader.readHeader(offset);
        long end = offset + header.getStoredLength();
        if (recordedLength == UNKNOWN_LENGTH && end > expectedLength) {
          break;
        }
        reader.readPayload(offset, header);
        offset = end;
      }
    } catch (IOException e) {
      String storedPath =
          fileStore.exists(path)
              ? path
              : PrefixCopy.parsePath(path).map(PrefixCopy::sourcePath).orElse(path);
      new ReplicaInspection(fileStore, storedPath).checkBatchLost(offset, lostNodes);
      addLostFile(path, expectedLength, offset, e.toString());
    }
    return offset;
  }

  private void addLostFile(String path, long expectedLength, long readableLength, String error) {
    lostFiles.add(
        LostFile.newBuilder()
            .setExtent(LogExtent.newBuilder().setPath(path).setLength(expectedLength))
            .setReadableLength(readableLength)
            .setError(error)
            .build());
  }
}
