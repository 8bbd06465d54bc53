package io.froe.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.PendingLog;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.RangeState;
import io.froe.server.recovery.RecoveryCluster.Server;
import io.froe.simulation.Simulation;
import io.froe.storage.range.Range;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;

/** Four servers, and a dead log with ranges 1 to 3, each of which had its id as its epoch. */
abstract class RecoveryTestBase {
  static final Duration HEAL_TIMEOUT = Duration.ofSeconds(60);
  static final int RANGE_COUNT = 3;

  final Map<Long, SortedMap<String, String>> expectedRowsByRange = new TreeMap<>();
  final Map<Long, Range> rangesById = new TreeMap<>();
  RecoveryCluster cluster;
  Simulation simulation;
  DeadLog log;

  private long nextEpoch = 1000;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  void startCluster(Map<String, String> settings) throws IOException {
    startCluster(/* seed= */ 1, settings);
  }

  void startCluster(long seed, Map<String, String> settings) throws IOException {
    cluster = new RecoveryCluster(seed, /* serverCount= */ 4, settings);
    simulation = cluster.simulation;
    log = new DeadLog(cluster, /* incarnation= */ 100);
    for (int round = 0; round < 10; round++) {
      for (long id = 1; id <= RANGE_COUNT; id++) {
        log.writeEdits(id, 40, expectedRowsByRange.computeIfAbsent(id, key -> new TreeMap<>()));
      }
    }
  }

  /** Queues the log and gives all its ranges to the first server. */
  void startRecovery() throws IOException {
    cluster.splitLog(log);
    for (long id = 1; id <= RANGE_COUNT; id++) {
      openRange(getOwner(), id);
    }
  }

  Server getOwner() {
    return cluster.servers.get(0);
  }

  Range openRange(Server server, long id) throws IOException {
    rangesById.put(
        id,
        server.openRange(describeRange(id).build(), Map.of(log.incarnation, log.getSealedLog())));
    return rangesById.get(id);
  }

  RangeDescriptor.Builder describeRange(long id) {
    return RangeDescriptor.newBuilder()
        .setId(id)
        .setTableId(1)
        .setEpoch(nextEpoch++)
        .addPendingLogs(PendingLog.newBuilder().setIncarnation(log.incarnation).setEpoch(id));
  }

  void assertRecovered() throws IOException {
    for (Range range : rangesById.values()) {
      simulation.runUntil(() -> range.getState() == RangeState.SERVING, HEAL_TIMEOUT);
      assertThat(RecoveryCluster.readRows(range))
          .isEqualTo(expectedRowsByRange.get(range.getDescriptor().getId()));
    }
  }

  /** Runs for a while, and returns the blocking error of a range that has not opened. */
  String assertStaysClosed(long id) {
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(rangesById.get(id).getState()).isEqualTo(RangeState.RECOVERING);
    return getOwner().replayer.getBlockingError(rangesById.get(id));
  }
}
