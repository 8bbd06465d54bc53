package io.froe.server.standby;

import io.froe.protocol.DataFile;
import io.froe.protocol.DataFileList;
import io.froe.protocol.StandbyRange;
import io.froe.storage.range.Range;
import io.froe.storage.range.state.FlushProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an owner has sent of one range. Confined to the thread of {@link StandbyFeed}. */
final class FedRange {
  final Range range;
  @Nullable FeedStream stream;

  /** No acknowledged record that the feed has passed has a higher counter. */
  long lastCounter;

  /** The edits up to this counter were never sent, so the standby counts once they are flushed. */
  long startCounter;

  private List<DataFile> sentFiles = List.of();

  FedRange(Range range) {
    this.range = range;
    skipAssignedEdits();
  }

  /** Continues after the last assigned counter, which no skipped record exceeds. */
  void skipAssignedEdits() {
    lastCounter = range.getFlushProgress().lastCounter();
    startCounter = lastCounter;
  }

  void leaveStream() {
    stream = null;
    sentFiles = List.of();
  }

  StandbyRange describeRange() {
    FlushProgress progress = range.getFlushProgress();
    StandbyRange.Builder update =
        StandbyRange.newBuilder()
            .setEpoch(range.getEpoch())
            .setBaseCounter(Math.max(startCounter, progress.flushedCounter()))
            .setLastCounter(lastCounter);
    if (!progress.files().equals(sentFiles)) {
      sentFiles = progress.files();
      update.setFiles(DataFileList.newBuilder().addAllFiles(sentFiles));
    }
    return update.build();
  }
}
