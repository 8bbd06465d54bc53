package io.froe.testing.simulation;

import static io.froe.testing.simulation.AgedTable.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import io.froe.testing.history.ForwardedAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The row set of a read has one range, which can contain no key. */
final class EmptyRowRangeTest {
  private final SimulatedCluster cluster = SimulatedCluster.createBuilder(1).startCluster();
  private final AgedTable table = new AgedTable(cluster);
  private final ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder().setTableName(NAME);

  @BeforeEach
  void createTable() throws IOException {
    table.createWithRows(Duration.ofHours(1));
    ByteString key = ByteString.copyFromUtf8("a");
    request.getRowsBuilder().addRowRangesBuilder().setStartKeyClosed(key).setEndKeyOpen(key);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesMissingTable(boolean isDirect) {
    request.setTableName(NAME + "-missing");

    assertThatThrownBy(() -> readRows(isDirect))
        .hasStackTraceContaining("NOT_FOUND")
        .hasStackTraceContaining("-missing does not exist");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesInvalidFilter(boolean isDirect) {
    request.getFilterBuilder().setFamilyNameRegexFilter("(");

    assertThatThrownBy(() -> readRows(isDirect)).hasStackTraceContaining("invalid filter");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void returnsNoRow(boolean isDirect, boolean isReversed) throws IOException {
    table.writeCell("server-0", "\0", AgedTable.FAMILY);
    request.setReversed(isReversed);

    assertThat(readRows(isDirect)).isEmpty();
    table.compactRanges();
    assertThat(readRows(isDirect)).isEmpty();
  }

  private List<Row> readRows(boolean isDirect) throws IOException {
    return cluster
        .getSimulation()
        .await(
            isDirect
                ? cluster.getClient().readRows(request.build())
                : new ForwardedAccess(
                        cluster.getClientTransport(),
                        SimulatedCluster.getEndpoint("server-1"),
                        Duration.ofSeconds(30))
                    .readRows(request.build()));
  }
}
