package io.froe.bench.telemetry;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.froe.bench.driver.TableDriver;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A query of the benchmark, and a description from which Java computes its last column.
 *
 * @param template has a {@code %s} for the samples: the columns device, _timestamp and {@code
 *     metrics}
 * @param deviceCount the random devices that it reads, or 0 for all
 * @param minuteCount the last minutes of the day that it reads; 1 selects the newest cells instead
 */
record SqlQuery(
    String name,
    String template,
    List<String> metrics,
    int deviceCount,
    int minuteCount,
    Expectation expectation) {
  private static final ImmutableList<String> ONE_METRIC = ImmutableList.of("temperature");
  private static final ImmutableList<String> FIVE_METRICS =
      ImmutableList.of("current", "humidity", "pressure", "voltage", "temperature");
  private static final int DAY = HistoryTable.SAMPLE_COUNT;
  private static final int FLEET = Integer.MAX_VALUE;
  private static final ToDoubleFunction<DoubleSummaryStatistics> MAX =
      DoubleSummaryStatistics::getMax;
  private static final ToDoubleFunction<DoubleSummaryStatistics> MEAN =
      DoubleSummaryStatistics::getAverage;

  static final ImmutableList<SqlQuery> ALL =
      ImmutableList.of(
          new SqlQuery(
              "device-hour",
              "SELECT TIMESTAMP_TRUNC(_timestamp, MINUTE), MAX(temperature) FROM %s GROUP BY 1 ORDER BY 1",
              ONE_METRIC,
              1,
              60,
              new Expectation(1, 1, MAX, values -> values)),
          new SqlQuery(
              "device-day",
              "SELECT TIMESTAMP_BUCKET(_timestamp, INTERVAL 5 MINUTE), AVG(temperature) FROM %s GROUP BY 1 ORDER BY 1",
              ONE_METRIC,
              1,
              DAY,
              new Expectation(1, 5, MEAN, values -> values)),
          new SqlQuery(
              "8-devices-5-metrics",
              "SELECT TIMESTAMP_TRUNC(_timestamp, HOUR), MAX(current), MAX(humidity), MAX(pressure), MAX(voltage), MAX(temperature) FROM %s GROUP BY 1 ORDER BY 1",
              FIVE_METRICS,
              8,
              DAY / 2,
              new Expectation(FLEET, 60, MAX, values -> values)),
          new SqlQuery(
              "site-hourly-mean",
              "SELECT SUBSTR(device, 1, 12), TIMESTAMP_TRUNC(_timestamp, HOUR), AVG(temperature) FROM %s GROUP BY 1, 2",
              ONE_METRIC,
              0,
              DAY,
              new Expectation(100, 60, MEAN, values -> values)),
          new SqlQuery(
              "device-hourly-5-means",
              "SELECT device, TIMESTAMP_TRUNC(_timestamp, HOUR), AVG(current), AVG(humidity), AVG(pressure), AVG(voltage), AVG(temperature) FROM %s GROUP BY 1, 2",
              FIVE_METRICS,
              0,
              DAY / 2,
              new Expectation(1, 60, MEAN, values -> values)),
          new SqlQuery(
              "top-10-devices",
              "SELECT device, AVG(temperature) FROM %s GROUP BY 1 ORDER BY 2 DESC LIMIT 10",
              ONE_METRIC,
              0,
              DAY,
              new Expectation(
                  1,
                  DAY,
                  MEAN,
                  values -> values.map(value -> -value).sorted().limit(10).map(value -> -value))),
          new SqlQuery(
              "threshold",
              "SELECT device, _timestamp, temperature FROM %s WHERE temperature > 33.45",
              ONE_METRIC,
              0,
              DAY / 2,
              new Expectation(1, 1, MAX, values -> values.filter(value -> value > 33.45))),
          new SqlQuery(
              "last-5-minutes",
              "SELECT TIMESTAMP_TRUNC(_timestamp, MINUTE), MAX(temperature) FROM %s GROUP BY 1 ORDER BY 1 DESC LIMIT 5",
              ONE_METRIC,
              0,
              5,
              new Expectation(FLEET, 1, MAX, values -> values)),
          new SqlQuery(
              "latest-of-each-device",
              "SELECT device, MAX_BY(temperature, _timestamp) FROM %s GROUP BY 1",
              ONE_METRIC,
              0,
              1,
              new Expectation(1, 1, MAX, values -> values)),
          new SqlQuery(
              "low-battery",
              "SELECT device, MAX_BY(battery, _timestamp) AS level FROM %s GROUP BY 1 HAVING level < 86",
              List.of("battery"),
              0,
              1,
              new Expectation(1, 1, MAX, values -> values.filter(value -> value < 86))),
          new SqlQuery(
              "windows-above-threshold",
              "SELECT COUNT(*) FROM (SELECT device FROM %s GROUP BY device, TIMESTAMP_BUCKET(_timestamp, INTERVAL 10 MINUTE) HAVING AVG(temperature) > 30.005)",
              ONE_METRIC,
              0,
              240,
              new Expectation(
                  1,
                  10,
                  MEAN,
                  values ->
                      DoubleStream.of((double) values.filter(value -> value > 30.005).count()))));

  /**
   * Groups the last metric by consecutive devices and minutes, and then selects among the groups'
   * statistics.
   */
  record Expectation(
      int devicesPerGroup,
      int minutesPerGroup,
      ToDoubleFunction<DoubleSummaryStatistics> statistic,
      UnaryOperator<DoubleStream> selector) {}

  /** Returns the text, which has the parameters {@code devices} and {@code start}. */
  String formatSql(String tableId) {
    String decodedColumns =
        metrics.stream()
            .map(
                metric ->
                    "%s(%s) AS %s"
                        .formatted(
                            DeviceMetrics.isFloat(metric) ? "TO_FLOAT64" : "TO_INT64",
                            metric,
                            metric))
            .collect(Collectors.joining(", "));
    String storedColumns =
        metrics.stream()
            .map(metric -> "%s['%s'] AS %s".formatted(TableDriver.FAMILY, metric, metric))
            .collect(Collectors.joining(", "));
    return template.formatted(
        "(SELECT device, _timestamp, %s FROM UNPACK((SELECT device, %s FROM `%s`(with_history => TRUE, %s) %s)))"
            .formatted(
                decodedColumns,
                storedColumns,
                tableId,
                minuteCount == 1 ? "latest_n => 1" : "after_or_equal => @start",
                deviceCount == 0 ? "" : "WHERE device IN UNNEST(@devices)"));
  }

  /** Returns the last column of the result, sorted. {@code devices} is ascending. */
  double[] computeExpectedValues(DeviceMetrics generator, List<Integer> devices) {
    String metric = metrics.get(metrics.size() - 1);
    List<List<Integer>> buckets =
        Lists.partition(
            IntStream.range(DAY - minuteCount, DAY).boxed().toList(), expectation.minutesPerGroup);
    return expectation
        .selector
        .apply(
            Lists.partition(devices, Math.min(devices.size(), expectation.devicesPerGroup)).stream()
                .flatMap(
                    group ->
                        buckets.stream()
                            .map(
                                minutes -> {
                                  DoubleSummaryStatistics statistics =
                                      new DoubleSummaryStatistics();
                                  group.forEach(
                                      device ->
                                          minutes.forEach(
                                              minute ->
                                                  statistics.accept(
                                                      generator.computeNumber(
                                                          device, minute, metric))));
                                  return statistics;
                                }))
                .mapToDouble(expectation.statistic))
        .sorted()
        .toArray();
  }
}
