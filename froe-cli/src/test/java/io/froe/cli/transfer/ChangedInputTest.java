package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file changes between the check and the writes. */
class ChangedInputTest extends ImportFixture {
  private static final String CONTENT = "key,level\nd1,1\nd2,2\n";

  private final List<String> keys = new ArrayList<>();

  @Test
  void ignoresAppendedLines() throws IOException {
    importAfterWrite("d3,10", StandardOpenOption.APPEND);

    assertThat(keys).containsExactly("d1", "d2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"key,level\nd1,1\n", "key,level\nd1,1\nd1,2\n"})
  void failsBeforeAnyUncheckedLine(String newContent) {
    assertThatThrownBy(() -> importAfterWrite(newContent, StandardOpenOption.TRUNCATE_EXISTING))
        .hasMessageContaining("during the import");
    assertThat(keys).isEmpty();
  }

  private void importAfterWrite(String text, StandardOpenOption mode) throws IOException {
    InputFile file = createFile("rows.csv", CONTENT.getBytes(UTF_8));
    var unused = file.checkRows();
    Files.writeString(directory.resolve("rows.csv"), text, mode);
    file.readRows("Reading", (row, lineNumber) -> keys.add(row.getRowKey().toStringUtf8()));
  }
}
