package io.froe.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.DataPointFlags;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Turns OpenTelemetry's metrics into the series that Prometheus would store for them. */
public final class OtlpTranslator {
  private static final long STALE_MARKER_BITS = 0x7ff0000000000002L;
  private static final int MAX_NAME_LENGTH = 1024;

  /** Attributes of this serialized size exceed the limit of a series, whatever their types. */
  private static final int MAX_ATTRIBUTE_BYTES = 64 << 10;

  /** Stands for a value that exceeds the limit of a series, so that the sink rejects that. */
  private static final String OVERSIZED_VALUE = "x".repeat(4096);

  private static final String EXPORTED_PREFIX = "exported_";
  private static final String SERVICE_NAME = "service_name";
  private static final String SERVICE_NAMESPACE = "service_namespace";
  private static final String SERVICE_INSTANCE = "service_instance_id";

  private final SampleSink sink;
  private final Map<String, String> targetLabels = new TreeMap<>();
  private int metricNumber;
  private String metricName = "";
  private long newestMicros;

  // The current data point.
  private Map<String, String> labels = new TreeMap<>();
  private long timestampMicros;
  private boolean isStale;

  private OtlpTranslator(SampleSink sink) {
    this.sink = sink;
  }

  /** The origin of a sample is the number of its metric in the request. */
  public static void translateMetrics(MetricsData request, SampleSink sink) {
    request.getResourceMetricsList().forEach(new OtlpTranslator(sink)::translateResource);
  }

  private void translateResource(ResourceMetrics resource) {
    List<KeyValue> otherAttributes = new ArrayList<>(resource.getResource().getAttributesList());
    String service = removeAttribute(otherAttributes, SERVICE_NAME);
    String namespace = removeAttribute(otherAttributes, SERVICE_NAMESPACE);
    targetLabels.put(
        "job", namespace.isEmpty() || service.isEmpty() ? service : namespace + "/" + service);
    targetLabels.put("instance", removeAttribute(otherAttributes, SERVICE_INSTANCE));
    Map<String, String> attributes = convertAttributes(otherAttributes);
    targetLabels.values().removeIf(String::isEmpty);
    newestMicros = -1;
    resource
        .getScopeMetricsList()
        .forEach(scope -> scope.getMetricsList().forEach(this::translateMetric));
    if (newestMicros >= 0 && !attributes.isEmpty() && !targetLabels.isEmpty()) {
      labels = attributes;
      addTargetLabels();
      metricName = "target_info";
      timestampMicros = newestMicros;
      isStale = false;
      emitLabels();
      emitSample("", 1);
    }
  }

  private void translateMetric(Metric metric) {
    metricNumber++;
    if (metric.getName().length() + metric.getUnit().length() > MAX_NAME_LENGTH) {
      sink.rejectSample(metricNumber, "the name and the unit exceed maxLength=" + MAX_NAME_LENGTH);
      return;
    }
    metricName = OtlpNames.convertMetricName(metric);
    switch (metric.getDataCase()) {
      case GAUGE -> metric.getGauge().getDataPointsList().forEach(this::translateNumber);
      case SUM -> {
        if (checkCumulative(metric.getSum().getAggregationTemporality())) {
          metric.getSum().getDataPointsList().forEach(this::translateNumber);
        }
      }
      case HISTOGRAM -> {
        if (checkCumulative(metric.getHistogram().getAggregationTemporality())) {
          metric.getHistogram().getDataPointsList().forEach(this::translateHistogram);
        }
      }
      case SUMMARY -> metric.getSummary().getDataPointsList().forEach(this::translateSummary);
      case EXPONENTIAL_HISTOGRAM ->
          rejectMetric("is an exponential histogram; export explicit buckets");
      case DATA_NOT_SET -> rejectMetric("has no data of a known type");
    }
  }

  private boolean checkCumulative(AggregationTemporality temporality) {
    boolean isCumulative = temporality == AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE;
    if (!isCumulative) {
      rejectMetric("has temporality=" + temporality + "; export cumulative values");
    }
    return isCumulative;
  }

  private void translateNumber(NumberDataPoint point) {
    if (!startPoint(point.getAttributesList(), point.getTimeUnixNano(), point.getFlags())) {
      return;
    }
    if (isStale || point.hasAsDouble()) {
      emitSample("", point.getAsDouble());
    } else if (point.hasAsInt()) {
      emitName("");
      sink.addInteger(timestampMicros, point.getAsInt());
    } else {
      rejectMetric("has a data point without a value");
    }
  }

  private void translateHistogram(HistogramDataPoint point) {
    int bucketCount = point.getBucketCountsCount();
    if (bucketCount > 0 && bucketCount != point.getExplicitBoundsCount() + 1) {
      rejectMetric(
          "has bucketCount=%d for boundCount=%d"
              .formatted(bucketCount, point.getExplicitBoundsCount()));
      return;
    }
    if (!startPoint(point.getAttributesList(), point.getTimeUnixNano(), point.getFlags(), "le")) {
      return;
    }
    if (point.hasSum()) {
      emitSample("_sum", point.getSum());
    }
    emitSample("_count", (double) point.getCount());
    long cumulativeCount = 0;
    for (int index = 0; index < bucketCount - 1; index++) {
      cumulativeCount += point.getBucketCounts(index);
      emitLabels("le", point.getExplicitBounds(index));
      emitSample("_bucket", (double) cumulativeCount);
    }
    emitLabels("le", Double.POSITIVE_INFINITY);
    emitSample("_bucket", (double) point.getCount());
  }

  private void translateSummary(SummaryDataPoint point) {
    if (!startPoint(
        point.getAttributesList(), point.getTimeUnixNano(), point.getFlags(), "quantile")) {
      return;
    }
    emitSample("_sum", point.getSum());
    emitSample("_count", (double) point.getCount());
    for (SummaryDataPoint.ValueAtQuantile quantile : point.getQuantileValuesList()) {
      emitLabels("quantile", quantile.getQuantile());
      emitSample("", quantile.getValue());
    }
  }

  /** Returns false after it has rejected the data point. The caller adds {@code addedNames}. */
  private boolean startPoint(
      List<KeyValue> attributes, long timeNanos, int flags, String... addedNames) {
    if (timeNanos == 0) {
      rejectMetric("has a data point without a time");
      return false;
    }
    labels = convertAttributes(attributes);
    for (String name : addedNames) {
      renameAttribute(name);
    }
    addTargetLabels();
    timestampMicros = Long.divideUnsigned(timeNanos, 1000);
    newestMicros = Math.max(newestMicros, timestampMicros);
    isStale = (flags & DataPointFlags.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK_VALUE) != 0;
    // A histogram repeats the labels for each bucket.
    if (labels.entrySet().stream()
            .filter(label -> !label.getValue().isEmpty())
            .mapToLong(label -> (long) label.getKey().length() + label.getValue().length())
            .sum()
        > OVERSIZED_VALUE.length()) {
      labels = new TreeMap<>(Map.of("attributes", OVERSIZED_VALUE));
    }
    emitLabels();
    return true;
  }

  private void addTargetLabels() {
    targetLabels.keySet().forEach(this::renameAttribute);
    labels.putAll(targetLabels);
  }

  /**
   * Frees {@code name} as a scrape does. Its earlier renamings get a further prefix, so that
   * different attributes never become the same labels.
   */
  private void renameAttribute(String name) {
    Map<String, String> renamedLabels = new TreeMap<>();
    for (Iterator<Map.Entry<String, String>> entries = labels.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<String, String> label = entries.next();
      int offset = 0;
      while (label.getKey().startsWith(EXPORTED_PREFIX, offset)) {
        offset += EXPORTED_PREFIX.length();
      }
      if (label.getKey().length() == offset + name.length() && label.getKey().endsWith(name)) {
        renamedLabels.put(EXPORTED_PREFIX + label.getKey(), label.getValue());
        entries.remove();
      }
    }
    labels.putAll(renamedLabels);
  }

  private void emitLabels(String addedName, double addedValue) {
    labels.put(addedName, OtlpNames.formatNumber(addedValue));
    emitLabels();
  }

  private void emitLabels() {
    sink.startLabels(metricNumber);
    labels.forEach(
        (name, value) -> {
          byte[] nameBytes = name.getBytes(UTF_8);
          byte[] valueBytes = value.getBytes(UTF_8);
          sink.addLabel(nameBytes, 0, nameBytes.length, valueBytes, 0, valueBytes.length);
        });
  }

  private void emitName(String suffix) {
    byte[] name = (metricName.isEmpty() ? "" : metricName + suffix).getBytes(UTF_8);
    sink.setMetricName(name, 0, name.length);
  }

  private void emitSample(String suffix, double value) {
    emitName(suffix);
    sink.addDouble(
        timestampMicros, isStale ? STALE_MARKER_BITS : Double.doubleToRawLongBits(value));
  }

  private void rejectMetric(String problem) {
    sink.rejectSample(metricNumber, metricName + " " + problem);
  }

  /** Returns the value of the label {@code name}, or an empty one. Each data point repeats it. */
  private static String removeAttribute(List<KeyValue> attributes, String name) {
    Predicate<KeyValue> hasName =
        attribute ->
            attribute.getKey().length() == name.length()
                && OtlpNames.convertLabelName(attribute.getKey()).equals(name);
    String value =
        String.join("", convertAttributes(attributes.stream().filter(hasName).toList()).values());
    attributes.removeIf(hasName);
    return value.length() > OVERSIZED_VALUE.length() ? OVERSIZED_VALUE : value;
  }

  /** Joins the values of attributes that get the same name, in the order of their keys. */
  private static Map<String, String> convertAttributes(List<KeyValue> attributes) {
    // Their text can need over ten times their size, and is not reserved.
    if (attributes.stream().mapToLong(KeyValue::getSerializedSize).sum() > MAX_ATTRIBUTE_BYTES) {
      return new TreeMap<>(Map.of("attributes", OVERSIZED_VALUE));
    }
    return attributes.stream()
        .sorted(Comparator.comparing(KeyValue::getKey))
        .collect(
            Collectors.groupingBy(
                attribute -> OtlpNames.convertLabelName(attribute.getKey()),
                TreeMap::new,
                Collectors.mapping(
                    attribute -> formatValue(attribute.getValue()), Collectors.joining(";"))));
  }

  private static String formatValue(AnyValue value) {
    if (value.hasDoubleValue()) {
      return OtlpNames.formatNumber(value.getDoubleValue());
    }
    JsonElement json = convertToJson(value);
    return json.isJsonPrimitive() ? json.getAsString() : json.toString();
  }

  private static JsonElement convertToJson(AnyValue value) {
    return switch (value.getValueCase()) {
      case BOOL_VALUE -> new JsonPrimitive(value.getBoolValue());
      case INT_VALUE -> new JsonPrimitive(value.getIntValue());
      case DOUBLE_VALUE -> new JsonPrimitive(value.getDoubleValue());
      case BYTES_VALUE ->
          new JsonPrimitive(BaseEncoding.base64().encode(value.getBytesValue().toByteArray()));
      case ARRAY_VALUE -> {
        JsonArray array = new JsonArray();
        value.getArrayValue().getValuesList().forEach(element -> array.add(convertToJson(element)));
        yield array;
      }
      case KVLIST_VALUE -> {
        JsonObject object = new JsonObject();
        value
            .getKvlistValue()
            .getValuesList()
            .forEach(entry -> object.add(entry.getKey(), convertToJson(entry.getValue())));
        yield object;
      }
      default -> new JsonPrimitive(value.getStringValue());
    };
  }
}
