package io.froe.testing.stress;

import java.util.LinkedHashMap;
import java.util.Map;

/** Queries at the limits of SQL, on the rows that {@link ExtremeClient} writes. */
final class ExtremeQueries {
  private static final String NUMBERS = "UNNEST([0, 1, 2, 3, 4, 5, 6, 7, 8, 9])";

  private ExtremeQueries() {}

  /** Returns each query's text by a name. */
  static Map<String, String> createQueries(String tableId) {
    String table = "`" + tableId + "`";
    String values = table + ", UNNEST(MAP_VALUES(f)) AS v";
    String digits = "%1$s a, %1$s b, %1$s c, %1$s d, %1$s e, %1$s g, %1$s h".formatted(NUMBERS);
    String number = "a + 10 * (b + 10 * (c + 10 * (d + 10 * (e + 10 * (g + 10 * h)))))";
    String longText =
        "REPLACE(REPLACE('%1$s', 'x', '%1$s'), 'x', '\u20ac,y')".formatted("x".repeat(300));
    Map<String, String> queries = new LinkedHashMap<>();
    queries.put("all rows", "SELECT * FROM " + table);
    queries.put("history", "SELECT * FROM " + table + "(with_history => TRUE)");
    queries.put("copied columns", "SELECT " + "f, ".repeat(999) + "f FROM " + table);
    queries.put("sorted values", "SELECT v FROM " + values + " ORDER BY v");
    queries.put("grouped values", "SELECT v, COUNT(*) FROM " + values + " GROUP BY v");
    queries.put("distinct values", "SELECT COUNT(DISTINCT v) FROM " + values);
    queries.put("encoded values", "SELECT TO_HEX(v), TO_BASE64(v) FROM " + values);
    queries.put(
        "converted values",
        "SELECT MAX(LENGTH(UPPER(TRIM(SAFE_CONVERT_BYTES_TO_STRING(v))))) FROM " + values);
    queries.put("split values", "SELECT MAX(ARRAY_LENGTH(SPLIT(v, b''))) FROM " + values);
    queries.put("many groups", "SELECT " + number + " AS n FROM " + digits + " GROUP BY n");
    queries.put("many sorted rows", "SELECT " + number + " AS n FROM " + digits + " ORDER BY n");
    queries.put("many result rows", "SELECT " + number + " FROM " + digits);
    queries.put("long strings", "SELECT UPPER(" + longText + ") FROM " + digits);
    queries.put("long arrays", "SELECT SPLIT(" + longText + ") FROM " + digits);
    queries.put("longest text", "SELECT [" + "1,".repeat(32_000) + "1]");
    queries.put(
        "longest plan", "EXPLAIN SELECT " + "f['q'] || f['r'], ".repeat(999) + "1 FROM " + table);
    return queries;
  }
}
