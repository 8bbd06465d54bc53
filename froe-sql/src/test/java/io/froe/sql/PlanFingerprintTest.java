package io.froe.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.sql.execution.MergeExecution;
import io.froe.sql.plan.PlanFingerprint;
import io.froe.sql.plan.QueryPlan;
import io.froe.sql.value.QueryException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanFingerprintTest {
  private final InMemoryTable table = DialectTest.createTable();

  @Test
  void pageOfAnotherPlanOrWithoutAFingerprintIsRefused() {
    MergeExecution merge =
        new MergeExecution(
            table.compileQuery("SELECT 2 FROM t", Map.of()),
            InMemoryTable.createMeter(),
            row -> {});
    for (ByteString page :
        List.of(
            readPage("SELECT 2.5 FROM t"),
            readPage("SELECT 3 FROM t"),
            ByteString.copyFrom(new byte[] {2, 4}),
            ByteString.EMPTY)) {
      assertThatThrownBy(() -> merge.addPage(page))
          .isInstanceOfSatisfying(
              QueryException.class, e -> assertThat(e.getCode()).isEqualTo(Code.UNAVAILABLE));
    }
  }

  /** If the bytes change, raise the revision, and then update both expected values. */
  @Test
  void statesOfAccumulatorsChangeOnlyWithTheRevision() {
    ByteString page =
        readPage(
            """
            SELECT site, COUNT(DISTINCT a), SUM(TO_INT64(a)), AVG(TO_INT64(a) / 2), MIN(a),
                   MAX_BY(a, _timestamp), STDDEV(TO_INT64(a)), APPROX_QUANTILES(a, 2)
            FROM UNPACK((SELECT site, m['a'] AS a FROM t(with_history => TRUE))) GROUP BY site
            """);
    assertThat(
            PlanFingerprint.ENGINE_REVISION + ":" + Hashing.crc32c().hashBytes(page.toByteArray()))
        .isEqualTo("3:66a4ad6b");
  }

  /** The checksums are those of the pages of release 97f906be. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
520160147 | SELECT * FROM t, UNNEST(MAP_ENTRIES(m)) AS e
3891372886 | SELECT site, SUM(LENGTH(_key) / 4), AVG(LENGTH(device) / 3) FROM t GROUP BY site
533589972 | SELECT SUM(CAST('inf' AS FLOAT64) * LENGTH(_key)), SUM(CAST('nan' AS FLOAT64) * LENGTH(_key)) FROM t
3343778714 | SELECT ABS(f), -f, f = 0.1, IF(f > 0, f, 0.1) FROM (SELECT CAST(LENGTH(_key) / 70 AS FLOAT32) AS f FROM t)
3660497135 | SELECT -LENGTH(_key) AS SiTe FROM (SELECT _key, site, device AS SITE FROM t) ORDER BY site LIMIT 2
1190012854 | SELECT COUNT(DISTINCT site), MIN(_key), MAX_BY(site, device), STDDEV(LENGTH(_key)), APPROX_QUANTILES(device, 2) FROM t
""")
  void previousDialectHasThePagesOfThePreviousRelease(long expectedChecksum, String text) {
    table.usePreviousDialect();

    assertThat(Hashing.crc32().hashBytes(readPage(text).toByteArray()).padToLong())
        .isEqualTo(expectedChecksum);
  }

  @Test
  void previousDialectReportsTheOverflowOfAPage() {
    table.usePreviousDialect();

    assertThat(table.formatResult("SELECT SUM(LENGTH(_key) / 2) FROM t")).isEqualTo("15");
    table.rowsPerPage = 4;
    assertThatThrownBy(() -> table.formatResult("SELECT SUM(LENGTH(_key) * 1e307) FROM t"))
        .hasMessageContaining("outside the range of FLOAT64");
  }

  private ByteString readPage(String text) {
    QueryPlan plan = table.compileQuery(text, Map.of());
    return table.readPage(plan, table.listKeys(plan.scan()));
  }
}
