package io.froe.ingest.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OtlpTranslatorTest {
  private static final String REQUEST =
      """
      {"resourceMetrics": [{
        "resource": {"attributes": [
          {"key": "service.name", "value": {"stringValue": "api"}},
          {"key": "service.namespace", "value": {"stringValue": "shop"}},
          {"key": "host.ips", "value": {"arrayValue": {"values": [{"stringValue": "a"}, {"intValue": "2"}]}}}]},
        "scopeMetrics": [{"metrics": [
          {"name": "sent", "unit": "By", "sum": {"isMonotonic": true, "aggregationTemporality": 2, "dataPoints": [
            {"timeUnixNano": "1000", "asInt": "9007199254740993", "attributes": [
              {"key": "a_b", "value": {"boolValue": true}}, {"key": "a.b", "value": {"doubleValue": 10}},
              {"key": "2xx", "value": {"intValue": "1"}}]},
            {"timeUnixNano": "2000", "flags": 1}]}},
          {"name": "delta", "sum": {"aggregationTemporality": 1}},
          {"name": "wait", "histogram": {"aggregationTemporality": 2, "dataPoints": [
            {"timeUnixNano": "3000", "count": "6", "sum": 4.5, "explicitBounds": [0.0001, 100], "bucketCounts": ["1", "2", "3"]}]}},
          {"name": "size", "summary": {"dataPoints": [
            {"timeUnixNano": "1000", "count": "2", "sum": 3, "quantileValues": [{"quantile": 0.5, "value": 1.5}]}]}},
          {"name": "scaled", "exponentialHistogram": {}}]}]}]}
      """;

  @ParameterizedTest
  @CsvSource({
    "http.server.duration, s, false, http_server_duration_seconds",
    "cpu.utilization, 1, false, cpu_utilization_ratio",
    "errors, 1, true, errors_total",
    "total.bytes.sent, By, true, bytes_sent_total",
    "speed, m/s, false, speed_meters_per_second",
    "packets, {packet}/s, false, packets_per_second",
    "3d..load-, furlong, false, _3d_load_furlong"
  })
  void namesMetricsAsPrometheusDoes(String name, String unit, boolean isCounter, String expected) {
    Metric.Builder metric = Metric.newBuilder().setName(name).setUnit(unit);
    if (isCounter) {
      metric.getSumBuilder().setIsMonotonic(true);
    } else {
      metric.getGaugeBuilder().addDataPointsBuilder();
    }
    assertThat(OtlpNames.convertMetricName(metric.build())).isEqualTo(expected);
  }

  @Test
  void translatesEachType() throws IOException {
    assertThat(translateRequest(createRequest()))
        .containsExactly(
            "sent_bytes_total[a_b:10;true, job:shop/api, key_2xx:1] 9007199254740993i @1",
            "sent_bytes_total[job:shop/api] 7ff0000000000002 @2",
            "!2: delta has temporality=AGGREGATION_TEMPORALITY_DELTA; export cumulative values",
            "wait_sum[job:shop/api] 4.5 @3",
            "wait_count[job:shop/api] 6.0 @3",
            "wait_bucket[job:shop/api, le:0.0001] 1.0 @3",
            "wait_bucket[job:shop/api, le:100] 3.0 @3",
            "wait_bucket[job:shop/api, le:+Inf] 6.0 @3",
            "size_sum[job:shop/api] 3.0 @1",
            "size_count[job:shop/api] 2.0 @1",
            "size[job:shop/api, quantile:0.5] 1.5 @1",
            "!5: scaled is an exponential histogram; export explicit buckets",
            "target_info[host_ips:[\"a\",2], job:shop/api] 1.0 @3");
  }

  @Test
  void renamesAnAttributeThatAnAddedLabelWouldReplace() throws IOException {
    MetricsData.Builder request = MetricsData.newBuilder();
    JsonFormat.parser()
        .merge(
            """
            {"resourceMetrics": [{
              "resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "api"}}]},
              "scopeMetrics": [{"metrics": [
                {"name": "runs", "gauge": {"dataPoints": [{"timeUnixNano": "1000", "asDouble": 1, "attributes": [
                  {"key": "job", "value": {"stringValue": "a"}}, {"key": "exported_job", "value": {"stringValue": "b"}}]},
                  {"timeUnixNano": "1000", "asDouble": 2, "attributes": [{"key": "job", "value": {"stringValue": "x"}}]},
                  {"timeUnixNano": "1000", "asDouble": 3, "attributes": [{"key": "exported_job", "value": {"stringValue": "x"}}]}]}},
                {"name": "wait", "histogram": {"aggregationTemporality": 2, "dataPoints": [
                  {"timeUnixNano": "1000", "count": "6", "attributes": [{"key": "le", "value": {"stringValue": "c"}}]}]}}]}]}]}
            """,
            request);

    assertThat(translateRequest(request.build()))
        .containsExactly(
            "runs[exported_exported_job:b, exported_job:a, job:api] 1.0 @1",
            "runs[exported_job:x, job:api] 2.0 @1",
            "runs[exported_exported_job:x, job:api] 3.0 @1",
            "wait_count[exported_le:c, job:api] 6.0 @1",
            "wait_bucket[exported_le:c, job:api, le:+Inf] 6.0 @1");
  }

  @Test
  void doesNotFormatAttributesThatExceedTheLimitOfLabels() {
    KeyValue.Builder attribute = KeyValue.newBuilder().setKey("service.name");
    attribute
        .getValueBuilder()
        .getArrayValueBuilder()
        .addValuesBuilder()
        .setStringValue("\1".repeat(1 << 20));
    MetricsData.Builder request = MetricsData.newBuilder();
    ResourceMetrics.Builder resource = request.addResourceMetricsBuilder();
    resource.getResourceBuilder().addAttributes(attribute).addAttributes(attribute.setKey("a"));
    resource
        .addScopeMetricsBuilder()
        .addMetricsBuilder()
        .setName("m")
        .getGaugeBuilder()
        .addDataPointsBuilder()
        .setTimeUnixNano(1000)
        .setAsInt(1)
        .addAttributes(attribute);

    assertThat(translateRequest(request.build()))
        .map(String::length)
        .hasSize(2)
        .allMatch(length -> length > 4000 && length < 10_000);
  }

  @Test
  void translatesEveryCorruptRequestThatParses() throws IOException {
    Random random = new Random(1);
    byte[] valid = createRequest().toByteArray();
    int invalidCount = 0;
    for (int index = 0; index < 5000; index++) {
      byte[] body = valid.clone();
      body[random.nextInt(body.length)] = (byte) random.nextInt(256);
      try {
        translateRequest(MetricsData.parseFrom(body));
      } catch (InvalidProtocolBufferException e) {
        invalidCount++;
      }
    }
    assertThat(invalidCount).isLessThan(4000);
  }

  private static MetricsData createRequest() throws IOException {
    MetricsData.Builder request = MetricsData.newBuilder();
    JsonFormat.parser().merge(REQUEST, request);
    return request.build();
  }

  private static List<String> translateRequest(MetricsData request) {
    RecordingSink sink = new RecordingSink();
    OtlpTranslator.translateMetrics(request, sink);
    return sink.events;
  }
}
