package io.froe.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import io.froe.protocol.RangeRequest;
import io.froe.protocol.RangeWork;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestWorkTest {
  @Test
  void executionsOfOneQueryHaveOneName() throws IOException {
    assertThat(describePage("SELECT m FROM t", 1, "a"))
        .isEqualTo(describePage("SELECT m FROM t", 2, "b"))
        .isNotEqualTo(describePage("SELECT n FROM t", 1, "a"));
  }

  @Test
  void writesDifferByTheirColumnsAndValuesButNotByTheirTimestamps() {
    assertThat(describePut("f", "a", "x", 1000))
        .isEqualTo(describePut("f", "a", "x", 2000))
        .isNotIn(
            describePut("g", "a", "x", 1000),
            describePut("f", "b", "x", 1000),
            describePut("f", "a", "y", 1000));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/other-large-write-is-isolated.md",
      withExceptions = AssertionError.class)
  void queriesDifferByTheirParameters() throws IOException {
    assertThat(describeQuery(/* limit= */ 1)).isNotEqualTo(describeQuery(/* limit= */ 2));
  }

  private static RangeWork describeQuery(long limit) throws IOException {
    RangeRequest.Builder request = RangeRequest.newBuilder();
    request
        .getScanBuilder()
        .getQueryBuilder()
        .setText("SELECT m FROM t LIMIT @n")
        .putParameters("n", Value.newBuilder().setIntValue(limit).build());
    return RequestWork.describeRequest(request.build());
  }

  private static RangeWork describePut(
      String family, String qualifier, String value, long timestampMicros) {
    MutateRowsRequest.Entry.Builder entry =
        MutateRowsRequest.Entry.newBuilder().setRowKey(ByteString.copyFromUtf8("row"));
    entry
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName(family)
        .setColumnQualifier(ByteString.copyFromUtf8(qualifier))
        .setTimestampMicros(timestampMicros)
        .setValue(ByteString.copyFromUtf8(value));
    return RequestWork.describeEntry(entry.build());
  }

  private static RangeWork describePage(String text, long currentMicros, String startKey)
      throws IOException {
    RangeRequest.Builder request = RangeRequest.newBuilder();
    request.getScanBuilder().addIntervalsBuilder().setStartKey(ByteString.copyFromUtf8(startKey));
    request.getScanBuilder().getQueryBuilder().setText(text).setCurrentMicros(currentMicros);
    return RequestWork.describeRequest(request.build());
  }
}
