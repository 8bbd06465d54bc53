package io.froe.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvLayoutTest extends ImportFixture {
  private static final String ROWS = "d1,20.5\nd2,21.5\n";
  private static final List<String> EXPECTED_CELLS = List.of("d1 m:level=20.5", "d2 m:level=21.5");

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",level\n",
        "Readings\n,level\n",
        ",m\n,level\n",
        "#station,ridge\ndevice,level\n",
        "#station,ridge\n#height,2100\n\ndevice,level\n",
        "#device,level\n",
        "# device,level\n",
        "# logger 7\n# key,level\n",
        "\"Ridge\" station\ndevice,level\n",
        "device,level\n,cm\n",
        "device,level\n,-\n",
        "device,level\n------,-----\n",
        "device,level\n,-\n------,-----\n",
        "device,level\n==========,======\n,cm\n",
        "device,level\n[-],[furlong]\n",
        "device,level\nunit,µg/m³\n,Avg\n"
      })
  void findsHeaderAndFirstRow(String firstLines) throws IOException {
    assertThat(readCsv(firstLines + ROWS)).isEqualTo(EXPECTED_CELLS);
    assertThat(readCsv((firstLines + ROWS).replace(',', ';').replace("\n", "\r\n")))
        .isEqualTo(EXPECTED_CELLS);
  }

  static List<Arguments> listAmbiguousLayouts() {
    return List.of(
        arguments("", "--columns", "device,level"),
        arguments("#station,ridge\n#device,level\n", "--header-line", "2"),
        arguments("station,ridge\ndevice,level\n", "--header-line", "2"),
        arguments("TOA5,mast,77\ndevice,level\n", "--header-line", "2"),
        arguments("device,level\nname,furlong\n", "--data-line", "3"),
        arguments("device,level\n,cm\n------,-----\n", "--data-line", "4"),
        arguments("device,level\n-,-\n", "--data-line", "3"),
        arguments("device,level\n---,---\n", "--data-line", "3"),
        arguments("key,level\nA,V\n", "--data-line", "3"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousLayouts")
  void namesOptionThatDecidesAmbiguousLayout(String firstLines, String option, String value)
      throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(firstLines + ROWS))
        .withMessageContaining(option);
    assertThat(readCsv(firstLines + ROWS, option, value)).isEqualTo(EXPECTED_CELLS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "d1,on\nd2,off\nd3,on\n",
        "------,----\ndevice,city\nd1,Bern\nd2,Rome\n",
        "#device,city\nd1,Bern\nd2,Rome\n",
        "station,ridge\nheight,2100\ntime,level\n2025-03-01,7\n2025-03-02,8\n"
      })
  void refusesUncertainHeader(String content) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(content))
        .withMessageContaining("--header-line");
  }

  @Test
  void keepsFirstRowThatHasText() throws IOException {
    assertThat(readCsv("device,level\nd0,N/A\n" + ROWS)).startsWith("d0 m:level=N/A");
    assertThat(readCsv("key,level\nd0,offline\n" + ROWS)).startsWith("d0 m:level=offline");
    assertThat(readCsv("device,level\ns,m\n" + ROWS, "--data-line=2")).startsWith("s m:level=m");
  }

  @Test
  void importsALineOfDashesOnlyWithAnOption() throws IOException {
    assertThat(readCsv("id,name,v\n--,----,-\n1,ann,3\n\n(1 rows affected)\n"))
        .containsExactly("1 m:name=ann", "1 m:v=3");
    assertThat(readCsv("id,name\n--,----\n1,ann\n", "--data-line=2")).startsWith("-- m:name=----");

    String content = "device,level\nd0,1\n------,-----\n" + ROWS;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(content))
        .withMessageContaining("--footer-lines 0");
    assertThat(readCsv(content, "--footer-lines=0")).contains("------ m:level=-----");
  }

  @Test
  void readsFamilyLineOfCbt() throws IOException {
    assertThat(readCsv(",m,\n,volts,amps\nr1,229,1.5\n"))
        .containsExactly("r1 m:volts=229", "r1 m:amps=1.5");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(",m,x\n,volts,amps\nr1,229,1.5\n"))
        .withMessageContaining("no family 'x'");
  }

  @Test
  void readsColonAsPartOfQualifierUnlessItMayFollowFamily() throws IOException {
    assertThat(readCsv("Time +02:00,Level (serial: 7),m:a\nt1,1,2\n"))
        .containsExactly("t1 m:Level (serial: 7)=1", "t1 m:a=2");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv("key,serial:7\nd1,1\n"))
        .withMessageContainingAll("no family 'serial'", "--family");
    assertThat(readCsv("key,serial:7\nd1,1\n", "--family=m")).containsExactly("d1 m:serial:7=1");
  }

  @Test
  void replacesNamesOfHeader() throws IOException {
    assertThat(readCsv("a,a\n" + ROWS, "--header-line=1", "--columns=device,level"))
        .isEqualTo(EXPECTED_CELLS);
  }

  @Test
  void distinguishesDelimiterFromDecimalCommasInLongFile() throws IOException {
    String rows =
        IntStream.range(0, 2000)
            .mapToObj(index -> "d" + index + ";1,5;2,5\n")
            .collect(Collectors.joining());

    assertThat(readCsv("# comment\n".repeat(300) + "device;a;b\n" + rows))
        .hasSize(4000)
        .startsWith("d0 m:a=1,5", "d0 m:b=2,5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
"""
key,m:v/          ! d%d,t=20.5;h=4%<d;p=90%<d ! t=20.5;h=40;p=900
device,v/         ! d%d,a|b%<d|c%<d       ! a|b0|c0
device;v/         ! d%d;Elm, no %<d, z%<d ! Elm, no 0, z0
device;v;w//      ! d%d;1,5;2,5           ! 1,5
device;v/         ! d%d;3,1037;           ! 3,1037
Site A, 2025/id;v/ ! d%d;3,1              ! 3,1
""")
  void selectsTheSameDelimiterForAnyRowCount(String header, String row, String expectedValue)
      throws IOException {
    for (int rowCount : List.of(1, 2, 50, 99, 100, 200, 1500)) {
      String rows =
          IntStream.range(0, rowCount)
              .mapToObj(index -> row.formatted(index) + "\n")
              .collect(Collectors.joining());

      assertThat(readCsv(header.replace('/', '\n') + rows))
          .as("rowCount=%s", rowCount)
          .startsWith("d0 m:v=" + expectedValue);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
"""
Time, s;Temperature, C/0,5;20,3/1,5;20,4/                  ! --delimiter
a,1 Mar 2025 14:05,open/b,1 Mar 2025 14:06,closed/         ! --columns
a;Sat, 1 Mar 2025 14:05 GMT;x/b;March 2, 2025 2:05 PM;y/   ! --columns
key,m:value/unit,C/min,5/max,30/                           ! --data-line
key,time,flow/id,local time,cfs/a,2025-03-01,7/            ! --data-line
key,flow,turbidity/id,cfs,NTU/a,6,7/                       ! --data-line
          key,turbidity/unit,NTU/a,1/b,2/                            ! --data-line
          name,grade/s,A/t,1/u,2/                                    ! --data-line
          Report, May/id,t,peers/d0,31,a;b/d1,5,c;d/d2,8,e;f/        ! --delimiter
          device,x;y;z/d0,1;2;3/d1,4;5;6/                            ! --delimiter
          device|day|hour, t/d0|8|1, 20/d1|8|2, 21/                  ! --delimiter
          device|day|hour,t/d0|8|1,20/d1|8|2,21/                     ! --delimiter
          device;day;hour,t/d0;8;1,20/d1;8;2,21/                     ! --delimiter
""")
  void refusesAFileWithTwoReadings(String content, String expectedOption) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readCsv(content.replace('/', '\n')))
        .withMessageContaining(expectedOption);
  }

  @Test
  void readsAWindowsFileWithoutAFinalTerminatorThatCannotBeAnExport() throws IOException {
    assertThat(readCsv("key,m:a\r\nd8,40\r\nd7,41")).containsExactly("d8 m:a=40", "d7 m:a=41");
  }
}
