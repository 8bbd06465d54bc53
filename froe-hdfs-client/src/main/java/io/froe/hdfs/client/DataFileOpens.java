package io.froe.hdfs.client;

import java.io.IOException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.CallerContext;
import org.jspecify.annotations.Nullable;

/**
 * Marks the NameNode calls that locate the blocks of data files. Froe's NameNode serves them after
 * unmarked calls, and before {@link BackgroundCalls}, because a read may wait for one.
 */
public final class DataFileOpens {
  /** The mark, in Hadoop's RPC header. */
  public static final CallerContext CONTEXT = new CallerContext.Builder("froe-open").build();

  private DataFileOpens() {}

  public static boolean isMarked(@Nullable CallerContext context) {
    return context != null && CONTEXT.getContext().equals(context.getContext());
  }

  static LocatedBlocks locateBlocks(DFSClient client, String path) throws IOException {
    CallerContext previousContext = CallerContext.getCurrent();
    CallerContext.setCurrent(CONTEXT);
    try {
      return client.getLocatedBlocks(path, 0, Long.MAX_VALUE);
    } finally {
      CallerContext.setCurrent(previousContext);
    }
  }
}
