package io.froe.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Mutation;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.froe.log.LogPositions;
import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeFlushed;
import io.froe.protocol.SealedLog;
import io.froe.protocol.SequenceNumber;
import io.froe.protocol.StandbyRange;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Cancellable;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.storage.cell.EntryType;
import io.froe.storage.range.MultiRangeWriter;
import io.froe.storage.range.Range;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replay produces from the content of its logs. */
class ReplayTest extends RecoveryTestBase {
  private static final Map<String, String> SMALL_BUDGETS =
      Map.of("split.worker-memory-fraction", "0.0001", "split.replay-memory-fraction", "0.0001");

  @Test
  void splitsOnAllWorkersAndDeletesOutputsWithTheLog() throws IOException {
    startCluster(Map.of());
    cluster.splitLog(log);
    for (int id = 1; id <= RANGE_COUNT; id++) {
      openRange(cluster.servers.get(id), id);
    }

    assertRecovered();
    assertThat(cluster.queue.getStatus(log.incarnation).progress().workerCount()).isEqualTo(4);
    assertThat(getOwner().getGaugeValue("froe.split.output.memory.bytes")).isPositive();
    cluster.queue.removeLog(log.incarnation);
    simulation.runFor(Duration.ofSeconds(1));

    for (RecoveryCluster.Server server : cluster.servers) {
      assertThat(server.getGaugeValue("froe.split.output.memory.bytes")).isZero();
      assertThat(server.getGaugeValue("froe.replay.memory.bytes")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesEditsThatAreInTwoFilesOnce(boolean reversesFiles) throws IOException {
    startCluster(Map.of());
    log.repeatInNewFile(100);
    log.writeEdits(3, 30, expectedRowsByRange.get(3L));
    SealedLog sealedLog = log.getSealedLog();
    if (reversesFiles) {
      sealedLog =
          SealedLog.newBuilder().addAllExtents(Lists.reverse(sealedLog.getExtentsList())).build();
    }

    cluster.queue.setSealedLog(log.incarnation, sealedLog, log.flushedCounters);
    Range range =
        getOwner().openRange(describeRange(3).build(), Map.of(log.incarnation, sealedLog));
    rangesById.put(3L, range);

    assertRecovered();
    assertThat(flushRange(range).getTo()).isEqualTo(createSequence(3, 430));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysTheLogsOfSuccessiveOwnersInEitherOrder(boolean splitsNewerLogFirst)
      throws IOException {
    startCluster(Map.of());
    DeadLog newerLog = new DeadLog(cluster, /* incarnation= */ 101);
    newerLog.writeEdits(20, 30, expectedRowsByRange.get(1L));
    RangeDescriptor descriptor =
        describeRange(1)
            .addPendingLogs(PendingLog.newBuilder().setIncarnation(101).setEpoch(20))
            .build();
    Range range =
        getOwner()
            .openRange(descriptor, Map.of(100L, log.getSealedLog(), 101L, newerLog.getSealedLog()));
    rangesById.put(1L, range);

    cluster.splitLog(splitsNewerLogFirst ? newerLog : log);
    assertStaysClosed(1);
    cluster.splitLog(splitsNewerLogFirst ? log : newerLog);

    assertRecovered();
    RangeFlushed flush = flushRange(range);
    assertThat(flush.getTo()).isEqualTo(createSequence(20, 30));
    assertThat(flush.getCoveredLogsList()).isEqualTo(descriptor.getPendingLogsList());
  }

  @Test
  void ignoresFlushedEditsAndAnEarlierOwnershipInTheSameLog() throws IOException {
    startCluster(Map.of());
    log.writeEdits(20, 100, new TreeMap<>());
    SortedMap<String, String> unflushedRows = new TreeMap<>();
    log.writeEdits(20, 10, unflushedRows);
    log.flushedCounters.put(20L, 100L);
    expectedRowsByRange.put(1L, unflushedRows);
    RangeDescriptor descriptor =
        describeRange(1)
            .setFlushedSequence(createSequence(20, 100))
            .setPendingLogs(0, PendingLog.newBuilder().setIncarnation(100).setEpoch(20))
            .build();

    cluster.splitLog(log);
    rangesById.put(1L, getOwner().openRange(descriptor, Map.of(100L, log.getSealedLog())));

    assertRecovered();
  }

  @Test
  void opensARangeWithNoEditAndARangeWithALargeEdit() throws IOException {
    startCluster(Map.of());
    log.flushedCounters.put(4L, 0L);
    expectedRowsByRange.put(4L, new TreeMap<>());
    expectedRowsByRange.get(2L).put("large", "x".repeat(300_000));
    log.writeEdit(2, "large", EntryType.PUT, "x".repeat(300_000), null);

    startRecovery();
    openRange(getOwner(), 4);

    assertRecovered();
  }

  @Test
  void doesNotTrustAnOutputThatOmitsItsEpoch() throws IOException {
    startCluster(Map.of());
    log.flushedCounters.remove(1L);
    log.flushedCounters.put(2L, 400L);

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.local-split")).isPositive();
  }

  /** The standby claims the whole log, and has none of the 400 edits. */
  @ParameterizedTest
  @ValueSource(longs = {0, 400})
  void doesNotTrustAStandbyThatLacksEdits(long baseCounter) throws IOException {
    startCluster(Map.of());
    simulation.await(
        getOwner()
            .standbyStore
            .appendEdits(
                List.of(
                    StandbyUpdate.newBuilder()
                        .setOwner(log.incarnation)
                        .setPosition(LogPositions.END)
                        .addRanges(
                            StandbyRange.newBuilder()
                                .setEpoch(1)
                                .setBaseCounter(baseCounter)
                                .setLastCounter(400))
                        .build())));

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.standby-used")).isEqualTo(baseCounter == 0 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "log", "flushed-sequence", "epoch"})
  void usesAPreparedReplayOnlyForTheSameInputs(String difference) throws IOException {
    startCluster(Map.of());
    SealedLog.Builder preparedLog = log.getSealedLog().toBuilder();
    RangeDescriptor.Builder prepared = describeRange(1);
    switch (difference) {
      case "log" ->
          preparedLog
              .removeExtents(preparedLog.getExtentsCount() - 1)
              .removeExtents(preparedLog.getExtentsCount() - 1);
      case "flushed-sequence" -> prepared.setFlushedSequence(createSequence(1, 399));
      case "epoch" -> prepared.getPendingLogsBuilder(0).setEpoch(9);
      default -> {}
    }
    cluster.splitLog(log);
    getOwner()
        .replayer
        .prepareReplay(prepared.build(), Map.of(log.incarnation, preparedLog.build()));
    getOwner().replayer.startReplays();
    simulation.runFor(Duration.ofSeconds(2));

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.preparation-used"))
        .isEqualTo(difference.equals("nothing") ? 1 : 0);
  }

  @Test
  void keepsAPreparedReplayForTenSecondsAfterASlowSeal() throws IOException {
    startCluster(Map.of());
    cluster.splitLog(log);
    for (var sealedLogs :
        List.of(Map.<Long, SealedLog>of(), Map.of(log.incarnation, log.getSealedLog()))) {
      getOwner().replayer.prepareReplay(describeRange(1).build(), sealedLogs);
      getOwner().replayer.startReplays();
      simulation.runFor(Duration.ofSeconds(6));
    }

    startRecovery();

    assertRecovered();
    assertThat(simulation.getProbeCount("replay.preparation-used")).isOne();
  }

  @Test
  void freesAPreparedReplayWhoseRangeGoesElsewhere() throws IOException {
    startCluster(Map.of());
    cluster.splitLog(log);
    getOwner()
        .replayer
        .prepareReplay(describeRange(1).build(), Map.of(log.incarnation, log.getSealedLog()));
    getOwner().replayer.startReplays();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getOwner().getGaugeValue("froe.replay.memory.bytes")).isPositive();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getOwner().getGaugeValue("froe.replay.memory.bytes")).isZero();
  }

  @Test
  void keepsARangeWithACounterGapClosedUntilTheLossIsAccepted() throws IOException {
    startCluster(Map.of());
    log.skipCounter(2);
    log.writeEdits(2, 5, expectedRowsByRange.get(2L));
    startRecovery();

    assertThat(assertStaysClosed(2))
        .contains("epoch=2", "counters=[401..402)", log.getSealedLog().getExtents(0).getPath());
    SealedLog acceptedLog = log.getSealedLog().toBuilder().setHasGaps(true).build();
    rangesById.put(2L, getOwner().openRange(describeRange(2).build(), Map.of(100L, acceptedLog)));

    assertRecovered();
  }

  @Test
  void keepsRangesClosedUntilOneReplicaOfACorruptFileIsIntact() throws IOException {
    startCluster(Map.of());
    String path = log.getSealedLog().getExtents(1).getPath();
    for (int replica = 0; replica < cluster.hdfs.getReplicaNodes(path).size(); replica++) {
      cluster.hdfs.corruptReplica(path, replica, 1100, /* isSilent= */ true);
    }
    startRecovery();

    assertThat(assertStaysClosed(1)).contains(path);
    cluster.hdfs.corruptReplica(path, 2, /* offset= */ -1, /* isSilent= */ true);

    assertRecovered();
  }

  @Test
  void recoversTokens() throws Exception {
    startCluster(Map.of());
    WriteToken token = new WriteToken(77, 5, 1, simulation.getWallMicros(), 0);
    log.writeEdit(1, "token", EntryType.PUT, "first", token);
    expectedRowsByRange.get(1L).put("token", "first");
    startRecovery();
    assertRecovered();

    MultiRangeWriter batch = new MultiRangeWriter(getOwner().rangeContext);
    Mutation delete =
        Mutation.newBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();
    WriteOutcome outcome =
        batch.add(rangesById.get(1L), ByteString.copyFromUtf8("token"), List.of(delete), token);
    simulation.await(batch.commit());

    assertThat(outcome).isEqualTo(WriteOutcome.ACCEPTED);
    assertRecovered();
  }

  @Test
  void staysWithinSmallBudgetsAndCommitsSpilledFilesWithTheFirstFlush() throws IOException {
    startCluster(SMALL_BUDGETS);
    double budget = 0.0001 * (64 << 20);
    double[] maxReplayBytes = {0};
    simulation.addProbeListener(
        (process, probe) ->
            maxReplayBytes[0] =
                Math.max(maxReplayBytes[0], getOwner().getGaugeValue("froe.replay.memory.bytes")));

    startRecovery();
    assertRecovered();

    assertThat(maxReplayBytes[0]).isBetween(budget, 1.5 * budget);
    assertThat(getOwner().getGaugeValue("froe.split.output.memory.bytes")).isLessThan(budget);
    assertThat(getOwner().scratchStore.getUsedBytes()).isPositive();
    for (Range range : rangesById.values()) {
      assertThat(flushRange(range).getFilesCount()).isGreaterThan(1);
    }
    assertThat(getOwner().openAttempts).isEmpty();
    assertRecovered();
    cluster.queue.removeLog(log.incarnation);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getOwner().scratchStore.getUsedBytes()).isZero();
  }

  @Test
  @Tag("full")
  void reportsAndRetriesAFailedSpill() throws IOException {
    startCluster(SMALL_BUDGETS);
    Cancellable fault =
        cluster.hdfs.addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.CLOSE && path.endsWith(".sst")
                    ? FileFault.FAIL_AFTER
                    : null);
    startRecovery();

    assertThat(assertStaysClosed(1) + assertStaysClosed(2) + assertStaysClosed(3))
        .contains("memory budget");
    fault.cancel();

    assertRecovered();
  }

  @Test
  void releasesMemoryAndFilesWhenCancelled() throws IOException {
    startCluster(SMALL_BUDGETS);
    startRecovery();
    simulation.runUntil(() -> simulation.getProbeCount("replay.spill-started") > 4, HEAL_TIMEOUT);

    rangesById.values().forEach(getOwner().replayer::cancelReplay);

    assertThat(assertStaysClosed(1)).isNull();
    assertThat(getOwner().getGaugeValue("froe.replay.memory.bytes")).isZero();
    assertThat(getOwner().openAttempts).isEmpty();
  }

  @Test
  void fetchesAgainForARangeThatReturnsDuringAFetch() throws IOException {
    startCluster(Map.of());
    startRecovery();
    simulation.runUntil(() -> simulation.getProbeCount("replay.blocks-added") > 5, HEAL_TIMEOUT);

    openRange(getOwner(), 1);

    assertRecovered();
  }

  @Test
  void skipsALoggedDropWhoseStartKeyFitsNoEntry() throws IOException {
    startCluster(Map.of());
    log.writeUncheckedDrop(2, "a".repeat(65_536));
    log.writeEdits(2, 5, expectedRowsByRange.get(2L));
    startRecovery();

    assertRecovered();
  }

  @Test
  void keepsOnlyTheRangeOfAMalformedLastEditClosed() throws IOException {
    startCluster(Map.of());
    log.writeRawEdit(2, ByteString.copyFromUtf8("not a mutation"));
    log.writeEdits(3, 5, expectedRowsByRange.get(3L));
    startRecovery();

    assertThat(assertStaysClosed(2)).contains("epoch=2", "malformed edit");
    rangesById.remove(2L);
    assertRecovered();
  }

  private RangeFlushed flushRange(Range range) throws IOException {
    range.flush();
    return getOwner().commits.get(getOwner().commits.size() - 1).getRangeFlushed();
  }

  private static SequenceNumber createSequence(long epoch, long counter) {
    return SequenceNumber.newBuilder().setEpoch(epoch).setCounter(counter).build();
  }
}
