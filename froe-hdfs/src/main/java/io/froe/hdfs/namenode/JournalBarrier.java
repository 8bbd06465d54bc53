package io.froe.hdfs.namenode;

import io.froe.hdfs.extension.HadoopInternals;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode.OperationCategory;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.apache.hadoop.ipc.Server;

/**
 * Withholds the response to an RPC until a later edit is synced. The JournalNodes accept that edit
 * only if no successor existed when the response was computed, and only after all earlier edits.
 * Thread-safe.
 */
final class JournalBarrier {
  private static final long UNCHANGED_TIME = -1;

  private final FSNamesystem namesystem;

  JournalBarrier(FSNamesystem namesystem) {
    this.namesystem = namesystem;
  }

  /**
   * Logs an edit without an effect for the RPC of this thread. HDFS releases the thread, and sends
   * the result or exception after the sync. It ends the process if the sync fails.
   */
  void confirmResponse() throws IOException {
    if (hasUnsyncedEdit()) {
      return;
    }
    // The edit changes nothing, so the lock only excludes a roll and a change of the HA state.
    namesystem.readLock(RwLockMode.FS);
    try {
      namesystem.checkOperation(OperationCategory.WRITE);
      // Unlike setTimes, this needs no permission and works in safe mode.
      HadoopInternals.LOG_TIMES.invokeMethod(
          namesystem.getEditLog(), "/", UNCHANGED_TIME, UNCHANGED_TIME);
    } finally {
      namesystem.readUnlock(RwLockMode.FS, "confirmResponse");
    }
    namesystem.getEditLog().logSync();
  }

  /**
   * Returns whether the response already waits for an edit of this RPC. HDFS logs that edit under
   * the lock under which it computes the result, or later.
   */
  private static boolean hasUnsyncedEdit() {
    Server.Call call = Server.getCurCall().get();
    return call != null
        && ((AtomicInteger) HadoopInternals.RESPONSE_WAIT_COUNT.readValue(call)).get() > 1;
  }
}
