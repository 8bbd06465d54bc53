package io.froe.ingest;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.froe.ingest.format.SelectorParser;
import io.froe.metrics.MetricReader;
import io.froe.metrics.Selector;
import io.froe.metrics.Series;
import io.froe.rpc.server.http.HttpFailure;
import io.froe.rpc.server.http.Response;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** The calls of Prometheus's HTTP API that list series, label names and label values. */
final class LabelEndpoints {
  /**
   * A node of the sorted set, and for each character the JSON builder, its string and its bytes.
   */
  private static final int BYTES_PER_ITEM = 64;

  private static final int BYTES_PER_CHARACTER = 8;

  private interface Lister<T> {
    List<T> listItems(MetricReader reader, Selector selector) throws IOException;
  }

  private LabelEndpoints() {}

  static Response listNames(CollectorRequest request) throws IOException {
    return listUnion(request, request.parseForm(), MetricReader::listLabelNames);
  }

  static Response listValues(CollectorRequest request) throws IOException {
    String name = Splitter.on('/').splitToList(request.exchange.getPath()).get(4);
    return listUnion(
        request, request.parseForm(), (reader, selector) -> reader.listLabelValues(name, selector));
  }

  static Response listSeries(CollectorRequest request) throws IOException {
    ListMultimap<String, String> form = request.parseForm();
    if (!form.containsKey("match[]")) {
      throw new HttpFailure(HTTP_BAD_REQUEST, "the parameter match[] is required");
    }
    return listUnion(
        request,
        form,
        (reader, selector) -> Lists.transform(reader.findSeries(selector), Series::getLabels));
  }

  private static <T> Response listUnion(
      CollectorRequest request, ListMultimap<String, String> form, Lister<T> lister)
      throws IOException {
    long limit =
        parseParameter(
            form, "limit", 0, text -> Integer.toUnsignedLong(Integer.parseUnsignedInt(text)));
    List<Selector> selectors = parseSelectors(form, request.memory);
    Map<String, T> itemsByText = new TreeMap<>();
    try (MetricReader reader = request.openReader()) {
      for (Selector selector : selectors) {
        for (T item : lister.listItems(reader, selector)) {
          // Unlike JSON, the text of a map can equal that of another.
          String text = item instanceof String string ? string : Protocol.GSON.toJson(item);
          request.reserveResponseBytes(
              reader, BYTES_PER_ITEM + (long) BYTES_PER_CHARACTER * text.length());
          itemsByText.put(text, item);
        }
      }
      boolean isTruncated = limit > 0 && itemsByText.size() > limit;
      return Protocol.createJson(
          HTTP_OK,
          isTruncated
              ? ImmutableMap.of(
                  "status",
                  "success",
                  "data",
                  itemsByText.values().stream().limit(limit).toList(),
                  "warnings",
                  List.of("results truncated due to limit"))
              : ImmutableMap.of("status", "success", "data", itemsByText.values()));
    }
  }

  private static List<Selector> parseSelectors(
      ListMultimap<String, String> form, RequestMemory memory) {
    long startMicros = parseParameter(form, "start", 0, LabelEndpoints::parseMicros);
    long endMicros = parseParameter(form, "end", Long.MAX_VALUE, LabelEndpoints::parseMicros);
    List<Selector> selectors = new ArrayList<>();
    for (String text : form.containsKey("match[]") ? form.get("match[]") : List.of("{}")) {
      try {
        selectors.add(
            new Selector(
                SelectorParser.parseMatchers(text, memory::reserveBytes), startMicros, endMicros));
      } catch (IllegalArgumentException e) {
        throw new HttpFailure(HTTP_BAD_REQUEST, "invalid match[]: " + e.getMessage());
      }
    }
    return selectors;
  }

  private static long parseParameter(
      ListMultimap<String, String> form,
      String name,
      long defaultValue,
      ToLongFunction<String> parser) {
    String text = form.get(name).stream().findFirst().orElse("");
    try {
      return text.isEmpty() ? defaultValue : parser.applyAsLong(text);
    } catch (NumberFormatException | DateTimeException e) {
      throw new HttpFailure(HTTP_BAD_REQUEST, name + "=" + text + " is invalid: " + e.getMessage());
    }
  }

  /** Parses seconds since 1970, or a time of RFC 3339. */
  static long parseMicros(String text) {
    Double seconds = Doubles.tryParse(text);
    if (seconds != null && Double.isFinite(seconds)) {
      return Math.round(seconds * 1e6);
    }
    // Prometheus's maximal time has a year of nine digits, which Java expects with a sign.
    Instant time = Instant.parse(text.replaceFirst("^(?=\\d{5})", "+"));
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }
}
