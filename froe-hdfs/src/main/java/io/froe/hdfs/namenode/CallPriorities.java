package io.froe.hdfs.namenode;

import io.froe.hdfs.client.BackgroundCalls;
import io.froe.hdfs.client.DataFileOpens;
import java.util.Map;
import org.apache.hadoop.ipc.FairCallQueue;
import org.apache.hadoop.ipc.ProcessingDetails;
import org.apache.hadoop.ipc.RpcScheduler;
import org.apache.hadoop.ipc.Schedulable;

/**
 * Puts {@link DataFileOpens} and {@link BackgroundCalls} in a queue each, so that the calls of logs
 * and of the catalog pass both, and opens pass all flushes. Hadoop creates it by reflection.
 * Thread-safe.
 */
public final class CallPriorities implements RpcScheduler {
  /** Returns the Hadoop properties of a NameNode that listens on {@code port}. */
  public static Map<String, String> getDefaults(int port) {
    String prefix = "ipc." + port + ".";
    return Map.of(
        prefix + "callqueue.impl",
        FairCallQueue.class.getName(),
        prefix + "scheduler.impl",
        CallPriorities.class.getName(),
        prefix + "scheduler.priority.levels",
        "3",
        prefix + "faircallqueue.multiplexer.weights",
        // An empty queue passes its turn to the next one.
        "45,1,2",
        // For each handler. A full queue would stop the reading of all calls.
        "ipc.server.handler.queue.size",
        "12288");
  }

  @Override
  public int getPriorityLevel(Schedulable call) {
    if (BackgroundCalls.isMarked(call.getCallerContext())) {
      return 2;
    }
    return DataFileOpens.isMarked(call.getCallerContext()) ? 1 : 0;
  }

  @Override
  public boolean shouldBackOff(Schedulable call) {
    return false;
  }

  @Override
  public void addResponseTime(String name, Schedulable call, ProcessingDetails details) {}

  @Override
  public void stop() {}
}
