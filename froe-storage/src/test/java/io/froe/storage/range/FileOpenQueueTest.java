package io.froe.storage.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ForwardingFileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.Simulation;
import io.froe.storage.range.file.FileOpenQueue;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.sstable.SsTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FileOpenQueueTest {
  private static final String OMITTED_PATH = "/7";

  private final FileStore files = SimulatedHdfs.createInMemoryStore();
  private final List<Integer> batchSizes = new ArrayList<>();
  private final List<String> singlePaths = new ArrayList<>();

  private final FileStore countingStore =
      new ForwardingFileStore(files) {
        @Override
        public Map<String, ReadableFile> openDataFiles(List<String> paths) throws IOException {
          batchSizes.add(paths.size());
          Map<String, ReadableFile> filesByPath = new HashMap<>();
          for (String path : paths) {
            if (!path.equals(OMITTED_PATH)) {
              filesByPath.put(path, files.openFile(path));
            }
          }
          return filesByPath;
        }

        @Override
        public ReadableFile openSelfCheckedFile(String path) throws IOException {
          singlePaths.add(path);
          return files.openFile(path);
        }
      };

  @Test
  void opensOnlyOmittedFilesAndThoseOfAnotherLengthAlone() throws IOException {
    try (Simulation simulation = new Simulation(1)) {
      BlockCache cache = new BlockCache(simulation.createProcess("server"), Settings.DEFAULTS);
      List<Runnable> tasks = new ArrayList<>();
      FileOpenQueue queue = new FileOpenQueue(countingStore, tasks::add, SsTable::openFile);
      for (int index = 0; index < 250; index++) {
        WritableFile file = files.createDataFile("/" + index);
        file.write(new byte[8], 0, 8);
        file.close();
        queue.addTable(new SsTable(cache, countingStore, "/" + index, index == 120 ? 9 : 8));
      }

      tasks.forEach(Runnable::run);

      assertThat(batchSizes).containsExactly(100, 100, 50);
      assertThat(singlePaths).containsExactly(OMITTED_PATH, "/120");
    }
  }
}
