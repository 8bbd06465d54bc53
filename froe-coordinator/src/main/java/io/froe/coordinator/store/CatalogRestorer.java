package io.froe.coordinator.store;

import com.google.common.collect.Sets;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.RangeDescriptor;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;

/**
 * Replaces a damaged catalog by its mirror. The cluster then recovers every range from its log, as
 * after a power loss, so a lost record of a flush or a compaction loses nothing. Blocks.
 */
public final class CatalogRestorer {
  private static final String EVIDENCE_ROOT = "/lost+found";
  private static final int SCAN_THREAD_COUNT = 16;
  private static final int COPY_BYTES = 1 << 20;

  /**
   * What a restore yields and loses.
   *
   * @param lastKnownIndex the highest index that is known to have been durable
   * @param problems the missing and unreadable files
   * @param lostEditFiles the log files that hold the edits of {@code lostEpochs}
   * @param unreferencedFiles the data files that the mirror does not know
   */
  public record Plan(
      CatalogSnapshot mirror,
      long lastKnownIndex,
      List<LostEdits.Epoch> lostEpochs,
      List<String> problems,
      List<String> lostEditFiles,
      List<String> unreferencedFiles) {
    /** Returns whether every edit that any server has logged is proved to survive. */
    public boolean keepsAllEdits() {
      return lostEpochs.isEmpty() && problems.isEmpty();
    }
  }

  private final Environment environment;
  private final FileStore fileStore;
  private final MirrorDirectory mirror;
  private final Executor executor;

  public CatalogRestorer(Environment environment, FileStore fileStore) {
    this.environment = environment;
    this.fileStore = fileStore;
    mirror = new MirrorDirectory(fileStore);
    executor = environment.createExecutor("log-scan", SCAN_THREAD_COUNT);
  }

  /** Changes nothing. */
  public Plan planRestore() throws IOException {
    Set<String> problems = new ConcurrentSkipListSet<>();
    Catalog catalog = mirror.loadCatalog(problems::add);
    CatalogSnapshot snapshot = catalog.createSnapshot();
    LostEdits lostEdits = new LostEdits(fileStore, snapshot.header().getNextEpoch(), problems::add);
    lostEdits.scanLogs(environment, executor, catalog);
    Set<String> storedFiles = listDataFiles();
    Set<String> referencedFiles = new TreeSet<>();
    for (RangeDescriptor range : snapshot.listAllRanges()) {
      range
          .getFilesList()
          .forEach(
              file ->
                  referencedFiles.add(
                      StorePaths.getDataFile(
                          file.getId().getIncarnation(), file.getId().getNumber())));
    }
    Sets.difference(referencedFiles, storedFiles)
        .forEach(
            path -> problems.add("file=" + path + " is missing, so reads of its ranges will fail"));
    return new Plan(
        snapshot,
        mirror.findLastIndex(),
        List.copyOf(lostEdits.epochsByNumber.values()),
        List.copyOf(problems),
        List.copyOf(lostEdits.filePaths),
        List.copyOf(Sets.difference(storedFiles, referencedFiles)));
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
    Plan plan = planRestore();
    for (String path : plan.lostEditFiles) {
      copyFile(path, createParent(evidenceDirectory + path));
    }
    if (!plan.keepsAllEdits()) {
      for (String path : plan.unreferencedFiles) {
        fileStore.rename(path, createParent(evidenceDirectory + path));
      }
    }
    writeCatalog(plan);
    return plan;
  }

  /** Returns a new path for {@link #restoreCatalog}. */
  public String createEvidencePath() {
    return EVIDENCE_ROOT + "/" + environment.getWallMicros();
  }

  private void writeCatalog(Plan plan) throws IOException {
    CatalogSnapshot snapshot =
        plan.mirror.skipLostRecords(
            plan.lastKnownIndex,
            mirror.findLastIncarnation(),
            plan.lostEpochs.stream().mapToLong(LostEdits.Epoch::epoch).reduce(0, Math::max),
            environment.getWallMicros());
    long term = plan.mirror.header().getVersion().getTerm() + CatalogSnapshot.SKIPPED_ID_COUNT;
    long attemptId = environment.nextRandomLong();
    String stagedRoot = CatalogDirectory.STAGING_ROOT + "/" + Long.toHexString(attemptId);
    CatalogDirectory directory =
        new CatalogDirectory(term, stagedRoot + "/" + CatalogDirectory.createName(term, attemptId));
    SnapshotFile.writeSnapshot(
        fileStore,
        createParent(directory.getSnapshotFile(snapshot.header().getVersion().getIndex())),
        snapshot);
    fileStore.rename(stagedRoot, CatalogDirectory.ROOT);
  }

  private Set<String> listDataFiles() throws IOException {
    Set<String> paths = new TreeSet<>();
    for (FileEntry entry : fileStore.listIfPresent(StorePaths.DATA_ROOT)) {
      String directory = StorePaths.DATA_ROOT + "/" + entry.name();
      fileStore.listIfPresent(directory).forEach(file -> paths.add(directory + "/" + file.name()));
    }
    return paths;
  }

  private String createParent(String path) throws IOException {
    fileStore.createDirectories(path.substring(0, path.lastIndexOf('/')));
    return path;
  }

  private void copyFile(String sourcePath, String targetPath) throws IOException {
    WritableFile target = fileStore.createDataFile(targetPath);
    try (ReadableFile source = fileStore.openFile(sourcePath)) {
      byte[] buffer = new byte[COPY_BYTES];
      for (long position = 0; position < source.getLength(); position += COPY_BYTES) {
        int length = (int) Math.min(COPY_BYTES, source.getLength() - position);
        source.readFully(position, buffer, 0, length);
        target.write(buffer, 0, length);
      }
      target.close();
    } catch (IOException e) {
      target.abort();
      throw e;
    }
  }
}
