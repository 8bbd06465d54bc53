package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.edit.UnpackingSource;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The data files that a catalog neither refers to nor proves to be garbage, so that a later record
 * may have committed them. Blocks.
 */
final class UnknownDataFiles {
  private final Map<String, Long> lengthsByPath = new TreeMap<>();
  private final FileStore fileStore;

  /** Lists the data directories under each of {@code roots}, except the skipped ones. */
  UnknownDataFiles(
      FileStore fileStore, Catalog catalog, Iterable<String> roots, Set<Long> skippedIncarnations)
      throws IOException {
    this.fileStore = fileStore;
    for (String root : roots) {
      for (FileEntry entry : fileStore.listIfPresent(root + StorePaths.DATA_ROOT)) {
        long incarnation = StorePaths.parseIncarnation(entry.name()).orElse(0);
        if (skippedIncarnations.contains(incarnation)) {
          continue;
        }
        String directory = root + StorePaths.getDataDirectory(incarnation);
        for (FileEntry file : fileStore.listIfPresent(directory)) {
          OptionalLong number = StorePaths.parseDataFileNumber(file.name());
          if (number.isPresent()
              && !catalog.isFileReferenced(incarnation, number.getAsLong())
              && !catalog.isFileGarbage(incarnation, number.getAsLong())) {
            lengthsByPath.put(directory + "/" + file.name(), file.length());
          }
        }
      }
    }
  }

  Set<String> getPaths() {
    return lengthsByPath.keySet();
  }

  /** Reports each file that has an edit of {@code firstLostEpoch} or a later epoch. */
  void scanFiles(
      Environment environment, Executor executor, long firstLostEpoch, Consumer<String> onProblem)
      throws IOException {
    BlockCache cache = new BlockCache(environment, Settings.DEFAULTS);
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    for (String path : getPaths()) {
      Runnable scan =
          () -> {
            if (hasLostEdit(cache, path, firstLostEpoch)) {
              onProblem.accept(
                  "file=%s has edits of a range that was assigned after mirror_index, which are lost"
                      .formatted(getOriginalPath(path)));
            }
          };
      scans.add(CompletableFuture.runAsync(scan, executor));
    }
    environment.await(CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns {@code path} without the evidence directory of an earlier restore. */
  static String getOriginalPath(String path) {
    return path.substring(path.lastIndexOf(StorePaths.DATA_ROOT + "/"));
  }

  private boolean hasLostEdit(BlockCache cache, String path, long firstLostEpoch) {
    long length = lengthsByPath.getOrDefault(path, 0L);
    if (length == 0) {
      return false;
    }
    try (SsTable table = new SsTable(cache, fileStore, path, length);
        CellCursor cursor = new UnpackingSource(table).openCursor(ReadMode.SEQUENTIAL)) {
      for (Entry entry = cursor.seek(SeekKeys.beforeAll()); entry != null; entry = cursor.next()) {
        if (entry.getEpoch() >= firstLostEpoch) {
          return true;
        }
      }
      return table.getRangeEdits(ReadMode.BLOCKING).toList().stream()
          .anyMatch(edit -> edit.getSequence().epoch() >= firstLostEpoch);
    } catch (IOException e) {
      // An interrupted flush or compaction leaves a file without a footer, which proves no loss.
      return false;
    }
  }
}
