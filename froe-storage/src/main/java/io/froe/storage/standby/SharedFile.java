package io.froe.storage.standby;

import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** A scratch file that is deleted when its last reference is released. Thread-safe. */
final class SharedFile {
  /** Unique within the process. */
  final long id;

  final ScratchFile file;
  private final Executor deleteExecutor;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SharedFile(long id, ScratchFile file, Executor deleteExecutor) {
    this.id = id;
    this.file = file;
    this.deleteExecutor = deleteExecutor;
  }

  void retainFile() {
    referenceCount.incrementAndGet();
  }

  boolean isReleased() {
    return referenceCount.get() == 0;
  }

  /** Never blocks. */
  void releaseFile() {
    if (referenceCount.decrementAndGet() == 0) {
      deleteExecutor.execute(file::delete);
    }
  }
}
