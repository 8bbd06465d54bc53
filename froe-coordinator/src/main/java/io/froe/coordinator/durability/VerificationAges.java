package io.froe.coordinator.durability;

import io.froe.coordinator.store.EventLoop;
import io.froe.protocol.DurabilityReport;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.VerificationAge;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Keeps asking the storage nodes for their oldest verification. Confined to the event loop. */
final class VerificationAges {
  private static final Duration POLL_INTERVAL = Duration.ofMinutes(1);

  private final FileStore fileStore;
  private final EventLoop loop;
  private final Executor executor;
  private Map<String, Optional<VerificationAge>> agesByNode = Map.of();
  private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);

  VerificationAges(FileStore fileStore, EventLoop loop, Executor executor) {
    this.fileStore = fileStore;
    this.loop = loop;
    this.executor = executor;
  }

  void startPolls() {
    loop.scheduleRepeatedly(POLL_INTERVAL, this::pollAges);
  }

  /** Completes on the event loop, unless it fails. */
  CompletableFuture<Void> pollAges() {
    if (poll.isDone()) {
      poll =
          Environment.submitTask(executor, fileStore::listVerificationAges)
              .thenAcceptAsync(ages -> agesByNode = ages, loop);
    }
    return poll;
  }

  void addAges(DurabilityReport.Builder report) {
    agesByNode.forEach(
        (node, age) -> {
          if (age.isEmpty()) {
            report.addVerificationUnknownNodes(node);
            return;
          }
          report.setMaxVerificationAgeSeconds(
              Math.max(report.getMaxVerificationAgeSeconds(), age.get().maxAge().toSeconds()));
          if (age.get().isOverdue()) {
            report.addVerificationOverdueNodes(node);
          }
        });
  }
}
