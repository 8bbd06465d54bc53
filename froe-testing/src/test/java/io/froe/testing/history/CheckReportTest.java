package io.froe.testing.history;

import static io.froe.testing.history.Violation.Kind.ACKNOWLEDGED_BY_DEAD_SERVER;
import static io.froe.testing.history.Violation.Kind.HEALTHY_RANGE_PAUSED;
import static io.froe.testing.history.Violation.Kind.HEAL_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.Row;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckReportTest {
  private static final long SECOND = 1_000_000_000;
  private static final String ENDPOINT = "server-0:1";

  private final History history = new History();

  @Test
  void rejectsAnAcknowledgmentBetweenADeathAndTheNextIncarnation() {
    addListing(10, 1, ServerState.DEAD);
    addListing(20, 1, ServerState.DEAD);
    addListing(30, 1, ServerState.DEAD, ServerState.LIVE);
    addAcknowledgedPut(1, 9, 15);
    addAcknowledgedPut(2, 21, 22);
    assertThat(findViolationKinds()).isEmpty();
    addAcknowledgedPut(3, 12, 13);
    assertThat(findViolationKinds()).containsExactly(ACKNOWLEDGED_BY_DEAD_SERVER);
  }

  @Test
  void listingOfADeposedCoordinatorDoesNotExtendADeath() {
    addListing(10, 1, ServerState.DEAD);
    addListing(20, 1, ServerState.DEAD);
    addListing(30, 2, ServerState.DEAD, ServerState.LIVE);
    addAcknowledgedPut(1, 12, 13);
    assertThat(findViolationKinds()).isEmpty();
  }

  @Test
  void healTimeCountsFromTheInjectionOfAToleratedFault() {
    addFault(100, true);
    addOutage(59, "server-0");
    assertThat(findViolationKinds()).isEmpty();
    addOutage(62, "server-0");
    assertThat(findViolationKinds()).containsExactly(HEAL_TIME);
  }

  @Test
  void healTimeCountsFromTheRepairOfAnyOtherFault() {
    addFault(100, false);
    addOutage(159, "server-0");
    assertThat(findViolationKinds()).isEmpty();
    addOutage(161, "server-0");
    assertThat(findViolationKinds()).containsExactly(HEAL_TIME);
  }

  @Test
  void rejectsAPauseOfARangeOnAnotherServer() {
    addFault(100, true);
    addOutage(11, "server-1");
    assertThat(findViolationKinds()).containsExactly(HEALTHY_RANGE_PAUSED);
  }

  @Test
  void rejectsAHalfAppliedPut() {
    RowCodec codec = new RowCodec("table", 10, /* hasWideRows= */ false);
    Mutation.SetCell cell = codec.createMutations(OperationKind.PUT, 7).get(0).getSetCell();
    Row.Builder row = Row.newBuilder();
    row.addFamiliesBuilder()
        .setName(cell.getFamilyName())
        .addColumnsBuilder()
        .setQualifier(cell.getColumnQualifier())
        .addCellsBuilder()
        .setValue(cell.getValue());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.parseRow(row.build()))
        .withMessageContaining("copies of the register are 7 and 0");
  }

  @Test
  void summaryShowsEveryKindOfViolation() {
    for (int index = 0; index < 100; index++) {
      history.addViolation(Violation.Kind.UNEXPECTED_ERROR, "error");
    }
    history.addViolation(Violation.Kind.CLUSTER_FAILURE, "a server has ended");

    assertThat(checkHistory(history).formatSummary())
        .contains(
            "CLUSTER_FAILURE: a server has ended",
            "kind=UNEXPECTED_ERROR count=100",
            "kind=CLUSTER_FAILURE count=1");
  }

  @Test
  void keepsOneCopyOfListingsThatDifferInUncheckedFields() {
    for (int index = 0; index < 2; index++) {
      ServerList.Builder servers = ServerList.newBuilder();
      servers.getVersionBuilder().setTerm(1).setIndex(index);
      servers.addServersBuilder().setState(ServerState.LIVE).setIsConnected(index == 0);
      history.addListing(new ServerListing(index, index + 1, servers.build()));
    }

    assertThat(history.getListings().get(1).servers())
        .isSameAs(history.getListings().get(0).servers());
  }

  @Test
  void spilledHistoryHasTheSameOperationsAndReport(@TempDir Path directory) throws IOException {
    try (History spilled = new History()) {
      spilled.spillOperations(directory, /* partitionSize= */ 1000);
      for (int index = 0; index < 5000; index++) {
        // The read of every hundredth row misses its write.
        for (Operation operation : createPutAndRead(index + 1, /* isLost= */ index % 100 == 0)) {
          history.addOperation(operation);
          spilled.addOperation(operation);
        }
        if (index % 1000 == 0) {
          assertThat(spilled.getOperations()).isEqualTo(history.getOperations());
        }
      }

      assertThat(spilled.getOperations()).isEqualTo(history.getOperations());
      spilled.forEachPartition(operations -> assertThat(operations).hasSizeLessThan(2000));
      CheckReport report = checkHistory(spilled);
      CheckReport expectedReport = checkHistory(history);
      assertThat(report.violations())
          .hasSize(50)
          .containsExactlyInAnyOrderElementsOf(expectedReport.violations());
      assertThat(report)
          .usingRecursiveComparison()
          .ignoringFields("violations")
          .isEqualTo(expectedReport);
    }
    assertThat(directory).isEmptyDirectory();
  }

  private static List<Operation> createPutAndRead(long id, boolean isLost) {
    String row = "row-" + id;
    Operation put =
        new Operation(
            id,
            row,
            OperationKind.PUT,
            7,
            1,
            2,
            ENDPOINT,
            Outcome.ACKNOWLEDGED,
            -1,
            null,
            new Operation.BatchPosition(id, 3));
    RowState state = isLost ? new RowState(1, 2, 3, 4) : RowState.EMPTY.applyOperation(put);
    return List.of(
        put,
        new Operation(0, row, OperationKind.READ, 0, 3, 4, "", Outcome.ACKNOWLEDGED, 0, state));
  }

  private static CheckReport checkHistory(History history) {
    return CheckReport.checkHistory(history, CheckReport.HEAL_LIMIT, Duration.ofSeconds(10));
  }

  private List<Violation.Kind> findViolationKinds() {
    return checkHistory(history).violations().stream().map(Violation::kind).toList();
  }

  private void addFault(long endSeconds, boolean isTolerated) {
    history.addFault(
        new FaultInterval(
            "fault", 0, 0, endSeconds * SECOND, isTolerated, isTolerated, Set.of("server-0")));
  }

  private void addOutage(long endSeconds, String owner) {
    history.addOutage(new Outage("row", 0, endSeconds * SECOND, Set.of(owner)));
  }

  private void addAcknowledgedPut(long id, long start, long end) {
    history.addOperation(
        new Operation(
            id, "row", OperationKind.PUT, 0, start, end, ENDPOINT, Outcome.ACKNOWLEDGED, 0, null));
  }

  private void addListing(long time, long term, ServerState... statesByIncarnation) {
    ServerList.Builder servers = ServerList.newBuilder();
    servers.getVersionBuilder().setTerm(term);
    for (ServerState state : statesByIncarnation) {
      int incarnation = servers.getServersCount() + 1;
      servers
          .addServersBuilder()
          .setState(state)
          .getAddressBuilder()
          .setIncarnation(incarnation)
          .setEndpoint(ENDPOINT);
    }
    history.addListing(new ServerListing(time, time + 1, servers.build()));
  }
}
