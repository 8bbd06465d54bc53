package io.froe.sql.plan;

/** The newest {@code maxVersions} cells of each column in {@code [startMicros, endMicros)}. */
public record CellBounds(long startMicros, long endMicros, int maxVersions) {
  public static final CellBounds ALL = new CellBounds(0, Long.MAX_VALUE, Integer.MAX_VALUE);

  public CellBounds restrictStart(long micros) {
    return new CellBounds(Math.max(startMicros, micros), endMicros, maxVersions);
  }

  public CellBounds restrictEnd(long micros) {
    return new CellBounds(startMicros, Math.min(endMicros, micros), maxVersions);
  }

  public CellBounds restrictVersions(long count) {
    return new CellBounds(startMicros, endMicros, (int) Math.min(maxVersions, count));
  }
}
