package io.froe.server.standby;

import io.froe.protocol.ServerAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the servers that should be an owner's standbys. A change costs flushes, and each server
 * that leaves shifts the order of the candidates for many owners. So a member stays, unless a
 * preferred candidate has recently appeared, such as a restarted server. Not thread-safe.
 */
final class MemberSelector {
  /** Long enough for a whole rack to start, after which the order of the candidates is final. */
  static final Duration ADMISSION_PERIOD = Duration.ofMinutes(5);

  private final int maxSize;
  private Map<Long, Long> appearanceNanosByIncarnation = Map.of();
  private Map<Long, ServerAddress> membersByIncarnation = Map.of();

  MemberSelector(int maxSize) {
    this.maxSize = maxSize;
  }

  /** Returns at most {@code maxSize} of {@code candidates}, which has the preferred ones first. */
  List<ServerAddress> selectMembers(List<ServerAddress> candidates, long nowNanos) {
    Map<Long, Long> appearances = new HashMap<>();
    Map<Long, ServerAddress> members = new LinkedHashMap<>();
    for (int index = 0; index < candidates.size(); index++) {
      long incarnation = candidates.get(index).getIncarnation();
      long appearanceNanos = appearanceNanosByIncarnation.getOrDefault(incarnation, nowNanos);
      appearances.put(incarnation, appearanceNanos);
      if (membersByIncarnation.containsKey(incarnation)
          || (index < maxSize && nowNanos - appearanceNanos < ADMISSION_PERIOD.toNanos())) {
        addMember(members, candidates.get(index));
      }
    }
    candidates.forEach(candidate -> addMember(members, candidate));
    appearanceNanosByIncarnation = appearances;
    membersByIncarnation = members;
    return List.copyOf(members.values());
  }

  private void addMember(Map<Long, ServerAddress> members, ServerAddress candidate) {
    if (members.size() < maxSize) {
      members.putIfAbsent(candidate.getIncarnation(), candidate);
    }
  }
}
