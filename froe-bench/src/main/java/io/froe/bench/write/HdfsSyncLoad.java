package io.froe.bench.write;

import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.WritableFile;
import io.froe.storage.filestore.HdfsFileStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Syncs one log file without a table server: the lower bound of a write's latency. One thread. */
final class HdfsSyncLoad implements Closeable {
  private static final String PATH = "/bench-sync";
  private static final int MAX_FILE_BYTES = 256 << 20;
  private static final byte[] CHUNK = new byte[512];

  private final FileStore store;
  private final WritableFile file;

  HdfsSyncLoad(Settings settings) throws IOException {
    store = HdfsFileStore.connect(settings);
    file = store.createLogFile(PATH, MAX_FILE_BYTES, Set.of());
  }

  /** Blocks until one more chunk is synced on three replicas, and returns a completed count. */
  CompletableFuture<Integer> syncChunk() {
    try {
      file.write(CHUNK, 0, CHUNK.length);
      file.sync();
      return CompletableFuture.completedFuture(1);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
    store.delete(PATH);
  }
}
