package org.apache.hadoop.hdfs.qjournal.client;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.Futures;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.ListenableFuture;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.MoreExecutors;

/**
 * Bounds the time for which a NameNode counts the acknowledgments of an edit. A JournalNode that
 * has lost its disk waits that long, whatever either of them has for {@code
 * dfs.qjournal.write-txns.timeout.ms}. HDFS also extends that timeout by any pause of the NameNode.
 */
public final class AcknowledgmentLimit {
  /** The default of that key. Raising it needs a new cluster version. */
  public static final Duration MAX = Duration.ofSeconds(20);

  private AcknowledgmentLimit() {}

  /** Returns {@code acknowledgment}, or a failure if it arrives after {@link #MAX}. */
  static ListenableFuture<Void> rejectIfLate(
      ListenableFuture<Void> acknowledgment, Stopwatch sinceSend) {
    return Futures.transformAsync(
        acknowledgment,
        unused ->
            sinceSend.elapsed().compareTo(MAX) < 0
                ? Futures.immediateVoidFuture()
                : Futures.immediateFailedFuture(
                    new IOException(
                        "the acknowledgment took over "
                            + MAX.toSeconds()
                            + " s, so the other ones may be void")),
        MoreExecutors.directExecutor());
  }
}
