package io.froe.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of a new table: its instance, and its last part. */
public record TableName(String parent, String tableId) {
  public static final String DEFAULT_PARENT = "projects/froe/instances/froe";
  public static final String DESCRIPTION = "projects/P/instances/I/tables/T, or T alone.";

  private static final Pattern PATTERN =
      Pattern.compile("(?:(projects/[^/]+/instances/[^/]+)/tables/)?([^/]+)");

  /** Parses a full name, or a last part, which gets {@code defaultParent}. */
  public static TableName parseName(String name, String defaultParent) {
    Matcher matcher = PATTERN.matcher(name);
    checkArgument(matcher.matches(), "invalid table %s: expected %s", name, DESCRIPTION);
    return new TableName(
        Objects.requireNonNullElse(matcher.group(1), defaultParent), matcher.group(2));
  }
}
