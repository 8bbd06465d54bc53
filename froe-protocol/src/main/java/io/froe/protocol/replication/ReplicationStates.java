package io.froe.protocol.replication;

import io.froe.protocol.Replication;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.ReplicationSummary;

/** Derives what an operator sees from the state of one site. */
public final class ReplicationStates {
  /** The state of the replica, as either site knows it. */
  public enum PairState {
    COPYING,
    STREAMING,
    /** A planned switch has started. */
    SWITCHING,
    /** The replica cannot continue without a new copy. */
    BROKEN
  }

  private ReplicationStates() {}

  public static boolean isPrimary(Replication replication) {
    return replication.getState() == Replication.State.PRIMARY
        || replication.getState() == Replication.State.DRAINING;
  }

  /** Returns whether the table is a former primary that still saves and replaces its rows. */
  public static boolean isRejoining(Replication replication) {
    return replication.getRejoin().hasStartPosition();
  }

  /**
   * Returns whether the table is a former primary that keeps its own schema and rows, because its
   * successor uses or can use one of its family IDs for another family.
   */
  public static boolean hasFamilyConflict(Replication replication) {
    return replication.getState() == Replication.State.COPYING
        && replication.getHasLostEdits()
        && replication.getSourceFamilyVersion() == 0;
  }

  public static PairState findPairState(ReplicationStatus status) {
    ReplicationSummary summary = status.getSummary();
    if (summary.getIsBroken()) {
      return PairState.BROKEN;
    }
    return switch (status.getTable().getReplication().getState()) {
      case DRAINING, PROMOTING -> PairState.SWITCHING;
      case STREAMING -> PairState.STREAMING;
      case PRIMARY -> isReplicaCopying(status) ? PairState.COPYING : PairState.STREAMING;
      case COPYING, STATE_UNSPECIFIED, UNRECOGNIZED -> PairState.COPYING;
    };
  }

  /** Without a report, only a planned switch shows that the replica is complete. */
  private static boolean isReplicaCopying(ReplicationStatus status) {
    return status.getSummary().getRangeCount() > 0
        ? status.getSummary().getIsCopying()
        : status.getTable().getReplication().getCompletedSwitchId() == 0;
  }
}
