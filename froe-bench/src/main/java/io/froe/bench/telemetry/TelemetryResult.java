package io.froe.bench.telemetry;

import io.froe.bench.load.Phase;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one telemetry run.
 *
 * @param bytesPerValue of the compacted history, by what a row holds
 * @param liveFileBytes of the expiring table, at the end of the ingest at full rate
 * @param writeP99Millis in each 10 s of the ingest at a fixed rate, without queries
 */
record TelemetryResult(
    Map<String, Double> bytesPerValue,
    long liveFileBytes,
    AmplificationMeter.@Nullable Amplification amplification,
    List<Double> writeP99Millis,
    List<Double> writeP99MillisDuringQueries,
    long verifiedValues,
    long failedValueCount,
    Phase.Report report) {
  String formatText() {
    return String.format(
        Locale.ROOT,
        "%1$s bytes for each value, by row: %2$s; expiring table: %3$,d bytes%8$s%n"
            + "%1$s write p99 in each 10 s, in ms: %4$s; during queries: %5$s%n"
            + "%6$s; the final scan checked %7$,d unexpired values, and %9$,d were in failed writes",
        report.system(),
        bytesPerValue,
        liveFileBytes,
        writeP99Millis,
        writeP99MillisDuringQueries,
        report.formatText(),
        verifiedValues,
        amplification == null
            ? ""
            : String.format(
                Locale.ROOT,
                ", %.2f written for each flushed byte, a peak of %.2f for each live byte",
                amplification.writtenPerFlushedByte(),
                amplification.peakPerLiveByte()),
        failedValueCount);
  }
}
