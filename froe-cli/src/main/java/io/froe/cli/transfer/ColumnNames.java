package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Resolves a column name of a file: {@code FAMILY:QUALIFIER}, or a qualifier alone. */
final class ColumnNames {
  record Column(String family, ByteString qualifier) {}

  static final Pattern FAMILY_PREFIX = Pattern.compile("[-_.a-zA-Z0-9]+:");

  private final Set<String> familyNames;
  private final boolean hasFamilyOption;
  private final String defaultFamily;

  /** Uses the table's only family for a qualifier alone if {@code familyOption} is empty. */
  ColumnNames(Set<String> familyNames, String familyOption) {
    this.familyNames = familyNames;
    hasFamilyOption = !familyOption.isEmpty();
    defaultFamily =
        familyOption.isEmpty() && familyNames.size() == 1
            ? familyNames.iterator().next()
            : familyOption;
  }

  Column parseColumn(String name) {
    if (isQualified(name)) {
      String family = name.substring(0, name.indexOf(':'));
      checkArgument(
          hasFamily(family),
          "the table has no family '%s', only %s (with --family, all of '%s' is a qualifier)",
          family,
          familyNames,
          name);
      return new Column(
          findFamily(family), TextInput.encodeText(name.substring(family.length() + 1)));
    }
    checkArgument(
        !defaultFamily.isEmpty(),
        "column '%s' names no family: write FAMILY:QUALIFIER, or pass --family with one of %s",
        name,
        familyNames);
    return new Column(findFamily(defaultFamily), TextInput.encodeText(name));
  }

  /**
   * Returns whether {@code name} is {@code FAMILY:QUALIFIER}. Without {@code --family}, any valid
   * family name counts, so that a misspelled family is an error and not part of a qualifier.
   */
  boolean isQualified(String name) {
    int colonIndex = name.indexOf(':');
    return colonIndex >= 0
        && (hasFamily(name.substring(0, colonIndex))
            || (!hasFamilyOption && FAMILY_PREFIX.matcher(name).lookingAt()));
  }

  boolean hasFamily(String name) {
    return !findMatches(name).isEmpty();
  }

  String findFamily(String name) {
    List<String> matches = findMatches(name);
    checkArgument(matches.size() == 1, "the table has no family '%s', only %s", name, familyNames);
    return matches.get(0);
  }

  private List<String> findMatches(String name) {
    return familyNames.contains(name)
        ? List.of(name)
        : familyNames.stream().filter(family -> Ascii.equalsIgnoreCase(family, name)).toList();
  }
}
