package io.froe.coordinator.catalog;

import static io.froe.coordinator.catalog.CatalogFixture.createClose;
import static io.froe.coordinator.catalog.CommitDecision.Outcome.APPLY;
import static io.froe.coordinator.catalog.CommitDecision.Outcome.FENCED;
import static io.froe.coordinator.catalog.CommitDecision.Outcome.REJECTED;
import static io.froe.coordinator.catalog.CommitDecision.Outcome.REPEATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.WatermarkAdvanced;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CommitDecisionTest {
  private static final long RANGE_ID = 1;

  private final CatalogFixture fixture = new CatalogFixture();
  private final Catalog catalog = fixture.catalog;
  private final long owner = fixture.addServer();

  @BeforeEach
  void createRange() {
    fixture.createTable(CatalogFixture.createTableRequest("t"));
    fixture.assignRange(RANGE_ID, owner);
  }

  @Test
  void acceptsRepeatOfEachCommitWithoutRecord() {
    assertRepeatable(fixture.createFlush(getRange(), 2));
    assertRepeatable(fixture.createFlush(getRange(), 0));
    assertRepeatable(fixture.createCompaction(getRange(), getRange().getFilesList(), 1));
    assertRepeatable(fixture.createCompaction(getRange(), getRange().getFilesList(), 0));
    assertRepeatable(createClose(getRange()));

    assertThat(getRange().getFlushedSequence().getCounter()).as("F21").isEqualTo(2);
  }

  @Test
  void rejectsFlushThatDoesNotContinueTheFlushedSequence() {
    CommitRequest.Builder late = fixture.createFlush(getRange(), 1);
    fixture.commitChange(fixture.createFlush(getRange(), 1));
    CommitRequest.Builder backwards = fixture.createFlush(getRange(), 1);
    backwards.getRangeFlushedBuilder().clearTo();

    assertThat(fixture.commitChange(late)).isEqualTo(REJECTED);
    assertThat(fixture.commitChange(backwards)).isEqualTo(REJECTED);
  }

  @Test
  void rejectsFlushAfterItsAbortWasRecorded() {
    CommitRequest.Builder flush = fixture.createFlush(getRange(), 1);
    assertThat(catalog.isFileGarbage(owner, 1)).isFalse();

    fixture.applyRecord(
        CatalogRecord.newBuilder()
            .setWatermarkAdvanced(
                WatermarkAdvanced.newBuilder().setIncarnation(owner).setFileWatermark(2)));

    assertThat(catalog.isFileGarbage(owner, 1)).isTrue();
    assertThat(fixture.commitChange(flush)).isEqualTo(REJECTED);
  }

  @Test
  void rejectsCommitsOfFencedServerAndOfOldEpoch() {
    CommitRequest.Builder oldEpoch = fixture.createFlush(getRange(), 1);
    fixture.commitChange(createClose(getRange()));
    fixture.assignRange(RANGE_ID, owner);
    assertThat(fixture.commitChange(oldEpoch)).isEqualTo(REJECTED);

    fixture.fenceServer(owner);

    assertThat(fixture.commitChange(fixture.createFlush(getRange(), 1))).isEqualTo(FENCED);
    assertThat(fixture.commitChange(createClose(getRange()))).isEqualTo(FENCED);
  }

  @Test
  void rejectsCloseWithUnflushedEdits() {
    fixture.commitChange(fixture.createFlush(getRange(), 1));
    CommitRequest.Builder close = createClose(getRange());
    close.getRangeClosedBuilder().setLastCounter(2);

    assertThat(fixture.commitChange(close)).isEqualTo(REJECTED);
  }

  @Test
  void clearsPendingLogsOnlyWithFlushThatCoversAll() {
    long secondOwner = recoverRange();
    recoverRange();
    assertThat(RangeChanges.canSplit(getRange(), ByteString.copyFromUtf8("m"))).as("F32").isFalse();
    CommitRequest.Builder partial = fixture.createFlush(getRange(), 1);
    partial.getRangeFlushedBuilder().removeCoveredLogs(0);

    assertThat(fixture.commitChange(partial)).isEqualTo(REJECTED);
    assertThat(catalog.isLogGarbage(owner) || catalog.isLogGarbage(secondOwner)).isFalse();
    assertRepeatable(fixture.createFlush(getRange(), 0));
    assertThat(catalog.isLogGarbage(owner) && catalog.isLogGarbage(secondOwner)).isTrue();
  }

  @Test
  void rejectsCompactionOfFilesThatAreNotAdjacent() {
    fixture.commitChange(fixture.createFlush(getRange(), 3));
    List<DataFile> files = getRange().getFilesList();

    for (int secondIndex : List.of(0, 2)) {
      List<DataFile> inputs = List.of(files.get(0), files.get(secondIndex));
      assertThat(fixture.commitChange(fixture.createCompaction(getRange(), inputs, 1)))
          .isEqualTo(REJECTED);
    }
  }

  private long recoverRange() {
    long deadServer = getRange().getOwner();
    fixture.fenceServer(deadServer);
    fixture.declareDead(deadServer);
    return fixture.assignRange(RANGE_ID, fixture.addServer()).getOwner();
  }

  private void assertRepeatable(CommitRequest.Builder commit) {
    assertThat(fixture.commitChange(commit)).isEqualTo(APPLY);
    assertThat(fixture.commitChange(commit)).isEqualTo(REPEATED);
  }

  private RangeDescriptor getRange() {
    return catalog.getRange(RANGE_ID);
  }
}
