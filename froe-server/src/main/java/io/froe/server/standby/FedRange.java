package io.froe.server.standby;

import io.froe.protocol.DataFile;
import io.froe.protocol.DataFileList;
import io.froe.protocol.StandbyRange;
import io.froe.storage.range.Range;
import io.froe.storage.range.state.FlushProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What an owner has sent of one range. Confined to the thread of {@link StandbyFeed}. */
final class FedRange {
  final Range range;

  /** That of the standby, and during a move also that of its successor. */
  final List<Subscription> subscriptions = new ArrayList<>(2);

  /** No acknowledged record that the feed has passed has a higher counter. */
  long lastCounter;

  /** The range's part in one stream. */
  final class Subscription {
    final FeedStream stream;

    /**
     * The edits up to this counter were never sent, so the standby counts once they are flushed.
     */
    long startCounter = lastCounter;

    private List<DataFile> sentFiles = List.of();

    private Subscription(FeedStream stream) {
      this.stream = stream;
    }

    FedRange getRange() {
      return FedRange.this;
    }

    boolean isReady() {
      return stream.isConfirmed() && range.getFlushProgress().flushedCounter() >= startCounter;
    }

    void leaveStream() {
      subscriptions.remove(this);
      stream.subscriptions.remove(this);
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

  FedRange(Range range) {
    this.range = range;
    skipAssignedEdits();
  }

  /** Continues after the last assigned counter, which no skipped record exceeds. */
  void skipAssignedEdits() {
    lastCounter = range.getFlushProgress().lastCounter();
    subscriptions.forEach(subscription -> subscription.startCounter = lastCounter);
  }

  void joinStream(FeedStream stream) {
    Subscription subscription = new Subscription(stream);
    subscriptions.add(subscription);
    stream.subscriptions.add(subscription);
  }

  void leaveStreams() {
    List.copyOf(subscriptions).forEach(Subscription::leaveStream);
  }

  void sendBlock(byte[] block, int length) throws IOException {
    for (Subscription subscription : subscriptions) {
      subscription.stream.bundle.addBlock(block, length);
    }
  }
}
