package io.froe.coordinator.assignment;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.froe.log.LogPositions;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.LogPosition;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SequenceNumber;
import io.froe.protocol.StandbyReport;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** The standbys of ranges, as the standbys' last heartbeats report them. Immutable. */
public final class StandbyIndex {
  private final ListMultimap<Long, Standby> standbysByEpoch =
      MultimapBuilder.hashKeys().arrayListValues(1).build();

  /** A server that has an epoch's edits after {@code baseCounter} and before {@code position}. */
  public record Standby(long incarnation, LogPosition position, long baseCounter) {
    /** Returns whether the range's files have all earlier edits of {@code epoch}. */
    public boolean coversRange(RangeDescriptor range, long epoch) {
      SequenceNumber flushed = range.getFlushedSequence();
      return baseCounter <= (flushed.getEpoch() == epoch ? flushed.getCounter() : 0);
    }
  }

  /** Indexes the reports about the owners that {@code isSelectedOwner} accepts. */
  public StandbyIndex(Map<Long, Heartbeat> heartbeatsByServer, LongPredicate isSelectedOwner) {
    heartbeatsByServer.forEach(
        (incarnation, heartbeat) -> {
          for (StandbyReport report : heartbeat.getStandbyReportsList()) {
            for (int i = 0;
                i < report.getEpochsCount() && isSelectedOwner.test(report.getOwner());
                i++) {
              standbysByEpoch.put(
                  report.getEpochs(i),
                  new Standby(incarnation, report.getPosition(), report.getBaseCounters(i)));
            }
          }
        });
  }

  boolean isEmpty() {
    return standbysByEpoch.isEmpty();
  }

  /** Returns a standby to which the owner still sends edits: during a move, a ready one. */
  public Optional<Standby> findCurrentStandby(RangeDescriptor range, Heartbeat ownerHeartbeat) {
    long epoch = range.getEpoch();
    Predicate<Standby> isFed =
        standby -> ownerHeartbeat.containsStandbyLagBytes(standby.incarnation);
    return findLatestStandby(epoch, isFed.and(standby -> standby.coversRange(range, epoch)))
        .or(() -> findLatestStandby(epoch, isFed));
  }

  /** Returns the best successor, which may be a replaced standby at an old position. */
  public Optional<Standby> findCoveringStandby(RangeDescriptor range, long epoch) {
    return findLatestStandby(epoch, standby -> standby.coversRange(range, epoch));
  }

  private Optional<Standby> findLatestStandby(long epoch, Predicate<Standby> condition) {
    return standbysByEpoch.get(epoch).stream()
        .filter(condition)
        .max(Comparator.comparing(Standby::position, LogPositions.ORDER));
  }
}
