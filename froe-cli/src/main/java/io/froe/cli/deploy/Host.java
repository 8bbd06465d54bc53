package io.froe.cli.deploy;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.froe.daemon.config.Role;
import java.util.ArrayList;
import java.util.List;

/**
 * One machine of a deployment.
 *
 * @param roles a role appears once for each of its processes
 */
record Host(String name, String rack, List<Role> roles) {
  private static final Splitter FIELDS =
      Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",;\uFEFF"))).omitEmptyStrings();

  /**
   * Parses lines of the form {@code HOST RACK [ROLE...]}, in which '#' starts a comment. A line of
   * column names above them is skipped.
   */
  static List<Host> parseHosts(List<String> lines) {
    List<Host> hosts = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      List<String> fields = FIELDS.splitToList(lines.get(index).replaceFirst("#.*", ""));
      try {
        if (!fields.isEmpty() && !(hosts.isEmpty() && isHeader(fields))) {
          hosts.add(parseHost(fields, hosts));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    return hosts;
  }

  private static boolean isHeader(List<String> fields) {
    return String.join(" ", fields).matches("(?i)(host|hostname|name) rack( .*)?");
  }

  private static Host parseHost(List<String> fields, List<Host> earlierHosts) {
    checkArgument(fields.size() >= 2, "expected HOST RACK [ROLE...]");
    for (String name : fields.subList(0, 2)) {
      checkArgument(
          name.matches("[A-Za-z0-9][A-Za-z0-9._-]*"),
          "'%s' is not a name of letters, digits, '.', '_' and '-'",
          name);
    }
    checkArgument(
        earlierHosts.stream().noneMatch(host -> host.name.equalsIgnoreCase(fields.get(0))),
        "host %s appears twice",
        fields.get(0));
    return new Host(
        fields.get(0), fields.get(1), fields.stream().skip(2).map(Role::parseName).toList());
  }
}
