package io.froe.coordinator.store;

import com.google.protobuf.UnsafeByteOperations;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.log.CorruptLogException;
import io.froe.log.LogFileNames;
import io.froe.log.read.LogReader;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.TermStarted;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A catalog that follows the active coordinator's log, so that a takeover has little to replay.
 *
 * <p>Invariant: it applies a record only after a later record or a snapshot has shown it to be
 * durable. It is therefore a prefix of the catalog's history, whichever unsynced records a takeover
 * drops. A failed read only leaves it behind.
 *
 * <p>One thread follows, and blocks. Any other may detach the catalog meanwhile.
 */
final class StandbyCatalog {
  private static final Logger logger = LoggerFactory.getLogger(StandbyCatalog.class);

  /** A standby that is further behind waits for the next snapshot. */
  private static final int MAX_PENDING_RECORD_COUNT = 1_000_000;

  // Guarded by `this`.
  private final Catalog catalog;
  private boolean isDetached;

  // The remaining fields describe the log of `term`.
  private final NavigableMap<Long, CatalogRecord> pendingRecordsByIndex = new TreeMap<>();
  private final Map<String, Long> readLengthsByFileName = new HashMap<>();
  private long term;
  private long durableIndex;

  StandbyCatalog(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns the catalog, which this object no longer reads or changes. */
  synchronized Catalog detachCatalog() {
    isDetached = true;
    return catalog;
  }

  /** Returns 0 once the catalog is detached. */
  synchronized long getIndex() {
    return isDetached ? 0 : catalog.getIndex();
  }

  synchronized List<String> listServerEndpoints() {
    return isDetached ? List.of() : catalog.listLiveEndpoints();
  }

  /**
   * Applies what the log of {@code directory}'s term has gained. Returns the failure of a read,
   * unless a later file is readable: the writer may have abandoned the earlier one for that cause.
   */
  Optional<IOException> followLog(
      FileStore fileStore,
      CatalogDirectory directory,
      long snapshotIndex,
      BooleanSupplier isCancelled)
      throws IOException {
    if (term != directory.term()) {
      term = directory.term();
      durableIndex = 0;
      pendingRecordsByIndex.clear();
      readLengthsByFileName.clear();
    }
    durableIndex = Math.max(durableIndex, snapshotIndex);
    String logDirectory = directory.getLogDirectory(term);
    Map<String, Long> previousLengths = Map.copyOf(readLengthsByFileName);
    Iterable<FileEntry> entries = fileStore.listDirectory(logDirectory);
    readLengthsByFileName.clear();
    NavigableMap<Long, IOException> failuresByFileNumber = new TreeMap<>();
    long lastReadableNumber = Long.MIN_VALUE;
    for (FileEntry entry : entries) {
      OptionalLong fileNumber = LogFileNames.parseFileNumber(entry.name());
      if (fileNumber.isEmpty()) {
        continue;
      }
      long length = previousLengths.getOrDefault(entry.name(), 0L);
      try {
        if (!isCancelled.getAsBoolean()) {
          length = readFile(fileStore, logDirectory + "/" + entry.name(), length);
        }
        // An empty file opens without a DataNode.
        if (length > 0) {
          lastReadableNumber = Math.max(lastReadableNumber, fileNumber.getAsLong());
        }
      } catch (IOException e) {
        failuresByFileNumber.put(fileNumber.getAsLong(), e);
      }
      readLengthsByFileName.put(entry.name(), length);
    }
    applyRecords(readAdoptedRecords(fileStore, directory));
    return Optional.ofNullable(failuresByFileNumber.higherEntry(lastReadableNumber))
        .map(Map.Entry::getValue);
  }

  /** Returns the offset at which the next read starts. */
  private long readFile(FileStore fileStore, String path, long start) throws IOException {
    try {
      return LogReader.readUnsealed(
          fileStore,
          path,
          start,
          (bytes, offset, length) ->
              addRecord(
                  CatalogMessages.parseStored(
                      CatalogRecord.parser(),
                      UnsafeByteOperations.unsafeWrap(bytes, offset, length))));
    } catch (FileNotFoundException | CorruptLogException e) {
      // The log is trimmed, or its last batch is incomplete.
      logger.debug("Cannot follow logFile={} at present: {}", path, e.toString());
      return start;
    }
  }

  /** Returns those that close the gap before the term's first record, once that is durable. */
  private LogRecords readAdoptedRecords(FileStore fileStore, CatalogDirectory directory)
      throws IOException {
    Map.Entry<Long, CatalogRecord> first = pendingRecordsByIndex.firstEntry();
    if (first != null && first.getValue().hasTermStarted() && first.getKey() <= durableIndex) {
      TermStarted start = first.getValue().getTermStarted();
      if (start.getSnapshotIndex() <= getIndex()) {
        return LogRecords.readExtents(fileStore, directory, start.getExtentsList());
      }
    }
    return new LogRecords(List.of());
  }

  private void addRecord(CatalogRecord record) {
    durableIndex = Math.max(durableIndex, record.getDurableIndex());
    if (record.getIndex() > getIndex() && pendingRecordsByIndex.size() < MAX_PENDING_RECORD_COUNT) {
      pendingRecordsByIndex.put(record.getIndex(), record);
    }
  }

  private synchronized void applyRecords(LogRecords adoptedRecords) throws IOException {
    if (isDetached) {
      return;
    }
    adoptedRecords.applyTo(catalog);
    while (catalog.getIndex() < durableIndex) {
      CatalogRecord record = pendingRecordsByIndex.remove(catalog.getIndex() + 1);
      if (record == null) {
        return;
      }
      catalog.applyRecord(record);
    }
  }
}
