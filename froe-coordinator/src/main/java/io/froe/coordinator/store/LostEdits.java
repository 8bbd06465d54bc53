package io.froe.coordinator.store;

import com.google.protobuf.ByteString;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.catalog.CatalogTable;
import io.froe.coordinator.catalog.RangeChanges;
import io.froe.log.copy.PrefixCopy;
import io.froe.log.read.LogReader;
import io.froe.protocol.LogExtent;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.storage.edit.EditReader;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Finds the logged edits that a catalog would not replay, because the records that assigned their
 * epochs or created their families are lost. Thread-safe; blocks.
 */
public final class LostEdits {
  /** The edits of one epoch, with the lowest and the highest key of their rows. */
  public record Epoch(
      long incarnation, long epoch, long editCount, ByteString firstKey, ByteString lastKey) {
    private Epoch mergeWith(Epoch other) {
      return new Epoch(
          incarnation,
          epoch,
          Math.max(editCount, other.editCount),
          Collections.min(List.of(firstKey, other.firstKey), RangeChanges.KEY_ORDER),
          Collections.max(List.of(lastKey, other.lastKey), RangeChanges.KEY_ORDER));
    }
  }

  final NavigableMap<Long, Epoch> epochsByNumber = new ConcurrentSkipListMap<>();
  final Set<String> filePaths = new ConcurrentSkipListSet<>();

  private final Map<Long, TableDescriptor> tablesByEpoch = new HashMap<>();
  private final FileStore fileStore;
  private final long firstLostEpoch;
  private final Consumer<String> onProblem;

  LostEdits(FileStore fileStore, long firstLostEpoch, Consumer<String> onProblem) {
    this.fileStore = fileStore;
    this.firstLostEpoch = firstLostEpoch;
    this.onProblem = onProblem;
  }

  /** Reads every log that {@code catalog} has not retired. */
  void scanLogs(Environment environment, Executor executor, Catalog catalog) throws IOException {
    for (CatalogTable table : catalog.getTables()) {
      table
          .getRanges()
          .forEach(range -> tablesByEpoch.put(range.getEpoch(), table.getDescriptor()));
    }
    List<CompletableFuture<Void>> scans = new ArrayList<>();
    for (CatalogServer server : catalog.getServers()) {
      if (server.isDead()) {
        for (LogExtent extent : server.getDeath().getLog().getExtentsList()) {
          scans.add(CompletableFuture.runAsync(() -> checkExtent(extent), executor));
        }
      }
    }
    for (FileEntry log : fileStore.listIfPresent(StorePaths.LOG_ROOT)) {
      long incarnation = StorePaths.parseIncarnation(log.name()).orElse(0);
      CatalogServer server = catalog.findServer(incarnation);
      if (server == null ? catalog.isLogGarbage(incarnation) : server.hasSealedLog()) {
        continue;
      }
      String directory = StorePaths.LOG_ROOT + "/" + log.name();
      for (String path : PrefixCopy.listReadPaths(fileStore, directory)) {
        scans.add(CompletableFuture.runAsync(() -> scanFile(incarnation, path), executor));
      }
    }
    environment.await(CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new)));
  }

  private void checkExtent(LogExtent extent) {
    try {
      // The replicas of a deleted file stay readable by its locator only until their collection.
      LogReader.read(
          fileStore,
          extent.toBuilder().clearLocator().build(),
          0,
          extent.getLength(),
          (bytes, offset, length) -> {});
    } catch (IOException e) {
      if (!(e instanceof FileNotFoundException)) {
        filePaths.add(extent.getPath());
      }
      onProblem.accept(
          "file=%s of a sealed log is unreadable, so its recovery will block: %s"
              .formatted(extent.getPath(), e.getMessage()));
    }
  }

  private void checkFamilies(EditReader edit, String path) {
    TableDescriptor table = tablesByEpoch.get(edit.getEpoch());
    for (; table != null && edit.hasNextEntry(); edit.skipNextEntry()) {
      if (edit.getNextFamilyId() > table.getLastFamilyId()) {
        onProblem.accept(
            "file=%s has writes to a family of table=%s that was created after mirror_index, which are lost"
                .formatted(path, table.getName()));
        filePaths.add(path);
      }
    }
  }

  private void scanFile(long incarnation, String path) {
    EditReader edit = new EditReader();
    try {
      LogReader.readUnsealed(
          fileStore,
          path,
          0,
          (bytes, offset, length) -> {
            edit.reset(bytes, offset, length);
            checkFamilies(edit, path);
            if (edit.getEpoch() >= firstLostEpoch) {
              ByteString key = ByteString.copyFrom(bytes, edit.getRowOffset(), edit.getRowLength());
              // Counters are dense, so the highest is the number of edits, however often each is
              // logged.
              epochsByNumber.merge(
                  edit.getEpoch(),
                  new Epoch(incarnation, edit.getEpoch(), edit.getCounter(), key, key),
                  Epoch::mergeWith);
              filePaths.add(path);
            }
          });
    } catch (IOException e) {
      filePaths.add(path);
      onProblem.accept(
          "file="
              + path
              + " may hold more lost edits, because it cannot be read to its end: "
              + e.getMessage());
    }
  }
}
