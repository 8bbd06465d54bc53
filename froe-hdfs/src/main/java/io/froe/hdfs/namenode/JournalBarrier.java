package io.froe.hdfs.namenode;

import java.io.IOException;
import java.lang.reflect.Method;
import org.apache.hadoop.hdfs.server.namenode.FSEditLog;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode.OperationCategory;
import org.apache.hadoop.hdfs.util.RwLockMode;

/**
 * Withholds the response to an RPC until a later edit is synced. The JournalNodes accept that edit
 * only if no successor existed when the response was computed, and only after all earlier edits.
 * Thread-safe.
 */
final class JournalBarrier {
  private static final long UNCHANGED_TIME = -1;

  private final FSNamesystem namesystem;

  /** Unlike {@code setTimes}, it needs no permission and works in safe mode. */
  private final Method logTimesMethod;

  JournalBarrier(FSNamesystem namesystem) {
    this.namesystem = namesystem;
    try {
      logTimesMethod =
          FSEditLog.class.getDeclaredMethod("logTimes", String.class, long.class, long.class);
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("this version of Hadoop is not supported", e);
    }
    logTimesMethod.setAccessible(true);
  }

  /**
   * Logs an edit without an effect for the RPC of this thread. HDFS releases the thread, and sends
   * the result or exception after the sync. It ends the process if the sync fails.
   */
  void confirmResponse() throws IOException {
    namesystem.writeLock(RwLockMode.FS);
    try {
      namesystem.checkOperation(OperationCategory.WRITE);
      logTimesMethod.invoke(namesystem.getEditLog(), "/", UNCHANGED_TIME, UNCHANGED_TIME);
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot log the edit that confirms a response", e);
    } finally {
      namesystem.writeUnlock(RwLockMode.FS, "confirmResponse");
    }
    namesystem.getEditLog().logSync();
  }
}
