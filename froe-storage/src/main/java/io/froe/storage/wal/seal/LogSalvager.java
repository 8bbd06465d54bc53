package io.froe.storage.wal.seal;

import io.froe.protocol.LogExtent;
import io.froe.protocol.LostFile;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.storage.wal.LogFileNames;
import io.froe.storage.wal.copy.PrefixCopy;
import io.froe.storage.wal.format.BatchHeader;
import io.froe.storage.wal.format.BatchReader;
import io.froe.storage.wal.format.Chunks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finds what is still readable of a damaged log: each file up to its first unreadable batch. Its
 * result may lack acknowledged records, so it replaces a log only on an operator's command.
 *
 * <p>Every method blocks.
 */
public final class LogSalvager {
  /** The readable part of a log, and the files that are not wholly in it. */
  public record Salvage(SealedLog log, List<LostFile> lostFiles) {}

  private static final long UNKNOWN_LENGTH = -1;

  private final FileStore fileStore;
  private final List<LostFile> lostFiles = new ArrayList<>();
  private final SealedLog.Builder log = SealedLog.newBuilder().setHasGaps(true);

  private LogSalvager(FileStore fileStore) {
    this.fileStore = fileStore;
  }

  /** Shortens the extents of {@code sealedLog} to their readable prefixes. */
  public static Salvage salvageSealedLog(FileStore fileStore, SealedLog sealedLog)
      throws IOException {
    LogSalvager salvager = new LogSalvager(fileStore);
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
      FileStore fileStore,
      String directory,
      long firstFileNumber,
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
    LogSalvager salvager = new LogSalvager(fileStore);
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

  private static List<FileEntry> listIfPresent(FileStore fileStore, String directory)
      throws IOException {
    try {
      return fileStore.listDirectory(directory);
    } catch (FileNotFoundException e) {
      return List.of();
    }
  }

  private Salvage finishSalvage() throws IOException {
    // An outage of the NameNode must not pass for the loss of files.
    for (LostFile file : lostFiles) {
      fileStore.exists(file.getExtent().getPath());
    }
    return new Salvage(log.build(), List.copyOf(lostFiles));
  }

  private ReadableFile openLongestReplica(String path) throws IOException {
    if (fileStore.isFileClosed(path)) {
      return fileStore.openFile(path);
    }
    long length = 0;
    IOException failure = new IOException("no replica of logFile=" + path + " is readable");
    List<LogReplica> replicas = fileStore.listLogReplicas(path);
    for (LogReplica replica : replicas) {
      try {
        length = Math.max(length, replica.fenceReplica().readableLength());
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    if (length == 0 && !replicas.isEmpty()) {
      throw failure;
    }
    return fileStore.openFilePrefix(path, length);
  }

  /** Returns the end of the valid batches, and notes a loss unless only a torn batch follows. */
  private long findReadableLength(String path, long recordedLength) {
    long expectedLength = Math.max(0, recordedLength);
    long offset = 0;
    try (ReadableFile file =
        recordedLength == UNKNOWN_LENGTH
            ? openLongestReplica(path)
            : PrefixCopy.openExtentFile(fileStore, path)) {
      expectedLength = recordedLength == UNKNOWN_LENGTH ? file.getLength() : recordedLength;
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
      lostFiles.add(
          LostFile.newBuilder()
              .setExtent(LogExtent.newBuilder().setPath(path).setLength(expectedLength))
              .setReadableLength(offset)
              .setError(e.toString())
              .build());
    }
    return offset;
  }
}
