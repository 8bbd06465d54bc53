package io.froe.server.standby;

import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.server.standby.FedRange.Subscription;
import io.froe.storage.standby.StandbySettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The streams to an owner's standbys, and which range uses which. A range that changes its standby
 * needs a flush, so ranges move one at a time, and keep the old standby until the new one is ready.
 * Confined to the thread of {@link StandbyFeed}.
 */
final class StandbyGroup {
  private static final Logger logger = LoggerFactory.getLogger(StandbyGroup.class);
  private static final Duration EXCLUSION_TIME = Duration.ofSeconds(20);
  private static final Duration MOVE_INTERVAL = Duration.ofSeconds(5);
  private static final Comparator<FeedStream> BY_RANGE_COUNT =
      Comparator.comparingInt(stream -> stream.subscriptions.size());

  private final Environment environment;
  private final MemberSelector selector;
  private final MemoryBudget budget;
  private final Function<ServerAddress, FeedStream> streamFactory;
  private final Map<Long, FeedStream> streamsByStandby = new LinkedHashMap<>();
  private final Map<Long, Long> failureNanosByStandby = new HashMap<>();

  /** The streams that may get ranges. The others end when their ranges have moved. */
  private List<FeedStream> members = List.of();

  private long nextMoveNanos;

  StandbyGroup(
      Environment environment,
      Settings settings,
      MemoryBudget budget,
      Function<ServerAddress, FeedStream> streamFactory) {
    this.environment = environment;
    this.streamFactory = streamFactory;
    selector = new MemberSelector(settings.get(StandbySettings.GROUP_SIZE));
    nextMoveNanos = environment.getMonotonicNanos();
    this.budget = budget;
  }

  List<FeedStream> getStreams() {
    return List.copyOf(streamsByStandby.values());
  }

  /** Closes the streams that cannot continue, and fills the group from {@code candidates}. */
  void updateMembers(List<ServerAddress> candidates) {
    Set<Long> incarnations =
        candidates.stream().map(ServerAddress::getIncarnation).collect(Collectors.toSet());
    for (FeedStream stream : getStreams()) {
      String failure =
          incarnations.contains(stream.standby.getIncarnation())
              ? stream.findFailure()
              : "it is no longer a candidate";
      if (failure != null) {
        closeStream(stream, failure);
      }
    }
    // A slow standby must not take the memory of the records for all others.
    long maxQueuedBytes = budget.getLimitBytes() / 2;
    while (getStreams().stream().mapToLong(FeedStream::getQueuedBytes).sum() > maxQueuedBytes) {
      closeStream(
          Collections.max(getStreams(), Comparator.comparingLong(FeedStream::getQueuedBytes)),
          "the unconfirmed updates exceed maxQueuedBytes=" + maxQueuedBytes);
    }
    failureNanosByStandby.keySet().retainAll(incarnations);
    long nowNanos = environment.getMonotonicNanos();
    members = new ArrayList<>();
    for (ServerAddress member :
        selector.selectMembers(
            candidates.stream().filter(candidate -> !isExcluded(candidate, nowNanos)).toList(),
            nowNanos)) {
      members.add(
          streamsByStandby.computeIfAbsent(
              member.getIncarnation(), key -> streamFactory.apply(member)));
    }
    streamsByStandby.values().removeIf(stream -> stream.isUnused() && !members.contains(stream));
  }

  /** Returns the member with the fewest ranges. One that has failed must first have answered. */
  Optional<FeedStream> findLeastUsedMember() {
    return members.stream()
        .filter(
            stream ->
                stream.isConfirmed()
                    || !failureNanosByStandby.containsKey(stream.standby.getIncarnation()))
        .min(BY_RANGE_COUNT);
  }

  /** Ends the last move and starts the next, once every standby is ready. */
  void rebalanceRanges() {
    long nowNanos = environment.getMonotonicNanos();
    if (nowNanos - nextMoveNanos < 0) {
      return;
    }
    nextMoveNanos = nowNanos + MOVE_INTERVAL.toNanos();
    List<Subscription> subscriptions =
        getStreams().stream().flatMap(stream -> stream.subscriptions.stream()).toList();
    if (!subscriptions.stream().allMatch(Subscription::isReady)) {
      return;
    }
    for (Subscription subscription : subscriptions) {
      if (subscription.getRange().subscriptions.size() > 1) {
        environment.reachProbe("standby.move-finished");
        subscription.getRange().subscriptions.get(0).leaveStream();
      }
    }
    members.stream().filter(FeedStream::isConfirmed).min(BY_RANGE_COUNT).ifPresent(this::startMove);
  }

  private void startMove(FeedStream destination) {
    FeedStream source =
        getStreams().stream()
            .filter(stream -> !members.contains(stream) && !stream.subscriptions.isEmpty())
            .findFirst()
            .orElse(Collections.max(members, BY_RANGE_COUNT));
    if (!members.contains(source)
        || source.subscriptions.size() > destination.subscriptions.size() + 1) {
      environment.reachProbe("standby.move-started");
      source.subscriptions.get(0).getRange().joinStream(destination);
    }
  }

  private boolean isExcluded(ServerAddress candidate, long nowNanos) {
    Long failureNanos = failureNanosByStandby.get(candidate.getIncarnation());
    return failureNanos != null && nowNanos - failureNanos <= EXCLUSION_TIME.toNanos();
  }

  private void closeStream(FeedStream stream, String reason) {
    environment.reachProbe("standby.stream-closed");
    logger.info(
        "Replacing standby={} of rangeCount={}: {}",
        stream.standby.getName(),
        stream.subscriptions.size(),
        reason);
    streamsByStandby.remove(stream.standby.getIncarnation());
    failureNanosByStandby.put(stream.standby.getIncarnation(), environment.getMonotonicNanos());
    stream.closeStream();
  }
}
