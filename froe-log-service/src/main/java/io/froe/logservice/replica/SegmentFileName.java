package io.froe.logservice.replica;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a replica's file. It holds the replica's whole identity, so that one rename gives a
 * recycled file to another segment and invalidates its content.
 */
public record SegmentFileName(long segmentId, long markerId, int salt) {
  private static final Pattern PATTERN =
      Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{8})\\.segment");

  /** Returns empty for the name of any other file. */
  public static Optional<SegmentFileName> parseName(String name) {
    Matcher matcher = PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new SegmentFileName(
                Long.parseUnsignedLong(matcher.group(1), 16),
                Long.parseUnsignedLong(matcher.group(2), 16),
                Integer.parseUnsignedInt(matcher.group(3), 16)))
        : Optional.empty();
  }

  /** Returns the start of the names of all replicas of a segment. */
  public static String formatPrefix(long segmentId) {
    return "%016x-".formatted(segmentId);
  }

  @Override
  public String toString() {
    return formatPrefix(segmentId) + "%016x-%08x.segment".formatted(markerId, salt);
  }
}
