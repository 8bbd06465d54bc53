package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;

/** Resolves a column name of a file: {@code FAMILY:QUALIFIER}, or a qualifier alone. */
final class ColumnNames {
  record Column(String family, ByteString qualifier) {}

  private final Set<String> familyNames;
  private final String defaultFamily;

  /** Uses the table's only family for a qualifier alone if {@code familyOption} is empty. */
  ColumnNames(Set<String> familyNames, String familyOption) {
    this.familyNames = familyNames;
    defaultFamily =
        familyOption.isEmpty() && familyNames.size() == 1
            ? familyNames.iterator().next()
            : familyOption;
  }

  Column parseColumn(String name) {
    int colonIndex = name.indexOf(':');
    if (colonIndex >= 0) {
      return new Column(
          findFamily(name.substring(0, colonIndex)),
          TextInput.encodeText(name.substring(colonIndex + 1)));
    }
    checkArgument(
        !defaultFamily.isEmpty(),
        "column '%s' names no family: write FAMILY:QUALIFIER, or pass --family with one of %s",
        name,
        familyNames);
    return new Column(findFamily(defaultFamily), TextInput.encodeText(name));
  }

  private String findFamily(String name) {
    if (familyNames.contains(name)) {
      return name;
    }
    List<String> matches =
        familyNames.stream().filter(family -> Ascii.equalsIgnoreCase(family, name)).toList();
    checkArgument(matches.size() == 1, "the table has no family '%s', only %s", name, familyNames);
    return matches.get(0);
  }
}
