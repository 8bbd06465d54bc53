package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.RequestErrors.checkRequest;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.froe.protocol.ChangePosition;
import io.froe.protocol.ChangeStream;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.PeerObservation;
import io.froe.protocol.Promotion;
import io.froe.protocol.Rejoin;
import io.froe.protocol.ReplicaAttachment;
import io.froe.protocol.ReplicaCreation;
import io.froe.protocol.Replication;
import io.froe.protocol.Replication.State;
import io.froe.protocol.ReplicationUpdate;
import io.froe.protocol.TableCreated;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.metrics.MetricTables;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.protocol.replication.ReplicationStates;
import io.froe.storage.row.GcPolicy;
import io.grpc.Status;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides the role of a replicated table, by the protocol of model/replication_roles.pml. An
 * invalid request throws a status exception, and a step that does not apply returns its table.
 *
 * <p>Invariant: each step is safe if the other site's table is outdated, because it acts only on
 * facts that stay true: a generation, a switch id, or a schema version.
 */
public final class ReplicationRules {
  private static final long DEFAULT_RETENTION_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final int MAX_UNSHORTENED_TABLE_ID_LENGTH = 26;

  private final Catalog catalog;
  private final long nowMicros;
  private final LongSupplier randomLongs;

  public ReplicationRules(Catalog catalog, long nowMicros, LongSupplier randomLongs) {
    this.catalog = catalog;
    this.nowMicros = nowMicros;
    this.randomLongs = randomLongs;
  }

  /** Refuses {@code change}, a noun, unless {@code table} accepts writes. */
  static void checkWritable(TableDescriptor table, String change) {
    checkRequest(
        ReplicatedTables.acceptsWrites(table),
        Status.FAILED_PRECONDITION,
        "table=%s has the replication state=%s, and only its primary accepts %s",
        table.getName(),
        table.getReplication().getState(),
        change);
  }

  /** Refuses to disable a change stream that the other site, or a repair, may read. */
  static void checkStreamUnused(TableDescriptor table) {
    checkRequest(
        !ReplicatedTables.isPrimary(table) && !table.getReplication().hasRejoin(),
        Status.FAILED_PRECONDITION,
        "the replication of table=%s needs its change stream",
        table.getName());
  }

  /** Returns {@code table}, which follows {@code previous}, with what its replica needs of that. */
  static TableDescriptor recordFamilyChange(
      TableDescriptor previous, TableDescriptor table, long nextEpoch) {
    if (!table.hasReplication()
        || (table.getFamiliesList().equals(previous.getFamiliesList())
            && table.getLastFamilyId() == previous.getLastFamilyId())) {
      return table;
    }
    Replication.Builder replication =
        table.getReplication().toBuilder().setFamilyVersion(table.getSchemaVersion());
    Set<Integer> ids =
        Set.copyOf(Lists.transform(table.getFamiliesList(), FamilyDescriptor::getId));
    for (FamilyDescriptor family : previous.getFamiliesList()) {
      if (!ids.contains(family.getId())) {
        replication.addDroppedFamilies(
            family.toBuilder()
                .addGcRuleChanges(
                    GcRuleChange.newBuilder()
                        .setPreviousRule(family.getGcRule())
                        .setSchemaVersion(table.getSchemaVersion())
                        .setFirstEpoch(nextEpoch)));
      }
    }
    return table.toBuilder().setReplication(replication).build();
  }

  /**
   * Stops a replica, because its progress may be ahead of its rows. A DRAINING primary, whose
   * switch may be complete, must then check its rows at its demotion. The predecessor of a primary
   * must compare its rows, unless it has finished its rejoin.
   */
  public static TableDescriptor markLostEdits(TableDescriptor table) {
    return table.hasReplication()
        ? table.toBuilder()
            .setSchemaVersion(getNextVersion(table))
            .setReplication(table.getReplication().toBuilder().setHasLostEdits(true))
            .build()
        : table;
  }

  /** Returns the replica for a name that the catalog lacks. */
  public TableCreated decideCreation(ReplicaCreation request) {
    TableDescriptor source = request.getSource();
    String name = source.getName();
    int separatorIndex = Math.max(0, name.lastIndexOf("/tables/"));
    TableDescriptor emptyTable =
        TableDescriptor.newBuilder()
            .setId(catalog.nextTableId)
            .setName(
                TableDecisions.decideName(
                    catalog,
                    name.substring(0, separatorIndex),
                    name.substring(name.lastIndexOf('/') + 1)))
            .setPredecessorDeletionMicros(catalog.tableDeletions.findDeletionMicros(name))
            .setReplication(Replication.newBuilder().setPeerClusterId(request.getSourceClusterId()))
            .build();
    request.getSplitKeysList().forEach(TableDecisions::checkSplitKey);
    TableDescriptor.Builder table = startFollowing(emptyTable, source, /* copiesRows= */ true);
    setOptions(table.getReplicationBuilder(), request.getRequest());
    return TableCreated.newBuilder()
        .setTable(table.setSchemaVersion(1))
        .addAllSplitKeys(
            ImmutableSortedSet.copyOf(RangeChanges.KEY_ORDER, request.getSplitKeysList()))
        .build();
  }

  /** Returns the table after the step of {@code update}. */
  public TableDescriptor decideUpdate(TableDescriptor table, ReplicationUpdate update) {
    checkRequest(
        table.hasReplication()
            || update.hasAttachment()
            || update.getDetaches()
            || update.getStepCase() == ReplicationUpdate.StepCase.STEP_NOT_SET,
        Status.FAILED_PRECONDITION,
        "table=%s is not replicated",
        table.getName());
    TableDescriptor.Builder next =
        switch (update.getStepCase()) {
          case ATTACHMENT -> attachReplica(table, update.getAttachment());
          case CREATION -> changeReplica(table, update.getCreation());
          case OBSERVATION -> followObservation(table, update.getObservation());
          case STARTS_SWITCH -> startSwitch(table);
          case ABORTED_SWITCH_ID -> abortSwitch(table, update.getAbortedSwitchId());
          case PROMOTION -> promoteTable(table, update.getPromotion());
          case DETACHES -> detachTable(table);
          case STEP_NOT_SET -> table.toBuilder();
        };
    if (next.build().equals(table)) {
      return table;
    }
    next.setSchemaVersion(getNextVersion(table));
    // The rows of a replica are its primary's, whatever the rollup has computed.
    if (next.hasRollup()
        && (ReplicatedTables.isReplica(table) || ReplicatedTables.isReplica(next.build()))) {
      next.getRollupBuilder().setCheckpointVersion(next.getSchemaVersion());
    }
    if (MetricTables.isMetricTable(table) && needsIndexRepair(table, next.build(), update)) {
      next.setIndexRepairVersion(next.getSchemaVersion());
    }
    return next.build();
  }

  /**
   * The ranges of a replica follow independently, so it can have a sample without its postings.
   * Only a planned switch gives it the whole index of its primary.
   */
  private static boolean needsIndexRepair(
      TableDescriptor table, TableDescriptor next, ReplicationUpdate update) {
    Promotion promotion = update.getPromotion();
    return ReplicatedTables.isReplica(table)
        && !ReplicatedTables.isReplica(next)
        && (!promotion.hasDrainedPrimary()
            || table.getIndexRepairVersion() != 0
            || promotion.getDrainedPrimary().getIndexRepairVersion() != 0);
  }

  private TableDescriptor.Builder attachReplica(TableDescriptor table, ReplicaAttachment request) {
    Replication old = table.getReplication();
    checkRequest(
        !table.hasReplication() || old.getPeerClusterId().equals(request.getClusterId()),
        Status.FAILED_PRECONDITION,
        "table=%s is already replicated with peerEndpoints=%s: detach it first",
        table.getName(),
        old.getPeerEndpointsList());
    checkRequest(
        table.hasReplication() || request.getIsNew(),
        Status.FAILED_PRECONDITION,
        "the source table=%s has been detached or replaced: delete its replica first",
        table.getName());
    checkWritable(table, "a replica");
    TableDescriptor.Builder next = table.toBuilder();
    if (!table.hasReplication()) {
      next.getReplicationBuilder()
          .setPairId(randomLongs.getAsLong())
          .setPeerClusterId(request.getClusterId());
      startGeneration(next, /* generation= */ 1, /* minStartMicros= */ 0);
    }
    next.getReplicationBuilder()
        .clearPeerEndpoints()
        .addAllPeerEndpoints(request.getEndpointsList());
    if (request.getIsNew()) {
      // The schema versions of a new replica start again.
      next.getReplicationBuilder().clearSwitchId();
    }
    return next;
  }

  private TableDescriptor.Builder changeReplica(TableDescriptor table, ReplicaCreation request) {
    TableDescriptor source = request.getSource();
    checkPair(table, source);
    checkRequest(
        !ReplicationStates.hasFamilyConflict(table.getReplication()),
        Status.FAILED_PRECONDITION,
        "table=%s has family IDs that conflict with those of its primary: detach it to read its"
            + " rows, and delete it before the creation of a new replica",
        table.getName());
    checkRequest(
        ReplicatedTables.isReplica(table)
            && table.getReplication().getState() != State.PROMOTING
            && table.getReplication().getGeneration() == source.getReplication().getGeneration(),
        Status.FAILED_PRECONDITION,
        "table=%s has state=%s and generation=%s, so it is not the replica of its source",
        table.getName(),
        table.getReplication().getState(),
        table.getReplication().getGeneration());
    TableDescriptor.Builder next = table.toBuilder();
    if (request.getRequest().getRestartsCopy()) {
      next = startFollowing(table, source, /* copiesRows= */ true);
      next.getReplicationBuilder().getRejoinBuilder().setNeedsFullCopy(true);
    }
    setOptions(next.getReplicationBuilder(), request.getRequest());
    return next;
  }

  private static void setOptions(Replication.Builder replication, CreateReplicaRequest request) {
    replication
        .clearPeerEndpoints()
        .addAllPeerEndpoints(request.getSourceEndpointsList())
        .setCopyBytesPerSecond(request.getCopyBytesPerSecond());
  }

  private TableDescriptor.Builder followObservation(
      TableDescriptor table, PeerObservation observation) {
    Replication own = table.getReplication();
    TableDescriptor peer = observation.getPeer();
    Replication other = peer.getReplication();
    boolean isCurrent = observation.getProgressId() == own.getProgressId();
    TableDescriptor.Builder next = table.toBuilder();
    if (ReplicationStates.hasFamilyConflict(own)) {
      return next;
    }
    if (observation.hasPeer()) {
      checkPair(table, peer);
      if (other.getGeneration() > own.getGeneration() && ReplicatedTables.isPrimary(peer)) {
        return demoteTable(table, peer);
      }
      if (other.getGeneration() == own.getGeneration() && ReplicatedTables.isPrimary(table)) {
        if (own.getState() == State.PRIMARY && other.getState() != State.COPYING) {
          next.getReplicationBuilder().clearHasLostEdits();
        }
        followSwitch(next.getReplicationBuilder(), peer);
        next.getReplicationBuilder()
            .clearDroppedFamilies()
            .addAllDroppedFamilies(
                ReplicaSchemas.listLaterDrops(own, other.getSourceRuleVersion()));
        if (ReplicatedTables.hasUnreplicatedRuleChange(table)
            && ReplicatedTables.findNextRuleChange(table, other.getSourceRuleVersion()).isEmpty()) {
          next.getReplicationBuilder().setReplicatedRuleVersion(other.getSourceRuleVersion());
        }
      } else if (other.getGeneration() == own.getGeneration()) {
        if (needsNewRejoin(own, peer)) {
          next = startFollowing(table, peer, /* copiesRows= */ true);
          Rejoin.Builder rejoin = next.getReplicationBuilder().getRejoinBuilder();
          rejoin.setNeedsFullCopy(true).setPeerHasLostEdits(other.getHasLostEdits());
          return next;
        }
        next = followSchema(table, peer, isCurrent ? observation.getAwaitedRuleVersion() : 0);
      }
    }
    if (own.getState() == State.COPYING
        && isCurrent
        && observation.getIsComplete()
        && (observation.hasPeer() || !ReplicationStates.isRejoining(own))
        && !own.getHasLostEdits()) {
      next = ReplicaSchemas.endRejoin(next.build());
      next.getReplicationBuilder().setState(State.STREAMING);
    }
    return next;
  }

  /**
   * The table that demoted a former primary may have been outdated. So its rejoin ends only with a
   * table that the other site returned after the rows were complete, and any later one can restart
   * it.
   */
  private static boolean needsNewRejoin(Replication own, TableDescriptor primary) {
    Rejoin rejoin = own.getRejoin();
    return ReplicationStates.isRejoining(own)
        && primary.getSchemaVersion()
            >= Math.max(own.getSourceFamilyVersion(), own.getSourceRuleVersion())
        && ((primary.getReplication().getHasLostEdits() && !rejoin.getPeerHasLostEdits())
            || (hasReplacedMaxAge(primary) && !rejoin.getNeedsFullCopy()));
  }

  /** A primary resumes only on the proof that the switch for which it drains cannot complete. */
  private static void followSwitch(Replication.Builder own, TableDescriptor replica) {
    Replication other = replica.getReplication();
    if (other.getState() == State.PROMOTING) {
      if (other.getSwitchId() > own.getSwitchId()) {
        own.setState(State.DRAINING).setSwitchId(other.getSwitchId());
      }
    } else if (replica.getSchemaVersion() > own.getSwitchId()) {
      own.setState(State.PRIMARY);
    }
  }

  private TableDescriptor.Builder followSchema(
      TableDescriptor table, TableDescriptor primary, long awaitedRuleVersion) {
    Replication own = table.getReplication();
    if (primary.getSchemaVersion() < Math.max(own.getSourceFamilyVersion(), awaitedRuleVersion)) {
      return table.toBuilder();
    }
    long ruleVersion = Math.max(own.getSourceRuleVersion(), awaitedRuleVersion);
    TableDescriptor copy =
        ReplicaSchemas.copySchema(table, primary, ruleVersion, catalog.nextEpoch);
    TableDescriptor.Builder next = copy.toBuilder();
    next.getReplicationBuilder().setSourceRuleVersion(ruleVersion);
    if (!copy.equals(table)
        || primary.getReplication().getFamilyVersion() > own.getSourceFamilyVersion()) {
      next.getReplicationBuilder().setSourceFamilyVersion(primary.getSchemaVersion());
    }
    return next;
  }

  private TableDescriptor.Builder demoteTable(TableDescriptor table, TableDescriptor primary) {
    Replication own = table.getReplication();
    Replication other = primary.getReplication();
    if (ReplicatedTables.isPrimary(table) && ReplicaSchemas.hasConflictingFamily(table, primary)) {
      return stopForFamilyConflict(table, other.getGeneration());
    }
    boolean wasSource =
        ReplicatedTables.isPrimary(table)
            && other.getGeneration() == own.getGeneration() + 1
            && !other.getHasSkippedGeneration();
    boolean copiesRows =
        !wasSource
            || other.getHasLostEdits()
            || hasReplacedMaxAge(primary)
            || !ReplicatedTables.hasAllFamilyChanges(primary, table);
    TableDescriptor.Builder former = table.toBuilder();
    if (copiesRows && ReplicatedTables.isPrimary(table)) {
      former
          .getReplicationBuilder()
          .getRejoinBuilder()
          .addAllOwnFamilies(ReplicaSchemas.listOwnFamilies(table, primary));
    }
    TableDescriptor.Builder next = startFollowing(former.build(), primary, copiesRows);
    Replication.Builder replication = next.getReplicationBuilder();
    if (!copiesRows
        && own.getState() == State.DRAINING
        && !own.getHasLostEdits()
        && own.getSwitchId() == other.getCompletedSwitchId()) {
      replication.setState(State.STREAMING);
      return next;
    }
    Rejoin.Builder rejoin = replication.getRejoin().toBuilder().setNeedsFullCopy(copiesRows);
    if (ReplicatedTables.isPrimary(table)) {
      rejoin
          .setStartPosition(own.getStartPosition())
          .setPeerProgressId(wasSource ? other.getProgressId() : 0)
          .setPeerHasLostEdits(other.getHasLostEdits());
      replication.setUnreplicatedTable(nameUnreplicatedTable(table));
    }
    replication.setRejoin(rejoin);
    return next;
  }

  /** A rejoin would save the cells of a conflicting family under another name, or not at all. */
  private static TableDescriptor.Builder stopForFamilyConflict(
      TableDescriptor table, long generation) {
    TableDescriptor.Builder next = table.toBuilder();
    next.getReplicationBuilder()
        .setState(State.COPYING)
        .setGeneration(generation)
        .setProgressId(getNextVersion(table))
        .setHasLostEdits(true)
        .clearSourceFamilyVersion()
        .clearDroppedFamilies()
        .clearSwitchId()
        .clearCompletedSwitchId();
    return next;
  }

  /**
   * Returns whether {@code primary} has replaced a rule with a max-age since its promotion. Its
   * predecessor may have discarded cells by that rule, and no change in a stream restores them.
   */
  private static boolean hasReplacedMaxAge(TableDescriptor primary) {
    long startVersion = primary.getReplication().getStartSchemaVersion();
    return primary.getFamiliesList().stream()
        .flatMap(family -> family.getGcRuleChangesList().stream())
        .filter(change -> change.getSchemaVersion() > startVersion)
        .anyMatch(change -> GcPolicy.compile(change.getPreviousRule()).hasMaxAge());
  }

  /** Makes {@code table} a COPYING replica of {@code primary} without any progress. */
  private TableDescriptor.Builder startFollowing(
      TableDescriptor table, TableDescriptor primary, boolean copiesRows) {
    Replication other = primary.getReplication();
    long ruleVersion = copiesRows ? primary.getSchemaVersion() : other.getStartSchemaVersion();
    TableDescriptor.Builder next =
        ReplicaSchemas.copySchema(table, primary, ruleVersion, catalog.nextEpoch).toBuilder();
    next.clearIndexDropVersion()
        .getReplicationBuilder()
        .setPairId(other.getPairId())
        .setState(State.COPYING)
        .setGeneration(other.getGeneration())
        .setStartPosition(other.getStartPosition())
        .setStartSchemaVersion(other.getStartSchemaVersion())
        .setSourceFamilyVersion(primary.getSchemaVersion())
        .setSourceRuleVersion(ruleVersion)
        .setProgressId(getNextVersion(table))
        .clearFamilyVersion()
        .clearDroppedFamilies()
        .clearSwitchId()
        .clearCompletedSwitchId()
        .clearHasSkippedGeneration()
        .clearHasLostEdits();
    return next;
  }

  /** An earlier pair may have left a table with the same generation. */
  private String nameUnreplicatedTable(TableDescriptor table) {
    int idOffset = table.getName().lastIndexOf('/') + 1;
    String prefix =
        table.getName().length() - idOffset <= MAX_UNSHORTENED_TABLE_ID_LENGTH
            ? table.getName()
            : table.getName().substring(0, idOffset + 16) + "-" + table.getId();
    String baseName = prefix + "-unreplicated-" + table.getReplication().getGeneration();
    String name = baseName;
    for (int number = 2; catalog.findTable(name) != null; number++) {
      name = baseName + "-" + number;
    }
    return name;
  }

  private static TableDescriptor.Builder startSwitch(TableDescriptor table) {
    TableDescriptor.Builder next = table.toBuilder();
    if (table.getReplication().getState() == State.STREAMING) {
      next.getReplicationBuilder().setState(State.PROMOTING).setSwitchId(getNextVersion(table));
    }
    return next;
  }

  private static TableDescriptor.Builder abortSwitch(TableDescriptor table, long switchId) {
    TableDescriptor.Builder next = table.toBuilder();
    if (table.getReplication().getState() == State.PROMOTING
        && table.getReplication().getSwitchId() == switchId) {
      next.getReplicationBuilder().setState(State.STREAMING);
    }
    return next;
  }

  private TableDescriptor.Builder promoteTable(TableDescriptor table, Promotion promotion) {
    Replication own = table.getReplication();
    TableDescriptor.Builder next = table.toBuilder();
    if (own.getGeneration() != promotion.getGeneration()
        || own.getProgressId() != promotion.getProgressId()
        || own.getState() == State.PRIMARY
        || own.getState() == State.COPYING
        || (promotion.hasDrainedPrimary() && !isDrained(table, promotion.getDrainedPrimary()))) {
      return next;
    }
    // The replica of a DRAINING primary may already have the next generation.
    boolean skipsGeneration = own.getState() == State.DRAINING;
    int generationCount = skipsGeneration ? 2 : 1;
    if (promotion.hasDrainedPrimary()) {
      next.getReplicationBuilder().setCompletedSwitchId(own.getSwitchId());
    } else {
      // The other site may have used further ids, in each generation before the new one.
      next.setLastFamilyId(
          FamilyEditor.skipIdentifiers(table, 1, generationCount).getLastFamilyId());
      next.getReplicationBuilder().clearCompletedSwitchId();
    }
    next.getReplicationBuilder().setHasSkippedGeneration(skipsGeneration);
    long generation = own.getGeneration() + generationCount;
    startGeneration(next, generation, promotion.getStreamEndMicros());
    return next;
  }

  private static boolean isDrained(TableDescriptor table, TableDescriptor primary) {
    Replication own = table.getReplication();
    Replication other = primary.getReplication();
    return own.getState() == State.PROMOTING
        && !own.getHasLostEdits()
        && other.getState() == State.DRAINING
        && other.getGeneration() == own.getGeneration()
        && other.getSwitchId() == own.getSwitchId()
        && ReplicatedTables.hasAllFamilyChanges(table, primary);
  }

  /** Makes {@code table} the primary. Its owners give no later write a time before the start. */
  private void startGeneration(
      TableDescriptor.Builder table, long generation, long minStartMicros) {
    long version = table.getSchemaVersion() + 1;
    if (!table.hasChangeStream()) {
      table
          .getChangeStreamBuilder()
          .setId((int) version)
          .setStartMicros(nowMicros)
          .setRetentionMicros(
              Math.max(
                  DEFAULT_RETENTION_MICROS, table.getReplication().getSourceRetentionMicros()));
    }
    ChangeStream stream = table.getChangeStream();
    table
        .getReplicationBuilder()
        .setState(State.PRIMARY)
        .setGeneration(generation)
        .setStartSchemaVersion(version)
        .setStartPosition(
            ChangePosition.newBuilder()
                .setStreamId(stream.getId())
                .setCommitMicros(Longs.max(minStartMicros, nowMicros, stream.getStartMicros())))
        .clearFamilyVersion()
        .clearDroppedFamilies()
        .clearSwitchId();
  }

  /** The incomplete rows of a former primary may be the last copy, so they remain accessible. */
  private static TableDescriptor.Builder detachTable(TableDescriptor table) {
    if (!ReplicationStates.isRejoining(table.getReplication())
        && !ReplicationStates.hasFamilyConflict(table.getReplication())) {
      checkComplete(table);
    }
    return table.toBuilder().clearReplication();
  }

  /** Refuses to treat the rows of an incomplete replica as a table. */
  public static void checkComplete(TableDescriptor table) {
    checkRequest(
        !ReplicatedTables.isCopying(table),
        Status.FAILED_PRECONDITION,
        "table=%s is a replica that is still COPYING, so its rows are incomplete",
        table.getName());
  }

  private static void checkPair(TableDescriptor table, TableDescriptor peer) {
    checkRequest(
        peer.hasReplication()
            && peer.getReplication().getPairId() == table.getReplication().getPairId(),
        Status.FAILED_PRECONDITION,
        "the tables with name=%s at the two sites are not a pair: one was detached or replaced",
        table.getName());
  }

  private static long getNextVersion(TableDescriptor table) {
    return table.getSchemaVersion() + 1;
  }
}
