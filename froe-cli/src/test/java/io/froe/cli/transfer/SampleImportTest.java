package io.froe.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Ascii;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files with several samples of one device. */
class SampleImportTest extends ImportFixture {
  private static final String SAMPLES =
      "device;time;pm10\nroof;1970-01-01T00:00:01Z;8.1\nroof;1970-01-01T00:00:02Z;9.2\n";

  @Test
  void refusesSamplesThatOverwriteEachOtherUnlessAnOptionDecides() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(SAMPLES))
        .withMessageContainingAll(
            "lines 2 and 3", "'roof'", "--timestamp-column", "--key-column", "--duplicates");
    assertThat(readCsv(SAMPLES, "--duplicates=LAST")).endsWith("roof m:pm10=9.2");
    assertThat(readCsv(SAMPLES, "--key-column=device", "--key-column=time"))
        .containsExactly(
            "roof#1970-01-01T00:00:01Z m:pm10=8.1", "roof#1970-01-01T00:00:02Z m:pm10=9.2");
    assertThat(importCells("rows.csv", SAMPLES.getBytes(UTF_8), "--timestamp-column=TIME"))
        .map(InputCell::timestampMicros)
        .containsExactly(1_000_000L, 2_000_000L);
  }

  @Test
  void acceptsRepeatedKeyThatOverwritesNoValue() throws IOException {
    assertThat(readCsv("key,a,b\nd,1,\nd,,2\nd,1,\n"))
        .containsExactly("d m:a=1", "d m:b=2", "d m:a=1");
  }

  @Test
  @Tag("full")
  void findsDuplicateWhoseFingerprintWasSpilled() {
    StringBuilder content = new StringBuilder("key,a,b,c,d,e,f\n");
    for (int index = 0; index < 100_000; index++) {
      content.append('d').append(index).append(",1,1,1,1,1,1\n");
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(content + "d0,,,,,,2\n"))
        .withMessageContainingAll("lines 2 and 100002", "'d0'", "m:f");
  }

  @Test
  void appliesKeyAndTimestampOptionsToJson() throws IOException {
    String content =
        """
        {"site":"a","id":7,"time":1,"v":1}
        {"v":2,"time":2.5,"id":7,"site":"a"}
        """;
    String[] options = {
      "--key-column=site",
      "--key-column=id",
      "--timestamp-column=time",
      "--timestamp-format=seconds"
    };

    assertThat(readJson(content, options)).containsExactly("a#7 m:v=1", "a#7 m:v=2");
    assertThat(importCells("rows.jsonl", content.getBytes(UTF_8), options))
        .map(InputCell::timestampMicros)
        .containsExactly(1_000_000L, 2_500_000L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readJson(content, "--key-column=site"))
        .withMessageContaining("lines 1 and 2");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readJson("{\"key\":\"k\",\"v\":1,\"v\":2}"))
        .withMessageContaining("\"v\" appears twice");
  }

  @Test
  void refusesKeyPartThatContainsSeparator() throws IOException {
    String content = "a,b,v\nx#y,z,1\n";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(content, "--key-column=a", "--key-column=b"))
        .withMessageContaining("--key-separator");
    assertThat(readCsv(content, "--key-column=a", "--key-column=b", "--key-separator=/"))
        .containsExactly("x#y/z m:v=1");
  }

  @Test
  void countsCellsThatGcRulesRemove() throws IOException {
    assertThat(countCollectedCells()).isZero();
    family.getGcRuleBuilder().setMaxNumVersions(1);
    assertThat(countCollectedCells()).isEqualTo(1);
    family.getGcRuleBuilder().getMaxAgeBuilder().setSeconds(3600);
    assertThat(countCollectedCells()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2025-03-01T14:05:00Z            |
          2025-03-01t14:05:00.000z        |
          2025-03-01 16:05+02             |
          2025-03-01 19:35:00 +0530       |
          2025-03-01T09:05:00-05:00       | --time-zone=Asia/Tokyo
          2025-03-01 14:05:00 UTC         |
          2025-03-01 16:05:00 UTC+02:00   |
          Sat, 1 Mar 2025 14:05:00 GMT    |
          2025/3/1 15:05                  | --time-zone=Europe/Zurich
          01.03.2025 14:05:00             | --time-zone=UTC
          March 1, 2025 2:05 PM           | --time-zone=UTC
          01-MAR-2025 14:05               | --time-zone=UTC
          3/1/25 14:05                    | --time-zone=UTC;--timestamp-format=M/d/yy H:mm
          20250301140500                  | --time-zone=UTC;--timestamp-format=yyyyMMddHHmmss
          1740837900                      | --timestamp-format=seconds
          1740837900000                   | --timestamp-format=millis
          1740837900000999999             | --timestamp-format=nanos;--truncate-timestamps
          """)
  void readsEverySpellingOfOneTimestamp(String text, String options) throws IOException {
    assertThat(readTimestamp(text, options))
        .isEqualTo(Instant.parse("2025-03-01T14:05:00Z").toEpochMilli() * 1000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3/1/91      | M/d/yy             | 1991
          91-09-6     | YY-ww-e            | 1991
          2091-09-5   | YYYY-ww-e          | 2091
          700301      | uuMMdd             | 1970
          3/1/49      | M/d/[yyyy][yy]     | 2049
          3/1/2091    | M/d/[yyyy][yy]     | 2091
          yy 99-03-01 | 'yy 'yy-MM-dd      | 1999
          """)
  void readsTwoDigitYearFrom1950To2049(String text, String pattern, int expectedYear)
      throws IOException {
    assertThat(readTimestamp(text, "--time-zone=UTC;--timestamp-format=" + pattern))
        .isEqualTo(Instant.parse(expectedYear + "-03-01T00:00:00Z").toEpochMilli() * 1000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          01/02/2025 14:05            | --timestamp-format    | --time-zone=UTC
          1740837900                  | --timestamp-format    |
          1740837900000               | --timestamp-format    | --timestamp-format=seconds
          1.74E+09                    | --timestamp-format    | --timestamp-format=seconds
          2025-02-30T00:00Z           | invalid               |
          2025-03-01 02:05            | --timestamp-format    | --time-zone=UTC;--timestamp-format=yyyy-MM-dd hh:mm
          2025-03-01 14:05            | --time-zone           |
          2025-10-26 02:30            | occurs 2 times        | --time-zone=Europe/Zurich
          2025-03-30 02:30            | occurs 0 times        | --time-zone=Europe/Zurich
          2025-03-01T14:05:00.000001Z | --truncate-timestamps |
          3/1/65 14:05                | before 1970           | --time-zone=UTC;--timestamp-format=M/d/yy H:mm
          1969-12-31T23:59Z           | before 1970           |
          ''                          | timestamp is empty    |
          """)
  void refusesAmbiguousOrInvalidTimestamp(String text, String expectedMessage, String options) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readTimestamp(text, options))
        .withMessageContainingAll("line 2", expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "2025-07-01 12:00 BST, Europe/London, 2025-07-01T11:00:00Z",
    "2025-07-01 12:00 IST, Asia/Kolkata, 2025-07-01T06:30:00Z",
    "2025-11-02 01:30 EDT, America/New_York, 2025-11-02T05:30:00Z",
    "2025-11-02 01:30 EST, America/New_York, 2025-11-02T06:30:00Z",
    "2025-07-01 12:00 GMT, Europe/London, 2025-07-01T12:00:00Z"
  })
  void resolvesAZoneNameInTheGivenRegion(String text, String zone, Instant expectedTime)
      throws IOException {
    assertThat(readTimestamp(text, "--timestamp-format=yyyy-MM-dd HH:mm z;--time-zone=" + zone))
        .isEqualTo(expectedTime.toEpochMilli() * 1000);
  }

  @ParameterizedTest
  @CsvSource({
    "2025-07-01 12:00 CET, --time-zone,",
    "2025-07-01 12:00 CET, another zone name, --time-zone=Europe/Zurich",
    "2025-07-01 12:00 PST, --time-zone, --timestamp-format=yyyy-MM-dd HH:mm z",
    "2025-03-01-0930, --timestamp-format, --time-zone=Asia/Tokyo",
    "2025-03-01-0000, --timestamp-format,"
  })
  void refusesAnUncertainZone(String text, String expectedMessage, String options) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readTimestamp(text, options))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "2025-03-01 08:00-08:15, --time-zone=Europe/Berlin",
    "2025-03-01 08:00-09:00, --time-zone=Europe/Berlin",
    "2025-03-01 22:00-06:00, --time-zone=Europe/Berlin",
    "01.03.2025 16:45 -17:00,",
    "2025-03-01 08:00-09:00,",
    "2025-03-01 23:00-00:00,",
    "2025-03-01 22:00-06:00,",
    "2025-03-01 06:00-01:00,",
    "2025-03-01T08:00-08:15,",
    "2025-03-01 08:00:00-09:00:00,"
  })
  void refusesAnIntervalThatResemblesAnOffset(String text, String options) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readTimestamp(text, options))
        .withMessageContainingAll("line 2", "interval", "--timestamp-format");
  }

  @ParameterizedTest
  @CsvSource({
    "2025-03-01 02:00:00-05:00,",
    "2025-03-01 02:00:00.000-05:00,",
    "2025-03-01T02:00-05:00,",
    "2025-03-01 02:00 -0500,",
    "2025-03-01 02:00 GMT-05:00,",
    "2025-03-01 06:00-01:00, --time-zone=-01:00",
    "2025-03-01 02:00-05:00, --time-zone=America/New_York",
    "2025-03-01 02:00-05:00, --timestamp-format=yyyy-MM-dd HH:mmXXX"
  })
  void readsANegativeOffset(String text, String options) throws IOException {
    assertThat(readTimestamp(text, options))
        .isEqualTo(Instant.parse("2025-03-01T07:00:00Z").toEpochMilli() * 1000);
  }

  @ParameterizedTest
  @CsvSource({
    "2025-02-28T24:00:00Z,",
    "28.02.2025 24:00, --time-zone=UTC",
    "2/28/2025 24:00, --time-zone=UTC;--timestamp-format=M/d/yyyy H:mm",
    "2025022824, --time-zone=UTC;--timestamp-format=yyyyMMddHH"
  })
  void readsHour24AsTheStartOfTheNextDay(String text, String options) throws IOException {
    assertThat(readTimestamp(text, options))
        .isEqualTo(Instant.parse("2025-03-01T00:00:00Z").toEpochMilli() * 1000);
  }

  @ParameterizedTest
  @CsvSource({"2025-02-30T24:00Z", "2025-02-28T24:01Z", "2025-02-28T24:00:01Z"})
  void refusesAnInvalidTimeInHour24(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readTimestamp(text, null))
        .withMessageContaining("invalid");
  }

  @Test
  void readsTextForAnAggregateFamilyAsADecimalNumber() throws IOException {
    family.getValueTypeBuilder().getAggregateTypeBuilder().getSumBuilder();

    assertThat(importCells("rows.csv", "key,total\nd,12345678\ne,-5\n".getBytes(UTF_8)))
        .map(cell -> cell.value().asReadOnlyByteBuffer().getLong())
        .containsExactly(12_345_678L, -5L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv("key,total\nd,12345.67\n"))
        .withMessageContaining("decimal integer");
  }

  @Test
  void refusesAQuotedNumberForAnAggregateFamilyInCells() {
    family.getValueTypeBuilder().getAggregateTypeBuilder().getSumBuilder();
    String line = "{'key':'a','cells':[{'family':'m','qualifier':'q','value':'12345678'}]}";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> readJson(line.replace('\'', '"')))
        .withMessageContaining("--aggregate-text");
  }

  @ParameterizedTest
  @CsvSource({
    "12345678, decimal, 12345678",
    "12345678, bytes, 3544952156018063160",
    "42, bytes, 42"
  })
  void readsAQuotedAggregateValueAsTheOptionSays(String text, String option, long expectedValue)
      throws IOException {
    family.getValueTypeBuilder().getAggregateTypeBuilder().getSumBuilder();
    String line = "{'key':'a','cells':[{'family':'m','qualifier':'q','value':'" + text + "'}]}";

    assertThat(
            importCells(
                "rows.jsonl",
                line.replace('\'', '"').getBytes(UTF_8),
                "--aggregate-text=" + Ascii.toUpperCase(option)))
        .map(cell -> cell.value().asReadOnlyByteBuffer().getLong())
        .containsExactly(expectedValue);
  }

  private long readTimestamp(String text, String options) throws IOException {
    byte[] content = ("key;time;v\nd;" + text + ";1\n").getBytes(UTF_8);
    String[] arguments = options == null ? new String[0] : options.split(";");
    return importCells(
            "rows.csv", content, ObjectArrays.concat(arguments, "--timestamp-column=time"))
        .get(0)
        .timestampMicros();
  }

  private long countCollectedCells() throws IOException {
    return createFile("rows.csv", SAMPLES.getBytes(UTF_8), "--timestamp-column=time")
        .checkRows()
        .collectedCellCount();
  }
}
