package io.froe.coordinator.store;

import io.froe.coordinator.store.MirrorLogs.LogId;
import io.froe.log.LogFileNames;
import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the NameNode calls for one open {@link MirrorLog} in the background, one update at a time:
 * it marks the log's end, and deletes what is superseded. Confined to the event loop.
 */
final class MirrorLogMaintainer {
  private static final Logger logger = LoggerFactory.getLogger(MirrorLogMaintainer.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /**
   * {@code firstFileNumber} is 0 while earlier logs are needed, {@code endIndex} without a mark.
   */
  private record Layout(long firstFileNumber, long endIndex) {}

  private final MirrorLogs logs;
  private final LogId id;
  private final Executor executor;
  private final EventLoop loop;
  private Layout actual = new Layout(0, 0);
  private Layout expected = actual;
  private boolean isUpdating;

  MirrorLogMaintainer(MirrorLogs logs, LogId id, Executor executor, EventLoop loop) {
    this.logs = logs;
    this.id = id;
    this.executor = executor;
    this.loop = loop;
  }

  /** Has {@code index} marked as the log's end; 0 removes the mark. */
  void setEndIndex(long index) {
    expected = new Layout(expected.firstFileNumber, index);
    startUpdate();
  }

  /** Has all earlier logs deleted, and this one's files below {@code fileNumber}. */
  void trimFiles(long fileNumber) {
    expected = new Layout(Math.max(expected.firstFileNumber, fileNumber), expected.endIndex);
    startUpdate();
  }

  private void startUpdate() {
    if (isUpdating || expected.equals(actual)) {
      return;
    }
    isUpdating = true;
    Layout source = actual;
    Layout target = expected;
    Environment.submitTask(executor, () -> updateLayout(source, target))
        .whenCompleteAsync(
            (layout, failure) -> {
              if (failure == null) {
                actual = layout;
                endUpdate();
              } else {
                logger.warn("Cannot update logDirectory={}: {}", id.getPath(), failure.toString());
                loop.schedule(RETRY_DELAY, this::endUpdate);
              }
            },
            loop);
  }

  private void endUpdate() {
    isUpdating = false;
    startUpdate();
  }

  private Layout updateLayout(Layout source, Layout target) throws IOException {
    if (target.endIndex != source.endIndex) {
      if (target.endIndex > 0) {
        logs.markEnd(id, target.endIndex);
      }
      if (source.endIndex > 0) {
        logs.deleteEndMark(id, source.endIndex);
      }
    }
    if (source.firstFileNumber == 0 && target.firstFileNumber > 0) {
      logs.deleteLogsBelow(id);
    }
    if (target.firstFileNumber > Math.max(source.firstFileNumber, LogFileNames.FIRST_FILE_NUMBER)) {
      logs.trimLog(id, target.firstFileNumber);
    }
    return target;
  }
}
