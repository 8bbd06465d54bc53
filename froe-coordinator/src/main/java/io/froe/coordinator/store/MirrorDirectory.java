package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of the catalog's mirror: the state at some index, and the records after it. Each name
 * has the index of the file's last record, which was durable before the file was created. Blocks.
 */
final class MirrorDirectory {
  static final String ROOT = "/mirror";
  static final String STATE_PREFIX = "state-";
  static final String RECORDS_PREFIX = "records-";

  private static final Pattern NAME = Pattern.compile("[a-z]+-([0-9]{1,18})(\\.tmp-.*)?");

  private final FileStore fileStore;

  MirrorDirectory(FileStore fileStore) {
    this.fileStore = fileStore;
  }

  /** Returns the highest index that any name proves durable, also that of an unfinished file. */
  long findLastIndex() throws IOException {
    return fileStore.listIfPresent(ROOT).stream()
        .mapToLong(MirrorDirectory::parseIndex)
        .reduce(0, Math::max);
  }

  /**
   * Throws if the mirror or a server's directory proves records that {@code catalog} lacks. The end
   * of a log cannot show that, as in a copy of a running cluster's files.
   */
  void checkComplete(Environment environment, Catalog catalog) throws IOException {
    long lastIndex = findLastIndex();
    long lastIncarnation = findLastIncarnation();
    if (lastIndex > catalog.getIndex() || lastIncarnation >= catalog.getNextIncarnation()) {
      environment.reachProbe("catalog.truncation-found");
      throw new IOException(
          String.format(
              "the catalog in directory=%s is truncated, or an old copy: it ends at index=%d and incarnation=%d, but other files prove index=%d and incarnation=%d",
              CatalogDirectory.ROOT,
              catalog.getIndex(),
              catalog.getNextIncarnation() - 1,
              lastIndex,
              lastIncarnation));
    }
  }

  /** Returns the highest incarnation that has a directory. */
  long findLastIncarnation() throws IOException {
    long lastIncarnation = 0;
    for (String root : List.of(StorePaths.DATA_ROOT, StorePaths.LOG_ROOT)) {
      for (FileEntry entry : fileStore.listIfPresent(root)) {
        lastIncarnation =
            Math.max(lastIncarnation, StorePaths.parseIncarnation(entry.name()).orElse(0));
      }
    }
    return lastIncarnation;
  }

  /** Returns the catalog up to the first record that is missing or unreadable. */
  Catalog loadCatalog(Consumer<String> onProblem) throws IOException {
    List<FileEntry> entries = fileStore.listIfPresent(ROOT);
    NavigableSet<Long> stateIndexes = CatalogDirectory.parseNumbers(entries, STATE_PREFIX);
    if (stateIndexes.isEmpty()) {
      throw new FileNotFoundException("directory=" + ROOT + " has no copy of the catalog");
    }
    Catalog catalog =
        new Catalog(
            SnapshotFile.readSnapshot(fileStore, getPath(STATE_PREFIX, stateIndexes.last())));
    for (long lastIndex :
        CatalogDirectory.parseNumbers(entries, RECORDS_PREFIX).tailSet(catalog.getIndex(), false)) {
      String path = getPath(RECORDS_PREFIX, lastIndex);
      try {
        List<CatalogRecord> records = SnapshotFile.readRecords(fileStore, path);
        if (records.get(0).getIndex() != catalog.getIndex() + 1) {
          throw new FileNotFoundException("the file before " + path + " is missing");
        }
        records.forEach(catalog::applyRecord);
      } catch (IOException e) {
        onProblem.accept(
            "the mirror is unreadable after index=" + catalog.getIndex() + ": " + e.getMessage());
        break;
      }
    }
    return catalog;
  }

  /** Deletes what the state at {@code index} supersedes. */
  void deleteOlderFiles(long index) throws IOException {
    for (FileEntry entry : fileStore.listDirectory(ROOT)) {
      if (parseIndex(entry) < index) {
        fileStore.delete(ROOT + "/" + entry.name());
      }
    }
  }

  static String getPath(String prefix, long index) {
    return ROOT + "/" + prefix + index;
  }

  private static long parseIndex(FileEntry entry) {
    Matcher matcher = NAME.matcher(entry.name());
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
