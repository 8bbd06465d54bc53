package io.froe.storage.wal;

import io.froe.protocol.LogExtent;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the files of an unsealed log whose content is already final. It fences nothing. */
public final class ClosedExtents {
  private ClosedExtents() {}

  /** Passes on each closed file whose length a closed successor records, oldest first. Blocks. */
  public static void findExtents(
      Environment environment,
      FileStore fileStore,
      String directory,
      long firstFileNumber,
      Consumer<LogExtent> consumer)
      throws IOException {
    Set<Long> unlinkedNumbers = new HashSet<>();
    for (String name : fileStore.listClosedFiles(directory)) {
      long number = LogFileNames.parseFileNumber(name).orElse(-1);
      FencedFile file = new FencedFile(environment, fileStore, directory, number);
      if (number < firstFileNumber) {
        continue;
      }
      unlinkedNumbers.add(number);
      FileLink link = file.readPreamble(/* isClosed= */ true).link();
      if (link != null && unlinkedNumbers.remove(link.fileNumber())) {
        new FencedFile(environment, fileStore, directory, link.fileNumber())
            .createExtent(link.acknowledged())
            .ifPresent(consumer);
      }
    }
  }
}
