package io.froe.hdfs.client;

import java.io.IOException;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * Observes the NameNode calls of a close or a rename, to find whether it needs a confirmation.
 *
 * <p>The NameNode responds to the first attempt of such a write after it has synced the edit. It
 * answers a retry from memory, and a failover can then undo the write. Confined to one thread.
 */
final class FinalWrite {
  private static final ThreadLocal<@Nullable FinalWrite> CURRENT = new ThreadLocal<>();

  private boolean hasSucceeded;
  private boolean hasFailedAttempt;

  private FinalWrite() {}

  /** Runs {@code write} on this thread, and returns true if its edit is known to be durable. */
  static boolean runWrite(InvocationRaisingIOE write) throws IOException {
    FinalWrite observer = new FinalWrite();
    CURRENT.set(observer);
    try {
      write.apply();
    } finally {
      CURRENT.remove();
    }
    return observer.hasSucceeded && !observer.hasFailedAttempt;
  }

  /** Returns null outside {@link #runWrite}. */
  static @Nullable FinalWrite getCurrent() {
    return CURRENT.get();
  }

  void recordSuccess() {
    hasSucceeded = true;
  }

  void recordFailedAttempt() {
    hasFailedAttempt = true;
  }
}
