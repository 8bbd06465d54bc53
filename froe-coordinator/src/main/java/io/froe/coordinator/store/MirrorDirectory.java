package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.CatalogRecord;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The files of the catalog's mirror: the state at some index, and the records after it. Each name
 * has the index of the file's last record, which was durable before the file was created. Blocks.
 */
public final class MirrorDirectory {
  public static final String ROOT = "/mirror";
  static final String STATE_PREFIX = "state-";
  static final String RECORDS_PREFIX = "records-";

  private static final Pattern NAME =
      Pattern.compile("(?:state|records)-([0-9]{1,18})(\\.tmp-.*)?");

  private interface Parser<T> {
    T parseFile(SnapshotFile.Source source, String path) throws IOException;
  }

  private final FileStore fileStore;
  private final List<LocalMirror> copies;

  MirrorDirectory(FileStore fileStore) {
    this(fileStore, List.of());
  }

  /** {@code copies} supply the files that {@code fileStore} lacks or cannot read. */
  MirrorDirectory(FileStore fileStore, List<LocalMirror> copies) {
    this.fileStore = fileStore;
    this.copies = copies;
  }

  /** Returns the highest index that any name proves durable, also that of an unfinished file. */
  long findLastIndex() throws IOException {
    return listNames().stream()
        .mapToLong(MirrorDirectory::parseIndex)
        .reduce(new MirrorLogs(fileStore).findLastIndex(), Math::max);
  }

  /** Returns the highest index of a finished file, or 0. */
  long findLastCompleteIndex() throws IOException {
    return listNames().stream()
        .filter(MirrorDirectory::isComplete)
        .mapToLong(MirrorDirectory::parseIndex)
        .reduce(0, Math::max);
  }

  /**
   * Returns the index of the last finished file once its name is durable, or 0 without a state.
   * Throws if the previous release, which reads no {@link MirrorLogs}, could restore the mirror.
   */
  long confirmFinalizedIndex() throws IOException {
    List<String> names =
        listNames().stream()
            .filter(MirrorDirectory::isComplete)
            .sorted(Comparator.comparingLong(MirrorDirectory::parseIndex).reversed())
            .toList();
    String stateName =
        names.stream().filter(name -> name.startsWith(STATE_PREFIX)).findFirst().orElse(null);
    if (stateName == null) {
      return 0;
    }
    // A takeover can inherit a finalization. Delete this check in the next release.
    if (SnapshotFile.readHeader(fileStore::openFile, ROOT + "/" + stateName).getClusterVersion()
        < ClusterVersion.NEWEST) {
      throw new IOException("the mirror lacks the cluster's version, so a restore may ignore logs");
    }
    if (!fileStore.confirmDurable(ROOT + "/" + names.get(0))) {
      throw new FileNotFoundException("the mirror no longer has file=" + names.get(0));
    }
    return parseIndex(names.get(0));
  }

  /**
   * Returns whether the file store names the last file, which proves that no confirmed change
   * follows it. No change waits for a local copy, and a log has only some of the records.
   */
  boolean hasProvedEnd() throws IOException {
    long storedIndex = new MirrorDirectory(fileStore).findLastCompleteIndex();
    return storedIndex > 0 && storedIndex >= findLastCompleteIndex();
  }

  boolean hasCopies() {
    return !copies.isEmpty();
  }

  /** Returns whether a finished file has the record {@code index} or a later one. */
  boolean hasRecord(long index) throws IOException {
    return listNames().stream().anyMatch(name -> isComplete(name) && parseIndex(name) >= index);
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

  /** Returns the latest state that the files, or the {@link MirrorLogs}, have without a gap. */
  Catalog loadCatalog(Consumer<String> onProblem) throws IOException {
    for (LocalMirror copy : copies) {
      copy.checkClusterId(fileStore);
    }
    MirrorLogs logs = new MirrorLogs(fileStore);
    long lastLoggedIndex = logs.findLastIndex();
    long lastFileIndex = findLastCompleteIndex();
    MirrorLogs.Content content = logs.readLogs();
    Catalog catalog =
        content.loadState().filter(logged -> logged.getIndex() >= lastFileIndex).orElse(null);
    if (catalog == null) {
      catalog = content.applyRecords(loadFiles(onProblem));
    } else if (lastFileIndex == 0
        && (lastLoggedIndex == 0 || lastLoggedIndex > catalog.getIndex())) {
      // A log's end mark is deleted when the mirror passes it, and a gap also shows a lost file.
      throw createMissingStateError(
          " (its log has a superseded state at index=" + catalog.getIndex() + ")");
    }
    if (catalog.getIndex() < lastLoggedIndex) {
      onProblem.accept(
          "the mirror's log is unreadable after index=%d, and had index=%d"
              .formatted(catalog.getIndex(), lastLoggedIndex));
    }
    UnsupportedVersionException.checkVersion(
        Math.max(catalog.getClusterVersion(), VersionMarkers.findVersion(fileStore)));
    return catalog;
  }

  /** Returns the catalog up to the first record that is missing or unreadable. */
  private Catalog loadFiles(Consumer<String> onProblem) throws IOException {
    Catalog catalog = new Catalog(readNewestState(onProblem));
    for (long lastIndex : listIndexes(RECORDS_PREFIX).tailSet(catalog.getIndex(), false)) {
      String path = getPath(RECORDS_PREFIX, lastIndex);
      try {
        List<CatalogRecord> records = readAnyCopy(path, SnapshotFile::readRecords);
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

  /** Deletes what the state at {@code index} supersedes, until {@code isCancelled}. */
  void deleteOlderFiles(long index, BooleanSupplier isCancelled) throws IOException {
    for (FileEntry entry : fileStore.listDirectory(ROOT)) {
      if (parseIndex(entry.name()) < index && !isCancelled.getAsBoolean()) {
        fileStore.delete(ROOT + "/" + entry.name());
      }
    }
  }

  static String getPath(String prefix, long index) {
    return ROOT + "/" + prefix + index;
  }

  /** Returns whether {@code path} is a finished file of the mirror. */
  public static boolean isMirrorFile(String path) {
    return path.startsWith(ROOT + "/") && isComplete(path.substring(ROOT.length() + 1));
  }

  static boolean isComplete(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() && matcher.group(2) == null;
  }

  static long parseIndex(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }

  private CatalogSnapshot readNewestState(Consumer<String> onProblem) throws IOException {
    String cause = "";
    for (long index : listIndexes(STATE_PREFIX).descendingSet()) {
      try {
        return readAnyCopy(getPath(STATE_PREFIX, index), SnapshotFile::readSnapshot);
      } catch (IOException e) {
        cause = " (" + e.getMessage() + ")";
        onProblem.accept("the mirror is unreadable at index=" + index + cause);
      }
    }
    throw createMissingStateError(cause);
  }

  private static FileNotFoundException createMissingStateError(String cause) {
    return new FileNotFoundException(
        "directory="
            + ROOT
            + " has no copy of the catalog"
            + cause
            + "; pass a coordinator's with --copy");
  }

  private <T> T readAnyCopy(String path, Parser<T> parser) throws IOException {
    try {
      return parser.parseFile(fileStore::openFile, path);
    } catch (IOException failure) {
      for (LocalMirror copy : copies) {
        try {
          return parser.parseFile(copy::openFile, path);
        } catch (IOException e) {
          failure.addSuppressed(e);
        }
      }
      throw failure;
    }
  }

  private NavigableSet<Long> listIndexes(String prefix) throws IOException {
    return listNames().stream()
        .filter(name -> name.startsWith(prefix) && isComplete(name))
        .map(MirrorDirectory::parseIndex)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<String> listNames() throws IOException {
    List<String> names = new ArrayList<>();
    fileStore.listIfPresent(ROOT).forEach(entry -> names.add(entry.name()));
    for (LocalMirror copy : copies) {
      names.addAll(copy.listNames());
    }
    return names;
  }
}
