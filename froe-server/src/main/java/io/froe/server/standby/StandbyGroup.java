package io.froe.server.standby;

import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.storage.standby.StandbySettings;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bounded set of an owner's standbys. A member stays until it fails or is no candidate, because
 * a range that changes its standby needs a flush. Confined to the thread of {@link StandbyFeed}.
 */
final class StandbyGroup {
  private static final Logger logger = LoggerFactory.getLogger(StandbyGroup.class);
  private static final Duration EXCLUSION_TIME = Duration.ofSeconds(20);

  private final Environment environment;
  private final int maxSize;
  private final MemoryBudget budget;
  private final Function<ServerAddress, FeedStream> streamFactory;
  private final Map<Long, FeedStream> streamsByStandby = new LinkedHashMap<>();
  private final Map<Long, Long> failureNanosByStandby = new HashMap<>();

  StandbyGroup(
      Environment environment,
      Settings settings,
      MemoryBudget budget,
      Function<ServerAddress, FeedStream> streamFactory) {
    this.environment = environment;
    this.streamFactory = streamFactory;
    maxSize = settings.get(StandbySettings.GROUP_SIZE);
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
        removeMember(stream, failure);
      }
    }
    // A slow standby must not take the memory of the records for all others.
    long maxQueuedBytes = budget.getLimitBytes() / 2;
    while (getStreams().stream().mapToLong(FeedStream::getQueuedBytes).sum() > maxQueuedBytes) {
      removeMember(
          Collections.max(getStreams(), Comparator.comparingLong(FeedStream::getQueuedBytes)),
          "the unconfirmed updates exceed maxQueuedBytes=" + maxQueuedBytes);
    }
    failureNanosByStandby.keySet().retainAll(incarnations);
    for (ServerAddress candidate : candidates) {
      Long failureNanos = failureNanosByStandby.get(candidate.getIncarnation());
      if (streamsByStandby.size() < maxSize
          && (failureNanos == null
              || environment.getMonotonicNanos() - failureNanos > EXCLUSION_TIME.toNanos())) {
        streamsByStandby.computeIfAbsent(
            candidate.getIncarnation(), key -> streamFactory.apply(candidate));
      }
    }
  }

  /** Adds the range to the member with the fewest. One that has failed must first have answered. */
  void assignRange(FedRange range) {
    streamsByStandby.values().stream()
        .filter(
            stream ->
                stream.isConfirmed()
                    || !failureNanosByStandby.containsKey(stream.standby.getIncarnation()))
        .min(Comparator.comparingInt(stream -> stream.ranges.size()))
        .ifPresent(
            stream -> {
              stream.ranges.add(range);
              range.stream = stream;
            });
  }

  private void removeMember(FeedStream stream, String reason) {
    environment.reachProbe("standby.stream-closed");
    logger.info(
        "Replacing standby={} of rangeCount={}: {}",
        stream.standby.getName(),
        stream.ranges.size(),
        reason);
    streamsByStandby.remove(stream.standby.getIncarnation());
    failureNanosByStandby.put(stream.standby.getIncarnation(), environment.getMonotonicNanos());
    stream.closeStream();
  }
}
