package io.froe.coordinator.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.log.LogFileNames;
import io.froe.log.format.Chunks;
import io.froe.protocol.RangeDescriptor;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.change.ChangeHistories;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Replaces a damaged catalog by its mirror. The cluster then recovers every range from its log, as
 * after a power loss, so a lost record of a flush or a compaction loses nothing. Blocks.
 */
public final class CatalogRestorer {
  private static final String RESTORE_ROOT = "/restores";
  private static final int SCAN_THREAD_COUNT = 16;
  private static final int COPY_BUFFER_BYTES = 4 << 20;

  /** Shortens the reads after each failure. Large, because a failed read takes seconds. */
  private static final int READ_LENGTH_DIVISOR = 128;

  /** Below the size of the HDFS blocks of data files. */
  private static final long SAMPLE_INTERVAL_BYTES = 16 << 20;

  /**
   * What a restore yields and loses.
   *
   * @param lastKnownIndex the highest index that is known to have been durable
   * @param problems the missing and unreadable files
   * @param lostEditFiles the log files that hold lost edits, or may in an unreadable part
   * @param unreferencedFiles the data files that the mirror does not refer to
   * @param unknownFiles the data files that a record after the mirror's last may have committed
   * @param movedFilesByPath the current paths of needed data files that an earlier restore has
   *     moved
   */
  public record Plan(
      CatalogSnapshot mirror,
      long lastKnownIndex,
      List<LostEdits.Epoch> lostEpochs,
      List<String> problems,
      List<String> lostEditFiles,
      List<String> unreferencedFiles,
      Set<String> unknownFiles,
      Map<String, String> movedFilesByPath) {
    /** Returns whether every edit that any server has logged is proved to survive. */
    public boolean keepsAllEdits() {
      return lostEpochs.isEmpty() && problems.isEmpty();
    }
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final MirrorDirectory mirror;
  private final Executor executor;

  /** {@code copies} supply the files of the mirror that {@code fileStore} has lost. */
  public CatalogRestorer(Environment environment, FileStore fileStore, List<LocalMirror> copies) {
    this.environment = environment;
    this.fileStore = fileStore;
    mirror = new MirrorDirectory(fileStore, copies);
    executor = environment.createExecutor("log-scan", SCAN_THREAD_COUNT);
  }

  /** Changes nothing. */
  public Plan planRestore() throws IOException {
    Set<String> problems = new ConcurrentSkipListSet<>();
    Catalog catalog = mirror.loadCatalog(problems::add);
    CatalogSnapshot snapshot = catalog.createSnapshot();
    LostEdits lostEdits = new LostEdits(fileStore, snapshot.header().getNextEpoch(), problems::add);
    lostEdits.scanLogs(environment, executor, catalog);
    Set<Long> reportedIncarnations = checkLogStarts(catalog, problems);
    Set<String> unknownFiles =
        checkMirrorEnd(catalog, snapshot.header().getNextEpoch(), reportedIncarnations, problems);
    Set<String> storedFiles = listDataFiles("");
    Map<String, Long> lengthsByPath = new TreeMap<>();
    Set<String> referencedFiles = lengthsByPath.keySet();
    for (RangeDescriptor range : snapshot.listAllRanges()) {
      ChangeHistories.listAllFiles(range)
          .forEach(
              file ->
                  lengthsByPath.put(
                      StorePaths.getDataFile(
                          file.getId().getIncarnation(), file.getId().getNumber()),
                      file.getLength()));
    }
    Map<String, String> movedFilesByPath =
        findMovedFiles(Sets.difference(referencedFiles, storedFiles));
    Map<String, Long> lengthsByCurrentPath = new TreeMap<>();
    lengthsByPath.forEach(
        (path, length) -> {
          if (storedFiles.contains(path) || movedFilesByPath.containsKey(path)) {
            lengthsByCurrentPath.put(movedFilesByPath.getOrDefault(path, path), length);
          } else {
            problems.add("file=" + path + " is missing, so reads of its ranges will fail");
          }
        });
    checkDataFiles(lengthsByCurrentPath, problems);
    return new Plan(
        snapshot,
        Math.max(mirror.findLastIndex(), catalog.getIndex()),
        List.copyOf(lostEdits.epochsByNumber.values()),
        List.copyOf(problems),
        List.copyOf(lostEdits.filePaths),
        List.copyOf(Sets.difference(storedFiles, referencedFiles)),
        unknownFiles,
        movedFilesByPath);
  }

  /**
   * Restores the catalog, and can be repeated after a failure. The damaged catalog, and the files
   * that may hold what is lost, go to {@code evidenceDirectory}.
   */
  public Plan restoreCatalog(String evidenceDirectory) throws IOException {
    // Without a usable mirror, the catalog stays where it is.
    mirror.loadCatalog(problem -> {});
    fileStore.createDirectories(evidenceDirectory);
    if (fileStore.exists(CatalogDirectory.ROOT)) {
      // From here no coordinator deletes a file because of a record that the plan lacks.
      fileStore.rename(CatalogDirectory.ROOT, evidenceDirectory + CatalogDirectory.ROOT);
    }
    environment.sleep(MirrorLease.RESTORE_DELAY);
    Plan plan = planRestore();
    for (String path : plan.lostEditFiles) {
      copyLogFile(path, createParent(evidenceDirectory + path));
    }
    for (String path : plan.unreferencedFiles) {
      // Nothing proves that the mirror has not lost its last files.
      if (!plan.keepsAllEdits() || plan.unknownFiles.contains(path)) {
        fileStore.rename(path, createParent(evidenceDirectory + path));
      }
    }
    for (Map.Entry<String, String> file : plan.movedFilesByPath.entrySet()) {
      fileStore.rename(file.getValue(), createParent(file.getKey()));
    }
    writeCatalog(plan);
    return plan;
  }

  /** Returns a new path for {@link #restoreCatalog}. */
  public String createEvidencePath() {
    return StorePaths.EVIDENCE_ROOT + "/" + environment.getWallMicros();
  }

  private void writeCatalog(Plan plan) throws IOException {
    long mirrorTerm = plan.mirror.header().getVersion().getTerm();
    long lastIncarnation = mirror.findLastIncarnation();
    // After a NameNode's start on an old disk, terms continue from that time in seconds.
    long restoreSeconds = MILLISECONDS.toSeconds(fileStore.getRestoreId());
    long lastTerm = restoreSeconds == 0 ? 0 : restoreSeconds + CatalogSnapshot.SKIPPED_ID_COUNT;
    long restoreCount =
        allocateRestoreNumber(Longs.max(mirrorTerm, lastTerm, lastIncarnation))
            - mirrorTerm / CatalogSnapshot.SKIPPED_ID_COUNT;
    CatalogSnapshot snapshot =
        plan.mirror.skipLostRecords(
            restoreCount,
            restoreSeconds == 0 ? restoreCount : countPossibleRestores(mirrorTerm),
            plan.lastKnownIndex,
            lastIncarnation,
            plan.lostEpochs.stream().mapToLong(LostEdits.Epoch::epoch).reduce(0, Math::max),
            environment.getWallMicros());
    if (!plan.keepsAllEdits()) {
      snapshot = snapshot.markChangesLost(environment.getWallMicros());
    }
    if (snapshot.header().getClusterVersion() >= ClusterVersion.NEWEST) {
      snapshot = snapshot.raiseWriterLimits();
    }
    long term = mirrorTerm + restoreCount * CatalogSnapshot.SKIPPED_ID_COUNT;
    long attemptId = environment.nextRandomLong();
    String stagedRoot = CatalogDirectory.STAGING_ROOT + "/" + Long.toHexString(attemptId);
    CatalogDirectory directory =
        new CatalogDirectory(term, stagedRoot + "/" + CatalogDirectory.createName(term, attemptId));
    SnapshotFile.writeSnapshot(
        fileStore,
        createParent(directory.getSnapshotFile(snapshot.header().getVersion().getIndex())),
        snapshot);
    // The mirror may predate the finalization, which the next takeover then records again.
    VersionMarkers.markStagedRoot(
        fileStore,
        stagedRoot,
        Math.max(snapshot.header().getClusterVersion(), VersionMarkers.findVersion(fileStore)));
    fileStore.rename(stagedRoot, CatalogDirectory.ROOT);
  }

  /** Counts the recorded restores after {@code term}, and one whose record an old disk has lost. */
  private long countPossibleRestores(long term) throws IOException {
    return 1
        + CatalogDirectory.parseNumbers(fileStore.listIfPresent(RESTORE_ROOT), "").stream()
            .filter(number -> number > term / CatalogSnapshot.SKIPPED_ID_COUNT)
            .count();
  }

  /**
   * Records a number above those of all earlier restores, which the mirror may predate. Release
   * 6caa28a3 recorded none, so {@code lastId}, a term or an incarnation, counts as proof too.
   */
  private long allocateRestoreNumber(long lastId) throws IOException {
    long lastNumber =
        CatalogDirectory.parseNumbers(fileStore.listIfPresent(RESTORE_ROOT), "").stream()
            .reduce(lastId / CatalogSnapshot.SKIPPED_ID_COUNT, Math::max);
    fileStore.createDirectories(RESTORE_ROOT + "/" + (lastNumber + 1));
    return lastNumber + 1;
  }

  /**
   * A log that was trimmed or retired beyond {@code catalog} proves that a flush is lost. Returns
   * the incarnations of such logs.
   */
  private Set<Long> checkLogStarts(Catalog catalog, Set<String> problems) throws IOException {
    Map<Long, Long> firstNumbersByIncarnation = new TreeMap<>();
    // An earlier restore has moved the data files that catalog does not know.
    for (String root : Iterables.concat(List.of(""), listEvidenceDirectories())) {
      for (FileEntry entry : fileStore.listIfPresent(root + StorePaths.DATA_ROOT)) {
        long incarnation = StorePaths.parseIncarnation(entry.name()).orElse(0);
        if (incarnation >= catalog.getNextIncarnation()
            || (catalog.getAllocatedIncarnations().contains(incarnation)
                && !fileStore
                    .listIfPresent(root + StorePaths.getDataDirectory(incarnation))
                    .isEmpty())) {
          firstNumbersByIncarnation.put(incarnation, LogFileNames.FIRST_FILE_NUMBER);
        }
      }
    }
    for (CatalogServer server : catalog.getServers()) {
      if (!server.isRetired()) {
        firstNumbersByIncarnation.put(
            server.getIncarnation(),
            Math.max(server.getFirstLogFileNumber(), LogFileNames.FIRST_FILE_NUMBER));
      }
    }
    Set<Long> reportedIncarnations = new TreeSet<>();
    for (Map.Entry<Long, Long> log : firstNumbersByIncarnation.entrySet()) {
      List<String> names =
          Stream.concat(
                  fileStore.listIfPresent(StorePaths.getLogDirectory(log.getKey())).stream(),
                  fileStore.listIfPresent(StorePaths.getSealedLogDirectory(log.getKey())).stream())
              .map(FileEntry::name)
              .toList();
      long missingNumber = log.getValue();
      while (hasLogFile(names, missingNumber, missingNumber + 1)) {
        missingNumber++;
      }
      if (missingNumber == log.getValue() || hasLogFile(names, missingNumber, Long.MAX_VALUE)) {
        problems.add(
            "the log of incarnation=%s lacks fileNumber=%s, so edits that were flushed after mirror_index may be lost"
                .formatted(log.getKey(), missingNumber));
        reportedIncarnations.add(log.getKey());
      }
    }
    return reportedIncarnations;
  }

  /**
   * Reports whether records may follow {@code catalog}, and returns the paths of the {@link
   * UnknownDataFiles}. They are the only trace of a server that joined after it, and whose log was
   * recovered by another server and then deleted.
   */
  private Set<String> checkMirrorEnd(
      Catalog catalog, long firstLostEpoch, Set<Long> reportedIncarnations, Set<String> problems)
      throws IOException {
    UnknownDataFiles files =
        new UnknownDataFiles(
            fileStore,
            catalog,
            Iterables.concat(List.of(""), listEvidenceDirectories()),
            reportedIncarnations);
    if (mirror.hasProvedEnd()) {
      files.scanFiles(environment, executor, firstLostEpoch, problems::add);
    } else {
      problems.add(
          ("directory=%s lacks its last files, so nothing proves that no change or edit followed"
                  + " mirror_index=%d%s")
              .formatted(
                  MirrorDirectory.ROOT,
                  catalog.getIndex(),
                  mirror.hasCopies() ? "" : "; pass each coordinator's copy with --copy"));
      for (String path : files.getPaths()) {
        problems.add(
            "file=%s is unknown to the copy, so it may hold lost edits that were flushed after mirror_index"
                .formatted(UnknownDataFiles.getOriginalPath(path)));
      }
    }
    return files.getPaths();
  }

  /** Returns whether a file, or a copy of one, has a number in {@code [start, end)}. */
  private static boolean hasLogFile(List<String> names, long start, long end) {
    return names.stream()
        .anyMatch(
            name -> LogFileNames.isTrimmed(name, end) && !LogFileNames.isTrimmed(name, start));
  }

  /** Reads from every block, because the NameNode lists a file also after its replicas are gone. */
  private void checkDataFiles(Map<String, Long> lengthsByPath, Set<String> problems)
      throws IOException {
    environment.await(
        CompletableFuture.allOf(
            lengthsByPath.entrySet().stream()
                .map(
                    file ->
                        CompletableFuture.runAsync(
                            () -> checkDataFile(file.getKey(), file.getValue(), problems),
                            executor))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private void checkDataFile(String path, long length, Set<String> problems) {
    byte[] sample = new byte[1];
    try (ReadableFile file = fileStore.openFile(path)) {
      for (long position = length - 1; position >= 0; position -= SAMPLE_INTERVAL_BYTES) {
        file.readFully(position, sample, 0, sample.length);
      }
    } catch (IOException e) {
      problems.add(
          "file=%s is unreadable, so reads of its ranges will fail: %s"
              .formatted(path, e.getMessage()));
    }
  }

  /** A path names one content forever (I4), so a file of any earlier restore is the right one. */
  private Map<String, String> findMovedFiles(Set<String> missingFiles) throws IOException {
    Map<String, String> movedFilesByPath = new TreeMap<>();
    if (!missingFiles.isEmpty()) {
      for (String root : listEvidenceDirectories()) {
        Sets.intersection(listDataFiles(root), missingFiles)
            .forEach(path -> movedFilesByPath.put(path, root + path));
      }
    }
    return movedFilesByPath;
  }

  private List<String> listEvidenceDirectories() throws IOException {
    return fileStore.listIfPresent(StorePaths.EVIDENCE_ROOT).stream()
        .filter(FileEntry::isDirectory)
        .map(entry -> StorePaths.EVIDENCE_ROOT + "/" + entry.name())
        .toList();
  }

  /** Returns the paths without the prefix {@code root}. */
  private Set<String> listDataFiles(String root) throws IOException {
    Set<String> paths = new TreeSet<>();
    for (FileEntry entry : fileStore.listIfPresent(root + StorePaths.DATA_ROOT)) {
      String directory = StorePaths.DATA_ROOT + "/" + entry.name();
      fileStore
          .listIfPresent(root + directory)
          .forEach(file -> paths.add(directory + "/" + file.name()));
    }
    return paths;
  }

  private String createParent(String path) throws IOException {
    fileStore.createDirectories(path.substring(0, path.lastIndexOf('/')));
    return path;
  }

  /** Copies the readable prefix. The collector keeps the log if that is not the whole file. */
  private void copyLogFile(String sourcePath, String targetPath) throws IOException {
    WritableFile target = fileStore.createDataFile(targetPath);
    boolean isComplete;
    try {
      isComplete = copyReadablePrefix(sourcePath, target);
      target.close();
    } catch (IOException e) {
      target.abort();
      throw e;
    }
    String markerPath =
        sourcePath.substring(0, sourcePath.lastIndexOf('/') + 1) + StorePaths.KEEP_MARKER_NAME;
    if (!isComplete && !fileStore.confirmDurable(markerPath)) {
      fileStore.createDataFile(markerPath).close();
    }
  }

  /** Returns whether the whole file was readable. Throws only for a failure of {@code target}. */
  private boolean copyReadablePrefix(String sourcePath, WritableFile target) throws IOException {
    ReadableFile source;
    try {
      source = fileStore.openFile(sourcePath);
    } catch (IOException e) {
      return false;
    }
    try (source) {
      byte[] buffer = new byte[COPY_BUFFER_BYTES];
      int maxLength = buffer.length;
      for (long position = 0; position < source.getLength(); ) {
        int length = (int) Math.min(maxLength, source.getLength() - position);
        try {
          source.readFully(position, buffer, 0, length);
        } catch (IOException e) {
          if (length <= Chunks.LENGTH) {
            return false;
          }
          maxLength = (int) Chunks.roundUpToChunk(length / READ_LENGTH_DIVISOR);
          continue;
        }
        target.write(buffer, 0, length);
        position += length;
      }
      return true;
    }
  }
}
