package io.froe.testing.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.RangeSelection;
import io.froe.transport.UnaryCalls;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DropMemoryTest extends StandbyTestBase {
  @Test
  void refusesDropsWhileUncompactedOnesFillTheirMemory() throws IOException {
    startCluster(
        createBuilder()
            .putSetting("compaction.min-interval", "1h")
            .putSetting("log.file-size", "4MB"),
        "x",
        "y");
    table.putRows("row", 5);
    RangeSelection ranges = RangeSelection.newBuilder().setTable(table.getName()).build();
    // Each drop takes 16 KB, so neither range alone reaches the limit of 435 KB.
    dropPrefixes("x", 20);
    cluster.getAdmin().call(AdminServiceGrpc.getFlushRangesMethod(), ranges);

    assertThatThrownBy(() -> dropPrefixes("y", 20))
        .hasStackTraceContaining("FAILED_PRECONDITION")
        .hasStackTraceContaining("maxDropBytes=");

    cluster.getAdmin().call(AdminServiceGrpc.getCompactRangesMethod(), ranges);
    dropPrefixes("y", 20);
    table.verifyRows();
  }

  private void dropPrefixes(String start, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      simulation.await(
          UnaryCalls.startCall(
              cluster.getClientTransport().getChannel(SimulatedCluster.getEndpoint(OWNER)),
              BigtableTableAdminGrpc.getDropRowRangeMethod(),
              DropRowRangeRequest.newBuilder()
                  .setName(table.getName())
                  .setRowKeyPrefix(ByteString.copyFromUtf8(start + index + "k".repeat(4000)))
                  .build(),
              cluster.getClientTransport().createDeadline(Duration.ofSeconds(10))));
    }
  }
}
