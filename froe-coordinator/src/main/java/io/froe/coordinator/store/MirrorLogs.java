package io.froe.coordinator.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.log.LogFileNames;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.read.LogReader;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.SnapshotChunk;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the logs that continue the mirror. A log has runs of records, each from where
 * the mirror or the log ended, and sometimes a state. All were durable before they were appended,
 * so whatever a reader joins without a gap is a past state of the catalog, and it needs no seal.
 * Blocks.
 */
final class MirrorLogs {
  private static final Logger logger = LoggerFactory.getLogger(MirrorLogs.class);
  private static final String ROOT = StorePaths.MIRROR_LOG_ROOT;
  private static final Pattern NAME = Pattern.compile("v1-([0-9]{1,18})-([0-9]{1,18})");

  /** Starts the name of an empty directory, which proves that its log has that index. */
  private static final String END_PREFIX = "end-";

  /** {@code number} grows with each log of {@code term}. */
  record LogId(long term, long number) {
    String getPath() {
      return ROOT + "/v1-" + term + "-" + number;
    }

    boolean isBelow(LogId other) {
      return term < other.term || (term == other.term && number < other.number);
    }
  }

  private record LoggedRecord(long term, CatalogRecord record) {}

  /** What the logs yield. */
  static final class Content {
    private final Map<Long, LoggedRecord> recordsByIndex = new HashMap<>();
    private List<SnapshotChunk> newestState = ImmutableList.of();

    /** Returns the newest complete state, with the records that follow it. */
    Optional<Catalog> loadState() {
      return newestState.isEmpty()
          ? Optional.empty()
          : Optional.of(applyRecords(new Catalog(SnapshotFile.assembleSnapshot(newestState))));
    }

    /** Applies the records that follow {@code catalog} without a gap, and returns it. */
    Catalog applyRecords(Catalog catalog) {
      while (true) {
        LoggedRecord next = recordsByIndex.get(catalog.getIndex() + 1);
        // After a NameNode's start on an old disk, a later term may have used the index again.
        if (next == null || next.term < catalog.getVersion().getTerm()) {
          return catalog;
        }
        catalog.applyRecord(next.record);
      }
    }

    private void addLog(LogId id, Collection<SnapshotChunk> chunks) {
      List<SnapshotChunk> state = new ArrayList<>();
      for (SnapshotChunk chunk : chunks) {
        chunk
            .getRecordsList()
            .forEach(
                record -> recordsByIndex.put(record.getIndex(), new LoggedRecord(id.term, record)));
        if (chunk.hasHeader()) {
          state = Lists.newArrayList(chunk);
        } else if (!state.isEmpty()
            && chunk.getOrdinal() == state.get(0).getOrdinal() + state.size()) {
          state.add(chunk);
          if (chunk.getIsLast()) {
            newestState = state;
            state = new ArrayList<>();
          }
        }
      }
    }
  }

  private final FileStore fileStore;

  MirrorLogs(FileStore fileStore) {
    this.fileStore = fileStore;
  }

  void markEnd(LogId id, long index) throws IOException {
    fileStore.createDirectories(id.getPath() + "/" + END_PREFIX + index);
  }

  void deleteEndMark(LogId id, long index) throws IOException {
    fileStore.delete(id.getPath() + "/" + END_PREFIX + index);
  }

  void trimLog(LogId id, long firstFileNumber) throws IOException {
    for (FileEntry entry : fileStore.listIfPresent(id.getPath())) {
      if (LogFileNames.isTrimmed(entry.name(), firstFileNumber)) {
        fileStore.delete(id.getPath() + "/" + entry.name());
      }
    }
  }

  /** Returns the highest index that any log is known to have, or 0. */
  long findLastIndex() throws IOException {
    long lastIndex = 0;
    for (LogId id : listLogs()) {
      lastIndex =
          CatalogDirectory.parseNumbers(fileStore.listIfPresent(id.getPath()), END_PREFIX).stream()
              .reduce(lastIndex, Math::max);
    }
    return lastIndex;
  }

  void deleteLogsBelow(LogId end) throws IOException {
    for (LogId id : listLogs()) {
      if (id.isBelow(end)) {
        fileStore.delete(id.getPath());
      }
    }
  }

  Content readLogs() throws IOException {
    Content content = new Content();
    for (LogId id : listLogs()) {
      content.addLog(id, readChunks(id));
    }
    return content;
  }

  /** Returns the chunks that any file yields, in order. */
  private Collection<SnapshotChunk> readChunks(LogId id) throws IOException {
    Map<Long, SnapshotChunk> chunksByOrdinal = new TreeMap<>();
    for (String path : PrefixCopy.listReadPaths(fileStore, id.getPath())) {
      try {
        LogReader.readUnsealed(
            fileStore,
            path,
            /* start= */ 0,
            (bytes, offset, length) -> {
              SnapshotChunk chunk =
                  CatalogMessages.parseStored(
                      SnapshotChunk.parser(), ByteString.copyFrom(bytes, offset, length));
              chunksByOrdinal.put(chunk.getOrdinal(), chunk);
            });
      } catch (IOException e) {
        // The next file repeats a torn end. The caller finds any other loss by findLastIndex.
        logger.warn("Cannot read all of logFile={}: {}", path, e.toString());
      }
    }
    return chunksByOrdinal.values();
  }

  private List<LogId> listLogs() throws IOException {
    return fileStore.listIfPresent(ROOT).stream()
        .map(entry -> NAME.matcher(entry.name()))
        .filter(Matcher::matches)
        .map(name -> new LogId(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(LogId::term).thenComparingLong(LogId::number))
        .toList();
  }
}
