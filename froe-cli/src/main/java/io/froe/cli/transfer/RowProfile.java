package io.froe.cli.transfer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the first rows of a CSV file have in common with the lines of a footer. */
final class RowProfile {
  private static final int MAX_SAMPLED_FIELD_COUNT = 100_000;

  private final BitSet labelColumnIndexes = new BitSet();
  private final Map<Integer, Integer> maxWordCountsByColumnIndex = new HashMap<>();
  private long sampledFieldCount;

  void addRow(List<String> fields) {
    if (sampledFieldCount >= MAX_SAMPLED_FIELD_COUNT) {
      return;
    }
    sampledFieldCount += fields.size();
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      if (field.length() <= FooterPatterns.MAX_LINE_LENGTH) {
        maxWordCountsByColumnIndex.merge(index, FooterPatterns.countWords(field), Math::max);
        if (FooterPatterns.isLabel(field)) {
          labelColumnIndexes.set(index);
        }
      }
    }
  }

  boolean hasLabel(int columnIndex) {
    return labelColumnIndexes.get(columnIndex);
  }

  int getMaxWordCount(int columnIndex) {
    return maxWordCountsByColumnIndex.getOrDefault(columnIndex, 0);
  }
}
