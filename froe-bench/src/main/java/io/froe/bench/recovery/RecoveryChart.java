package io.froe.bench.recovery;

import com.google.common.collect.ImmutableList;
import com.google.common.xml.XmlEscapers;
import io.froe.bench.recovery.RecoveryResult.Sample;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Draws the samples of recovery runs as an SVG image: one panel per measure, one line per run. */
final class RecoveryChart {
  private static final int WIDTH = 820;
  private static final int LEFT_MARGIN = 70;
  private static final int PLOT_WIDTH = WIDTH - LEFT_MARGIN - 20;
  private static final int LEGEND_HEIGHT = 30;
  private static final int TITLE_HEIGHT = 30;
  private static final int PLOT_HEIGHT = 120;
  private static final int PANEL_HEIGHT = TITLE_HEIGHT + PLOT_HEIGHT + 20;
  private static final int MAX_TIME_TICK_COUNT = 12;
  private static final ImmutableList<String> COLORS =
      ImmutableList.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  // The rate is logarithmic too: the writes that waited for the heal end in one burst.
  private static final ImmutableList<Panel> PANELS =
      ImmutableList.of(
          new Panel(
              "Failed server's ranges: acknowledged writes/s",
              100,
              4,
              Sample::affectedWritesPerSecond,
              /* drawsZero= */ true),
          new Panel(
              "Failed server's ranges: read p99, ms (no line: no read ended)",
              1,
              5,
              Sample::affectedReadP99Millis,
              /* drawsZero= */ false),
          new Panel(
              "Healthy ranges: acknowledged writes/s",
              100,
              4,
              Sample::healthyWritesPerSecond,
              /* drawsZero= */ true),
          new Panel(
              "Healthy ranges: write p99, ms",
              1,
              5,
              Sample::healthyP99Millis,
              /* drawsZero= */ false));

  /** The fields of a {@link RecoveryResult} that a chart shows. */
  record Run(String system, double healSeconds, List<Sample> samples) {}

  /** A logarithmic axis of {@code decadeCount} decades; lower values are drawn at its minimum. */
  private record Panel(
      String title,
      long minValue,
      int decadeCount,
      ToDoubleFunction<Sample> measure,
      boolean drawsZero) {}

  private final Formatter output = new Formatter(Locale.ROOT);
  private final List<Run> runs;
  private final double firstSeconds;
  private final double lastSeconds;

  private RecoveryChart(List<Run> runs) {
    this.runs = runs;
    var times =
        runs.stream()
            .flatMap(run -> run.samples().stream())
            .mapToDouble(Sample::seconds)
            .summaryStatistics();
    firstSeconds = times.getMin();
    lastSeconds = Math.max(times.getMax(), firstSeconds + 1);
  }

  /** Returns the image of up to four runs, each of which has samples. */
  static String drawChart(List<Run> runs) {
    return new RecoveryChart(runs).drawImage();
  }

  private String drawImage() {
    int height = LEGEND_HEIGHT + PANELS.size() * PANEL_HEIGHT + TITLE_HEIGHT;
    output.format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif'"
            + " font-size='12'>%n<rect width='100%%' height='100%%' fill='white'/>%n",
        WIDTH, height);
    for (int index = 0; index < runs.size(); index++) {
      output.format(
          "<text x='%d' y='20' fill='%s' font-weight='bold'>%s: healed in %.1f s</text>%n",
          LEFT_MARGIN + index * PLOT_WIDTH / COLORS.size(),
          COLORS.get(index),
          XmlEscapers.xmlContentEscaper().escape(runs.get(index).system()),
          runs.get(index).healSeconds());
    }
    for (int index = 0; index < PANELS.size(); index++) {
      drawPanel(PANELS.get(index), LEGEND_HEIGHT + index * PANEL_HEIGHT + TITLE_HEIGHT);
    }
    drawLabel(LEFT_MARGIN + PLOT_WIDTH / 2.0, height - 12, "middle", "seconds since the fault");
    return output.format("</svg>%n").toString();
  }

  private void drawPanel(Panel panel, int top) {
    int bottom = top + PLOT_HEIGHT;
    drawLabel(LEFT_MARGIN, top - 8, "start", panel.title());
    long tick = panel.minValue();
    for (int decade = 0; decade <= panel.decadeCount(); decade++, tick *= 10) {
      double y = getY(panel, top, (double) tick);
      drawGridLine(LEFT_MARGIN, y, LEFT_MARGIN + PLOT_WIDTH, y, "#ddd");
      String label = String.format(Locale.ROOT, decade == 0 ? "&#8804;%,d" : "%,d", tick);
      drawLabel(LEFT_MARGIN - 6, y + 4, "end", label);
    }
    long step = 5 * (long) Math.ceil((lastSeconds - firstSeconds) / 5 / MAX_TIME_TICK_COUNT);
    long firstTick = step * (long) Math.ceil(firstSeconds / step);
    for (long seconds = firstTick; seconds <= lastSeconds; seconds += step) {
      double x = getX((double) seconds);
      drawGridLine(x, top, x, bottom, seconds == 0 ? "#333" : "#ddd");
      drawLabel(x, bottom + 14, "middle", Long.toString(seconds));
    }
    for (int index = 0; index < runs.size(); index++) {
      drawSeries(panel, top, runs.get(index).samples(), COLORS.get(index));
    }
  }

  private void drawSeries(Panel panel, int top, List<Sample> samples, String color) {
    output.format("<path fill='none' stroke='%s' stroke-width='1.8' d='", color);
    char command = 'M';
    for (Sample sample : samples) {
      double value = panel.measure().applyAsDouble(sample);
      if (value > 0 || panel.drawsZero()) {
        output.format("%c%.1f %.1f", command, getX(sample.seconds()), getY(panel, top, value));
        command = 'L';
      } else {
        command = 'M';
      }
    }
    output.format("'/>%n");
  }

  private void drawGridLine(double fromX, double fromY, double toX, double toY, String color) {
    output.format("<path stroke='%s' d='M%.1f %.1fL%.1f %.1f'/>%n", color, fromX, fromY, toX, toY);
  }

  private void drawLabel(double x, double y, String anchor, String markup) {
    output.format("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>%n", x, y, anchor, markup);
  }

  private double getX(double seconds) {
    return LEFT_MARGIN + PLOT_WIDTH * (seconds - firstSeconds) / (lastSeconds - firstSeconds);
  }

  private static double getY(Panel panel, int top, double value) {
    double decades = Math.log10(Math.max(1, value / panel.minValue()));
    return top + PLOT_HEIGHT * (1 - Math.min(1, decades / panel.decadeCount()));
  }
}
