package io.froe.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.Value;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DialectTest {
  private static final String SITE_MEANS =
      "SELECT site, AVG(TO_INT64(a)) FROM UNPACK((SELECT site, m['a'] AS a FROM t(with_history => TRUE)))"
          + " WHERE %s GROUP BY site, TIMESTAMP_BUCKET(_timestamp, INTERVAL 10 MINUTE) ORDER BY site";
  private static final InMemoryTable TABLE = createTable();

  static InMemoryTable createTable() {
    InMemoryTable table = new InMemoryTable("site", "device");
    long value = 0;
    for (String key : List.of("bergen#p1", "oslo#p1", "oslo#p2")) {
      for (long seconds = 1; seconds <= 3; seconds++) {
        table.putCell(
            ByteString.copyFromUtf8(key),
            "m",
            "a",
            seconds * 1_000_000,
            Longs.toByteArray(++value));
      }
    }
    table.putCell(ByteString.copyFromUtf8("oslo#p1"), "m", "b", 2_000_000, "1.5".getBytes(UTF_8));
    table.putCell(ByteString.copyFromUtf8("oslo#p1"), "m", "b", 4_000_000, "2.5".getBytes(UTF_8));
    table.putCell(ByteString.copyFromUtf8("oslo#p3"), "s", "total", 0, Longs.toByteArray(70));
    return table;
  }

  /** Returns pairs of a query and its expected result or error. */
  static List<List<String>> readCases() throws IOException {
    return Lists.partition(
        Resources.readLines(Resources.getResource("dialect-cases.txt"), UTF_8).stream()
            .filter(line -> !line.isBlank() && !line.startsWith("--"))
            .map(String::strip)
            .toList(),
        2);
  }

  @ParameterizedTest
  @MethodSource("readCases")
  void queryHasExpectedResult(List<String> testCase) {
    if (testCase.get(1).startsWith("error: ")) {
      assertThatThrownBy(() -> TABLE.formatResult(testCase.get(0)), "%s", testCase.get(0))
          .isInstanceOf(QueryException.class)
          .hasMessageContaining(testCase.get(1).substring("error: ".length()));
    } else {
      assertThat("(" + TABLE.formatResult(testCase.get(0)) + ")")
          .as("%s", testCase.get(0))
          .isEqualTo(testCase.get(1));
    }
  }

  @Test
  void explainShowsKeyRangesTimeBoundsAndOwnerOperators() {
    assertThat(
            TABLE
                .executeQuery(
                    """
        EXPLAIN SELECT device, AVG(TO_INT64(a)) AS mean
        FROM UNPACK((SELECT site, device, m['a'] AS a FROM t(with_history => TRUE)))
        WHERE site = 'oslo' AND _timestamp >= '2027-01-08' GROUP BY 1 ORDER BY 2 DESC LIMIT 3
        """)
                .stream()
                .map(row -> row.get(0) + "\n")
                .collect(Collectors.joining()))
        .isEqualTo(
            """
        On the owner of each range:
          Scan t
            keys: [b'oslo#', b'oslo$')
            time: [TIMESTAMP '2027-01-08 00:00:00+00', end)
            versions: all
            columns: m[b'a'], of the rows that have them
          Project site, device, m[b'a']
          Unpack
          Filter (site = 'oslo') AND (_timestamp >= TIMESTAMP '2027-01-08 00:00:00+00')
          Aggregate AVG(TO_INT64(a)) by device
        On the server that received the query:
          Merge partial aggregates as they arrive
          Project device, $2
          Top 3 by mean DESC
          Limit 3
        """);
  }

  @Test
  void parametersAreTypeCheckedAndNarrowTheScan() {
    Value.Builder site = Value.newBuilder().setStringValue("bergen");
    site.getTypeBuilder().getStringTypeBuilder();
    String text = "SELECT device FROM t WHERE site = @Site";
    QueryPlan plan = TABLE.compileQuery(text, Map.of("site", site.build()));
    assertThat(TABLE.listKeys(plan.scan())).hasSize(1);
    assertThat(TABLE.executePlan(plan)).containsExactly(List.of("p1"));
    assertThatThrownBy(() -> TABLE.compileQuery(text, Map.of("site", site.setIntValue(1).build())))
        .hasMessage("the parameter @site is not a valid STRING: it has kind=INT_VALUE");
  }

  @Test
  void oversizedQueriesAreRefusedWithTheNameOfTheLimit() {
    assertRefused("SELECT 1" + " ".repeat(70_000), "maxQueryLength");
    for (String prefix :
        List.of(
            "(", "NOT ", "- ", "ABS(", "[", "1+", "CASE WHEN ", "* FROM (SELECT ", "INTERVAL ")) {
      assertRefused("SELECT " + prefix.repeat(4000) + "1", "maxNestingDepth");
    }
    assertRefused("SELECT m" + ".a".repeat(10_000), "maxNestingDepth");
    assertRefused("SELECT CAST(1 AS " + "ARRAY<".repeat(4000), "maxNestingDepth");
    assertRefused("SELECT 1 FROM t" + ", UNNEST([1])".repeat(1000), "maxOperatorCount");
    assertRefused("SELECT " + "1,".repeat(1001), "maxColumnCount");
    assertRefused(
        "SELECT CONCAT(site" + ",site".repeat(500) + ") x FROM t ORDER BY x" + ",x".repeat(500),
        "maxNodeCount");
    assertRefused(
        "SELECT STRUCT(x, x, x) x FROM (".repeat(30) + "SELECT 1 x" + ")".repeat(30),
        "maxTypeNodeCount");
    assertThat(
            TABLE.formatResult(
                "SELECT " + "ABS(".repeat(90) + "x" + ")".repeat(90) + " FROM UNNEST([-1]) x"))
        .isEqualTo("1");
  }

  @Test
  void growthOfValuesAndOfWorkIsMetered() {
    for (String expression :
        List.of(
            "x || x",
            "REPLACE(x, 'a', x)",
            "TO_HEX(CAST(x AS BYTES))",
            "ARRAY_TO_STRING([x, x], x)")) {
      assertRefused(
          ("SELECT " + expression + " x FROM (").repeat(60) + "SELECT 'aa' x" + ")".repeat(60),
          "memory limit");
    }
    assertRefused(
        "SELECT 1 FROM t" + ", UNNEST([1, 2, 3, 4, 5, 6, 7, 8])".repeat(20) + " x WHERE x = 0",
        "step limit");
  }

  @Test
  void derivationOfKeyRangesIsMetered() {
    String keys =
        IntStream.range(0, 1500).mapToObj(key -> "'" + key + "'").collect(Collectors.joining(","));
    String condition =
        "(_key = 'a' OR _key > '' AND ".repeat(30) + "_key IN (" + keys + ")" + ")".repeat(30);
    String text = "SELECT 1 FROM t WHERE " + (condition + " AND ").repeat(4) + "TRUE";

    assertThatThrownBy(() -> TABLE.compileQuery(text, Map.of())).hasMessage("step limit");
  }

  @Test
  void jsonValueSkipsDeepMembersAndRefusesDeeperOnes() {
    String text = "SELECT JSON_VALUE('{\"n\":%s%s,\"a\":1}', '$.a')";
    assertThat(TABLE.formatResult(text.formatted("[".repeat(999), "]".repeat(999))))
        .isEqualTo("'1'");
    assertThat(TABLE.formatResult(text.formatted("1".repeat(40_000), ""))).isEqualTo("'1'");
    assertRefused(text.formatted("[".repeat(1000), "]".repeat(1000)), "maxJsonDepth");
  }

  @Test
  void caseMappingOfALongTextIsMeteredAndMatchesItsWords() {
    String word = "\u03a3\u0391\u03a3 \u00df\u0130 \ud801\udc00\ud801\udc28 ";
    assertThat(
            TABLE.executeQuery(
                "SELECT LOWER(x), UPPER(x) FROM UNNEST(['" + word.repeat(500) + "']) x"))
        .containsExactly(
            List.of(
                word.toLowerCase(Locale.ROOT).repeat(500),
                word.toUpperCase(Locale.ROOT).repeat(500)));
    assertRefused(
        "SELECT COUNTIF(LOWER(IF(i > 0, '%s', '')) = '') FROM UNNEST([%s1]) i"
            .formatted("\u03a3 ".repeat(10_000), "1, ".repeat(200)),
        "step limit");
  }

  @Test
  void upperTimeBoundExcludesACellBeyondTheTimestampRange() {
    assertThat(
            createTableWithNanosecondCell()
                .formatResult(
                    SITE_MEANS.formatted("_timestamp < CURRENT_TIMESTAMP + INTERVAL 1 DAY")))
        .isEqualTo("'bergen', 2; 'oslo', 6.5");
  }

  @Test
  void errorNamesTheRowOfAValueThatCannotBeDecoded() {
    assertThatThrownBy(() -> TABLE.executeQuery("SELECT TO_INT64(m['b']) FROM t"))
        .hasMessageEndingWith(", in the row b'oslo#p1' [at 1:8]");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/future-sample-fails-query.md",
      withExceptions = AssertionError.class)
  void errorNamesTheRowOfAnAggregatedCellBeyondTheTimestampRange() {
    String text =
        "SELECT UNIX_SECONDS(TIMESTAMP_TRUNC(MAX(_timestamp), DAY))"
            + " FROM UNPACK((SELECT m['a'] AS a FROM t(with_history => TRUE)))";
    assertThatThrownBy(() -> createTableWithNanosecondCell().executeQuery(text))
        .hasMessageContaining("lima#p9");
  }

  @Test
  void errorNamesTheRowOfACellBeyondTheTimestampRange() {
    assertThatThrownBy(
            () -> createTableWithNanosecondCell().executeQuery(SITE_MEANS.formatted("TRUE")))
        .hasMessageContaining("lima#p9");
  }

  private static InMemoryTable createTableWithNanosecondCell() {
    InMemoryTable table = createTable();
    table.putCell(
        ByteString.copyFromUtf8("lima#p9"),
        "m",
        "a",
        InMemoryTable.CURRENT_MICROS * 1000,
        Longs.toByteArray(21));
    return table;
  }

  private static void assertRefused(String text, String expectedMessage) {
    assertThatThrownBy(() -> TABLE.executeQuery(text))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining(expectedMessage);
  }
}
