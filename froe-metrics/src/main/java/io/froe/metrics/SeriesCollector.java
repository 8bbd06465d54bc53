package io.froe.metrics;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.client.status.FroeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the selected series from the cells of a scan, in which each row's days ascend. */
final class SeriesCollector implements TableScanner.CellConsumer {
  private static final int BYTES_PER_SERIES = 400;
  private static final int BYTES_PER_LABEL = 8;

  private final Selector selector;
  private final CallMemory memory;
  private final boolean includesSamples;

  /** The key is the JSON of the row's labels, and the qualifier. */
  private final Map<List<String>, Series> seriesByName = new HashMap<>();

  /** Lets all series share equal names and values. */
  private final Map<String, String> internedTexts = new HashMap<>();

  // The current row and column. The series is null if it is not selected.
  private String rowKey = "";
  private String rowJson = "";
  private final Map<String, String> rowLabels = new HashMap<>();
  private @Nullable ByteString qualifier;
  private @Nullable Series series;

  SeriesCollector(Selector selector, CallMemory memory, boolean includesSamples) {
    this.selector = selector;
    this.memory = memory;
    this.includesSamples = includesSamples;
  }

  @CanIgnoreReturnValue
  @Override
  public boolean acceptCell(
      String key, ByteString cellQualifier, long timestampMicros, ByteString value)
      throws FroeException {
    if (!key.equals(rowKey)) {
      rowKey = key;
      rowJson = key.substring(key.lastIndexOf(SampleKeys.DELIMITER) + 1);
      rowLabels.clear();
      LabelText.visitLabels(rowJson, createUnescaper(rowLabels));
      qualifier = null;
    }
    if (!cellQualifier.equals(qualifier)) {
      endColumn();
      qualifier = cellQualifier;
      series = findSeries(cellQualifier.toStringUtf8());
    }
    if (series != null && includesSamples) {
      series.addCell(timestampMicros, value, memory);
    }
    return true;
  }

  /** Returns whether the last accepted cell belongs to a selected series. */
  boolean isColumnSelected() {
    return series != null;
  }

  /** Returns the series in the order of their labels. */
  List<Series> listSeries() {
    endColumn();
    return seriesByName.values().stream().sorted(Series.ORDER).toList();
  }

  private void endColumn() {
    if (series != null) {
      series.endDay();
    }
  }

  private @Nullable Series findSeries(String column) throws FroeException {
    Series knownSeries = seriesByName.get(List.of(rowJson, column));
    if (knownSeries != null) {
      return knownSeries;
    }
    Map<String, String> labels = new HashMap<>(rowLabels);
    LabelText.visitColumnLabels(column, createUnescaper(labels));
    if (!selector.matchesLabels(labels)) {
      return null;
    }
    memory.reserveBytes(BYTES_PER_SERIES + (long) BYTES_PER_LABEL * labels.size());
    Map<String, String> internedLabels = new HashMap<>();
    for (Map.Entry<String, String> label : labels.entrySet()) {
      internedLabels.put(internText(label.getKey()), internText(label.getValue()));
    }
    Series newSeries = new Series(internedLabels);
    seriesByName.put(List.of(internText(rowJson), internText(column)), newSeries);
    return newSeries;
  }

  private String internText(String text) throws FroeException {
    String interned = internedTexts.putIfAbsent(text, text);
    if (interned != null) {
      return interned;
    }
    memory.reserveString(text);
    return text;
  }

  private static BiConsumer<String, String> createUnescaper(Map<String, String> labels) {
    return (name, value) -> labels.put(LabelText.unescapeText(name), LabelText.unescapeText(value));
  }
}
