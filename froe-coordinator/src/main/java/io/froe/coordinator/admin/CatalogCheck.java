package io.froe.coordinator.admin;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.store.CatalogLog;
import io.froe.log.copy.PrefixCopy;
import io.froe.protocol.CheckReport;
import io.froe.protocol.DataFile;
import io.froe.protocol.FileId;
import io.froe.protocol.LogExtent;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.WorkFailure;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.change.ChangeHistories;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One comparison of a catalog snapshot with the file store: the ranges cover each table, and every
 * data file and sealed log exists with its recorded length. It reads no file content.
 *
 * <p>Blocks, and is confined to one task off the event loop.
 */
final class CatalogCheck {
  private static final int MAX_LISTED_PROBLEM_COUNT = 1000;

  /**
   * A file may be deleted during the check, so a problem counts only if the file is still needed.
   */
  private record Problem(String description, Predicate<Catalog> isCurrent) {}

  private final FileStore fileStore;
  private final List<Problem> problems = new ArrayList<>();
  private final CheckReport.Builder report = CheckReport.newBuilder();

  private CatalogCheck(FileStore fileStore) {
    this.fileStore = fileStore;
  }

  static CheckReport checkCatalog(Environment environment, FileStore fileStore, CatalogLog log)
      throws IOException {
    CatalogSnapshot snapshot =
        environment.await(log.submitRequest(log.getCatalog()::createSnapshot));
    CatalogCheck check = new CatalogCheck(fileStore);
    check.checkKeyCoverage(snapshot.ranges());
    snapshot.ranges().forEach(check::checkIsolation);
    snapshot.header().getMergeFailuresList().forEach(check::checkMergeIsolation);
    check.checkDataFiles(snapshot.listAllRanges());
    for (ServerSnapshot server : snapshot.servers()) {
      check.checkSealedLog(server);
    }
    return environment.await(log.submitRequest(() -> check.createReport(log.getCatalog())));
  }

  private void checkIsolation(RangeDescriptor range) {
    if (WorkFailures.needsRelease(range)) {
      problems.add(
          new Problem(
              "range=" + range.getId() + ": " + WorkFailures.describeIsolation(range),
              catalog -> true));
    }
  }

  private void checkMergeIsolation(WorkFailure failure) {
    if (failure.getIsolation() == WorkFailure.Isolation.UNTIL_RELEASED) {
      problems.add(
          new Problem("all servers: " + WorkFailures.describeFailure(failure), catalog -> true));
    }
  }

  private void checkKeyCoverage(List<RangeDescriptor> ranges) {
    report.setRangeCount(ranges.size());
    for (int i = 0; i < ranges.size(); i++) {
      RangeDescriptor range = ranges.get(i);
      boolean isFirst = i == 0 || ranges.get(i - 1).getTableId() != range.getTableId();
      boolean isLast =
          i + 1 == ranges.size() || ranges.get(i + 1).getTableId() != range.getTableId();
      ByteString expectedStart = isFirst ? ByteString.EMPTY : ranges.get(i - 1).getEndKey();
      if (!range.getStartKey().equals(expectedStart) || isLast != range.getEndKey().isEmpty()) {
        problems.add(
            new Problem("range=" + range.getId() + " has a gap or an overlap", catalog -> true));
      }
    }
  }

  private void checkDataFiles(List<RangeDescriptor> ranges) throws IOException {
    ListMultimap<String, DataFile> filesByDirectory =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (RangeDescriptor range : ranges) {
      for (DataFile file : ChangeHistories.listAllFiles(range)) {
        filesByDirectory.put(StorePaths.getDataDirectory(file.getId().getIncarnation()), file);
      }
    }
    for (FileEntry entry : fileStore.listDirectory(StorePaths.DATA_ROOT)) {
      String directory = StorePaths.DATA_ROOT + "/" + entry.name();
      checkDataDirectory(directory, filesByDirectory.removeAll(directory));
    }
    for (String directory : filesByDirectory.keySet()) {
      checkDataDirectory(directory, filesByDirectory.get(directory));
    }
  }

  private void checkDataDirectory(String directory, List<DataFile> files) throws IOException {
    Map<String, Long> lengthsByPath = new HashMap<>();
    for (FileEntry entry : fileStore.listIfPresent(directory)) {
      lengthsByPath.put(directory + "/" + entry.name(), entry.length());
    }
    Set<String> referencedPaths = new HashSet<>();
    for (DataFile file : files) {
      FileId id = file.getId();
      String path = StorePaths.getDataFile(id.getIncarnation(), id.getNumber());
      if (referencedPaths.add(path)) {
        Long length = lengthsByPath.remove(path);
        if (length == null || length != file.getLength()) {
          problems.add(
              new Problem(
                  describeMismatch(path, length == null ? -1 : length, file.getLength()),
                  catalog -> catalog.isFileReferenced(id.getIncarnation(), id.getNumber())));
        }
      }
    }
    report
        .setFileCount(report.getFileCount() + referencedPaths.size())
        .setUnreferencedFileCount(report.getUnreferencedFileCount() + lengthsByPath.size());
  }

  private void checkSealedLog(ServerSnapshot server) {
    Predicate<Catalog> isPending =
        catalog -> {
          CatalogServer current = catalog.findServer(server.getAddress().getIncarnation());
          return current != null && !current.isRetired();
        };
    for (LogExtent extent : server.getDeath().getLog().getExtentsList()) {
      report.setFileCount(report.getFileCount() + 1);
      String path = extent.getPath();
      try (ReadableFile file = PrefixCopy.openExtentFile(fileStore, path)) {
        if (file.getLength() < extent.getLength()) {
          problems.add(
              new Problem(describeMismatch(path, file.getLength(), extent.getLength()), isPending));
        }
      } catch (IOException e) {
        problems.add(new Problem("file=" + path + " cannot be opened: " + e, isPending));
      }
    }
  }

  /** {@code length} is negative for a missing file. */
  private static String describeMismatch(String path, long length, long expectedLength) {
    return length < 0
        ? "file=" + path + " is missing"
        : "file=" + path + " has length=" + length + ", expected " + expectedLength;
  }

  private CheckReport createReport(Catalog catalog) {
    List<String> descriptions =
        problems.stream()
            .filter(problem -> problem.isCurrent.test(catalog))
            .map(Problem::description)
            .toList();
    return report
        .setProblemCount(descriptions.size())
        .addAllProblems(
            descriptions.subList(0, Math.min(descriptions.size(), MAX_LISTED_PROBLEM_COUNT)))
        .build();
  }
}
