package io.froe.testing.chaos;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.froe.testing.history.FaultInterval;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the list of the faults that another tool has injected. */
final class FaultFile {
  static final String FORMAT = "START END tolerated|disruptive|untolerated SERVER,...|- NAME";

  private static final Pattern LINE =
      Pattern.compile(
          "([0-9]+(?:\\.[0-9]*)?)\\s+([0-9]+(?:\\.[0-9]*)?)\\s+(tolerated|disruptive|untolerated)"
              + "\\s+(\\S+)\\s+(.+)");

  private FaultFile() {}

  /** Converts Unix times to the history's clock, which is zero at {@code originMicros}. */
  static List<FaultInterval> readFaults(Path file, long originMicros) throws IOException {
    List<FaultInterval> faults = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      Matcher fields = LINE.matcher(line.strip());
      if (!fields.matches()) {
        throw new IOException(file + " has the line \"" + line + "\", expected " + FORMAT);
      }
      long startNanos = parseTime(fields.group(1), originMicros);
      faults.add(
          new FaultInterval(
              fields.group(5),
              startNanos,
              startNanos,
              parseTime(fields.group(2), originMicros),
              !fields.group(3).equals("untolerated"),
              fields.group(3).equals("tolerated"),
              ImmutableSet.copyOf(Splitter.on(',').split(fields.group(4)))));
    }
    return faults;
  }

  private static long parseTime(String unixSeconds, long originMicros) {
    return (long) ((Double.parseDouble(unixSeconds) * 1e6 - (double) originMicros) * 1000);
  }
}
