package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import io.froe.daemon.verdict.Problems;
import io.froe.protocol.ClusterProblem.Cause;
import io.froe.testing.compatibility.ClientTools;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shipped rules on synthetic series, with the promtool of {@code .ci/install-clients}. */
@Tag("full")
class AlertRulesIT {
  private static final Path RULES = Path.of("../deploy/alerts.yml").toAbsolutePath();

  /** An alert, a series, and its values for each minute in a healthy cluster and in the failure. */
  private static final String SERIES =
      """
      ProcessDown          up{job="froe",role="server"}                      1x20     0x20
      -                    up{job="froe",role="journalnode",instance="j"}    1x20     1x20
      JournalNodeEmpty     journal_node_last_written_tx_id{instance="j"}     1+1x20   _x20
      NoActiveCoordinator  froe_coordinator_active                           1x20     _x20
      -                    froe_requests_total{status="OK"}                  0+99x20  0+99x20
      -                    froe_requests_total{status="NOT_FOUND"}           0+99x20  0+99x20
      RequestErrors        froe_requests_total{status="UNAVAILABLE"}         0+1x20   0+20x20
      ServerOverloaded     froe_server_overloaded                            0x20     1x20
      -                    froe_log_sync_seconds_count                       0+99x20  0+99x20
      SlowLogSyncs         froe_log_sync_seconds_sum                         0+1x20   0+20x20
      CompactionBehind     froe_compaction_throttle_ratio                    0.2x20   0.8x20
      ReplicaDeficit       froe_coordinator_replica_deficit_age_seconds      90x20    301x20
      LastReplica          froe_coordinator_replica_deficit_largest          1x20     2x20
      CatalogCopyStale     froe_coordinator_catalog_copy_age_seconds         1x20     301x20
      ReplicaScanStale     froe_coordinator_replica_scan_age_seconds         90x20    901x20
      VerificationOverdue  froe_coordinator_replica_verification_overdue_nodes 0x20   1x20
      SlowWrites  froe_request_duration_seconds_bucket{method="WriteRows",le="1.0"}  0+9x20 0+5x20
      -           froe_request_duration_seconds_bucket{method="WriteRows",le="2.5"}  0+9x20 0+9x20
      -           froe_request_duration_seconds_bucket{method="WriteRows",le="+Inf"} 0+9x20 0+9x20
      """;

  private record Series(String alert, String selector, String healthyValues, String failedValues) {}

  @Test
  void eachFailureFiresExactlyItsAlert(@TempDir Path directory) throws Exception {
    List<Series> allSeries = new ArrayList<>();
    SERIES
        .lines()
        .map(line -> line.split(" +", -1))
        .forEach(
            fields ->
                allSeries.add(
                    new Series(
                        fields[0].equals("-") ? "" : "Froe" + fields[0],
                        fields[1],
                        fields[2],
                        fields[3])));
    String runbook = Files.readString(Path.of("../docs/runbook.md"));
    for (Cause cause :
        EnumSet.complementOf(
            EnumSet.of(
                Cause.NO_ANSWER,
                Cause.REPLICA_DEFICIT,
                Cause.LAST_REPLICA,
                Cause.SERVER_OVERLOADED,
                Cause.UNRECOGNIZED))) {
      Matcher entry =
          Pattern.compile("`" + Problems.formatName(cause) + "`: `(Froe\\w+)`").matcher(runbook);
      assertThat(entry.find()).as("the runbook has %s", cause).isTrue();
      String selector = "froe_problem{cause='" + Problems.formatName(cause) + "',instance=";
      allSeries.add(new Series("", selector + "'cut-off'}", "1x20", "1x20"));
      allSeries.add(new Series(entry.group(1), selector + "'connected'}", "0x20", "1x20"));
    }
    List<String> alerts =
        Pattern.compile("alert: (\\w+)")
            .matcher(Files.readString(RULES))
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(allSeries).extracting(Series::alert).containsAll(alerts);
    assertThat(runbook).contains(alerts);

    List<Map<String, ?>> cases = new ArrayList<>(List.of(createCase(allSeries, List.of())));
    allSeries.stream()
        .filter(series -> !series.alert.isEmpty())
        .forEach(series -> cases.add(createCase(allSeries, List.of(series))));
    Path file =
        Files.writeString(
            directory.resolve("cases.json"),
            new Gson().toJson(Map.of("rule_files", List.of(RULES.toString()), "tests", cases)));

    assertThat(
            WebClients.runProgram(
                List.of(
                    ClientTools.getTool("promtool").toString(), "test", "rules", file.toString())))
        .contains("SUCCESS");
  }

  private static Map<String, ?> createCase(List<Series> allSeries, List<Series> failedSeries) {
    List<?> inputs =
        allSeries.stream()
            .map(
                series ->
                    Map.of(
                        "series",
                        series.selector,
                        "values",
                        failedSeries.contains(series) ? series.failedValues : series.healthyValues))
            .toList();
    List<?> expected =
        failedSeries.stream()
            .map(series -> Map.of("labels", "{alertname='" + series.alert + "'}", "value", 1))
            .toList();
    String query = "count by (alertname) (ALERTS{alertstate='firing'})";
    return Map.of(
        "interval",
        "1m",
        "input_series",
        inputs,
        "promql_expr_test",
        List.of(Map.of("expr", query, "eval_time", "10m", "exp_samples", expected)));
  }
}
