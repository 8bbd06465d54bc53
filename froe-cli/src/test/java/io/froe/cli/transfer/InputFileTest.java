package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFileTest extends ImportFixture {
  private static final List<String> EXPECTED_CELLS =
      List.of("d1 m:city=Zürich", "d1 m:level=1,50", "d2 m:level=7");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,city,level\nd1,Zürich,\"1,50\"\nd2,,7\n",
        "\uFEFFKey;M:city;m:level\r\nd1;Zürich;1,50\r\nd2;;7",
        "device\tcity\tlevel\rd1\tZürich\t1,50\rd2\t\t7\r",
        "Readings,,\n\n key , city , level\n,,\nd1,Zürich,\"1,50\"\n\nd2,,7\n\n",
        "key, city, level\nd1, Zürich, \"1,50\"\nd2, , 7\n",
        "sep=;\ncity;level;key;\nZürich;1,50;d1;\n;7;d2;\n",
        "# exported on Monday, by cron\n,key,city,level\n,d1,Zürich,\"1,50\"\n,d2,,7\n"
      })
  void readsSameCellsFromEveryFormOfCsv(String content) throws IOException {
    assertThat(readCells("rows.csv", content.getBytes(UTF_8))).isEqualTo(EXPECTED_CELLS);
    assertThat(readCells("rows.csv", content.replace("\uFEFF", "").getBytes(UTF_16)))
        .isEqualTo(EXPECTED_CELLS);
  }

  @Test
  void readsBothFormsOfJsonLines() throws IOException {
    String content =
        """
        {"key":"d1","city":"Zürich","cells":[{"family":"m","qualifier":"level","value":"1,50"}]}

        {"key_base64":"ZDI=","m:level":7,"city":null}
        """;

    assertThat(readCells("rows.jsonl", content.getBytes(UTF_8))).isEqualTo(EXPECTED_CELLS);
  }

  @Test
  void reportsEveryInvalidCsvLineWithItsCause() {
    String content = "key,a,b\nk1,\"two\nlines\",1\n,1,2\nk3,1\nk4,1,2,3\nk5,\"open,2\n";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCells("rows.csv", content.getBytes(UTF_8)))
        .withMessageContainingAll(
            "line 4: the row key is empty",
            "line 5: the line has 2 fields",
            "line 6: field 4 has no name",
            "line 7: ");
  }

  @Test
  void reportsEveryInvalidJsonLineWithItsCause() {
    String content = "{\"key\":\"k\",\"x:a\":1}\n{key:1}\n{\"a\":1}\n[]\n{\"key\":\"k\"} 1\n";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCells("rows.jsonl", content.getBytes(UTF_8)))
        .withMessageContainingAll(
            "line 1: the table has no family 'x'",
            "line 2: invalid JSON",
            "line 3: expected a string in the field \"key\"",
            "line 4: expected one JSON object",
            "line 5: invalid JSON");
  }

  @Test
  void rejectsOtherEncodingUnlessItIsNamed() throws IOException {
    byte[] content = "key,city\nd0,Bern\nd1,Zürich\n".getBytes(ISO_8859_1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCells("rows.csv", content))
        .withMessageContainingAll("line 3", "--encoding");
    assertThat(readCells("rows.csv", content, "--encoding=windows-1252"))
        .contains("d1 m:city=Zürich");
  }

  @Test
  void rejectsPaddedRowKeyUnlessAnOptionDecides() throws IOException {
    byte[] content = "key,city\n d1 ,\" Bern\"\n".getBytes(UTF_8);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCells("rows.csv", content))
        .withMessageContainingAll("line 2", "' d1 '", "--spaces");
    assertThat(readCells("rows.csv", content, "--spaces=STRIP")).containsExactly("d1 m:city=Bern");
    assertThat(readCells("rows.csv", content, "--spaces=KEEP"))
        .containsExactly(" d1  m:city= Bern");
  }

  @Test
  void rejectsAmbiguousDelimiter() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCells("rows.csv", "key,a;b\nk,1;2\n".getBytes(UTF_8)))
        .withMessageContaining("--delimiter");
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "@cmd", "-2+3", "'=quoted", "'plain", "-1.5e3", "'-1", "\t="})
  void exportedFieldIsNoFormulaAndIsImportedUnchanged(String text) {
    String field = CsvText.formatField(ByteString.copyFromUtf8(text), ByteString.EMPTY);

    assertThat(field).matches("'.*|-1\\.5e3");
    assertThat(CsvText.parseField(field)).isEqualTo(text);
  }
}
