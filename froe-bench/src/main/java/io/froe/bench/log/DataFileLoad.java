package io.froe.bench.log;

import io.froe.bench.load.LatencyLog;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Reads blocks of data files that are spread over all DataNodes, one read at a time. */
final class DataFileLoad {
  private static final int FILE_COUNT = 24;
  private static final int READ_BYTES = 16 << 10;
  private static final long PAUSE_NANOS = 10_000_000;

  private final byte[] content = new byte[READ_BYTES];
  private final List<ReadableFile> files = new ArrayList<>();

  DataFileLoad(FileStore store) throws IOException {
    new SplittableRandom().nextBytes(content);
    store.createDirectories("/data");
    for (int index = 0; index < FILE_COUNT; index++) {
      WritableFile output = store.createDataFile("/data/" + index);
      output.write(content, 0, content.length);
      output.close();
      files.add(store.openFile("/data/" + index));
    }
  }

  /** Reads until {@code endNanos}, and returns the number of reads. */
  long readFiles(long endNanos, LatencyLog latencies) throws IOException {
    byte[] buffer = new byte[READ_BYTES];
    int readCount = 0;
    while (System.nanoTime() - endNanos < 0) {
      long startNanos = System.nanoTime();
      files.get(readCount++ % FILE_COUNT).readFully(0, buffer, 0, READ_BYTES);
      latencies.recordRequest(startNanos, 1, 0);
      if (!Arrays.equals(buffer, content)) {
        throw new IOException("a read of a data file returned wrong bytes");
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    return readCount;
  }
}
