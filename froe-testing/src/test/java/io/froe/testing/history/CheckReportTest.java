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
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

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

  private List<Violation.Kind> findViolationKinds() {
    return CheckReport.checkHistory(history, CheckReport.HEAL_LIMIT, Duration.ofSeconds(10))
        .violations()
        .stream()
        .map(Violation::kind)
        .toList();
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
