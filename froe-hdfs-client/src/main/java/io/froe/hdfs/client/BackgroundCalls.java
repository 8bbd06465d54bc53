package io.froe.hdfs.client;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ipc.CallerContext;
import org.jspecify.annotations.Nullable;

/**
 * Marks the NameNode calls that no recovery waits for, such as those of flushes. Froe's NameNode
 * serves all others first, and one of an earlier release ignores the mark.
 */
public final class BackgroundCalls {
  /** The mark, in Hadoop's RPC header. */
  public static final CallerContext CONTEXT = new CallerContext.Builder("froe-background").build();

  /** If true, a client marks all its calls. */
  public static final String CONFIGURATION_KEY = "froe.background-calls";

  private BackgroundCalls() {}

  public static boolean isMarked(@Nullable CallerContext context) {
    return context != null && CONTEXT.getContext().equals(context.getContext());
  }

  static boolean isEnabled(Configuration configuration) {
    return configuration.getBoolean(CONFIGURATION_KEY, false);
  }
}
