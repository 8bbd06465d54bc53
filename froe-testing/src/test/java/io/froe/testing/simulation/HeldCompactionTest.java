package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeSelection;
import io.froe.simulation.FileOperation;
import io.froe.transport.ApiTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class HeldCompactionTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.createBuilder(1).putSetting("compaction.threads", "1").startCluster();
  private final SimulatedAdmin admin = cluster.getAdmin();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void compactsOtherRangesWhileACommitWaitsForABackup() throws IOException {
    SimulatedTable table = cluster.createTable("m");
    admin.call(
        AdminServiceGrpc.getMoveRangeMethod(),
        MoveRangeRequest.newBuilder()
            .setTable(table.getName())
            .setRowKey(ByteString.copyFromUtf8("a"))
            .setServer("server-0")
            .build());
    new AgedTable(cluster).createWithRows(Duration.ofSeconds(2));
    admin.call(
        AdminServiceGrpc.getFlushRangesMethod(),
        RangeSelection.newBuilder()
            .setTable(AgedTable.NAME)
            .setRowKey(ByteString.copyFromUtf8("a"))
            .build());
    cluster
        .getHdfs()
        .addBreakpoint(FileOperation.CLOSE, "/data/" + admin.findIncarnation("server-1") + "/");
    CreateBackupRequest.Builder backup =
        CreateBackupRequest.newBuilder()
            .setParent(AgedTable.PARENT + "/clusters/c")
            .setBackupId("b");
    backup
        .getBackupBuilder()
        .setSourceTable(AgedTable.NAME)
        .setExpireTime(
            ApiTimes.convertToTimestamp(
                cluster.getSimulation().getWallMicros() + TimeUnit.DAYS.toMicros(1)));
    String coordinator = cluster.awaitActiveCoordinator().getHost();
    cluster.setLinkOpen(coordinator, "server-0", false);
    admin.call(AdminServiceGrpc.getCreateBackupMethod(), backup.build());
    cluster.setLinkOpen(coordinator, "server-0", true);

    int flushCount = 8;
    for (int index = 0; index < flushCount; index++) {
      table.putRows("a", 10);
      table.flushRanges("a");
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(admin.listRanges(AgedTable.NAME).get(0).getFileCount())
        .as("held inputs")
        .isEqualTo(1);
    assertThat(admin.listRanges(table.getName()).get(0).getFileCount()).isLessThan(flushCount);
  }
}
