package io.froe.server.hosting;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.storage.range.Range;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replays the pending logs of newly assigned ranges. Thread-safe; never blocks. */
public interface Replayer {
  /**
   * Queues a replay that ends in {@link Range#completeReplay}. For a range that already serves, it
   * only notes the logs, from which a damaged run is replayed again.
   */
  void queueReplay(Range range, RangeDescriptor descriptor, Map<Long, SealedLog> logsByIncarnation);

  /**
   * Queues the replay of a range that is not assigned yet, as far as {@code logsByIncarnation}
   * allows. Its assignment takes the replay over if it needs exactly the same edits.
   */
  void prepareReplay(RangeDescriptor descriptor, Map<Long, SealedLog> logsByIncarnation);

  /** Starts the queued replays together, so that they share each fetch. */
  void startReplays();

  /** Stops waiting for the pieces on a server that the coordinator has fenced. */
  void removeWorker(long incarnation);

  void prioritizeReplay(Range range);

  void cancelReplay(Range range);

  /** Returns why the replay cannot end, or null. */
  @Nullable String getBlockingError(Range range);
}
