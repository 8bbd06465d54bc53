package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.Row;
import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class HiddenCellCounterTest extends ImportFixture {
  @Test
  void countsEachCellThatTheTableDoesNotReturnOnce() throws IOException {
    family.getGcRuleBuilder().setMaxNumVersions(2);
    Row.Builder storedRow = Row.newBuilder().setKey(ByteString.copyFromUtf8("d"));
    storedRow
        .addFamiliesBuilder()
        .setName("m")
        .addColumnsBuilder()
        .setQualifier(ByteString.copyFromUtf8("v"))
        .addCellsBuilder()
        .setTimestampMicros(2_000_000);
    InputFile file =
        createFile(
            "rows.csv",
            "key,time,v\nd,1,7\nd,1,7\nd,2,8\nd,2,8\n".getBytes(UTF_8),
            "--timestamp-column=time",
            "--timestamp-format=seconds");

    assertThat(file.checkRows().needsReadBack()).isTrue();
    assertThat(
            HiddenCellCounter.countHiddenCells(
                file, (request, consumer) -> consumer.acceptRow(storedRow.build())))
        .isOne();
  }

  @Test
  void failedReadLeavesTheCountUnknownAndTheImportSuccessful() throws IOException {
    InputFile file = createFile("rows.csv", "key,v\nd,7\n".getBytes(UTF_8));

    assertThat(
            ImportCommand.countHiddenCells(
                file,
                (request, consumer) -> {
                  throw new IOException("the row is too large");
                }))
        .isNull();
  }
}
