package io.froe.testing.simulation;

import io.froe.protocol.RangeStatus;
import io.froe.runtime.Cancellable;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;

/** An owner with all ranges, its standbys in two other racks, and a server in its own rack. */
abstract class StandbyTestBase {
  static final String OWNER = "server-0";
  static final Duration FEED_TIME = Duration.ofSeconds(1);

  SimulatedCluster cluster;
  Simulation simulation;
  SimulatedTable table;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static SimulatedCluster.Builder createBuilder() {
    return SimulatedCluster.createBuilder(23)
        .setServerCount(4)
        .putSetting("standby.interval", "100ms")
        .putSetting("standby.sort-size", "4KB");
  }

  void startCluster(SimulatedCluster.Builder builder, String... splitKeys) throws IOException {
    cluster = builder.startCluster();
    simulation = cluster.getSimulation();
    table = cluster.createTable(splitKeys);
    table.moveAllRanges(OWNER);
  }

  /** Leaves several runs with overwrites and a delete on the standbys. */
  void writeBacklog() throws IOException {
    table.putRows("row", 100);
    table.putRows("row", 60);
    table.deleteRow("row-7");
    awaitStandbys();
  }

  void awaitStandbys() {
    simulation.runFor(FEED_TIME);
    cluster
        .getAdmin()
        .waitUntil(
            "every range has a ready standby without lag",
            () ->
                cluster.getAdmin().listRanges("").stream()
                    .map(RangeStatus::getStandby)
                    .allMatch(standby -> standby.getIsReady() && standby.getLagBytes() == 0));
  }

  String findStandby(String key) {
    return table.findRange(key).getStandby().getServer();
  }

  long countProbe(String probe) {
    return simulation.getProbeCount(probe);
  }

  /** Fails every flush until the result is cancelled. */
  Cancellable failFlushes() {
    return cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.CREATE_FILE && path.endsWith(".sst")
                    ? FileFault.FAIL_BEFORE
                    : null);
  }

  /** Verifies the rows before and after the first flush. Returns the ranges that standbys took. */
  long crashAndVerify(String server) throws IOException {
    long earlierCount = countProbe("replay.standby-used");
    Cancellable flushFault = failFlushes();
    cluster.getProcess(server).crash();
    table.verifyRows();
    flushFault.cancel();
    cluster.getAdmin().awaitRecoveriesRetired();
    table.verifyRows();
    return countProbe("replay.standby-used") - earlierCount;
  }
}
