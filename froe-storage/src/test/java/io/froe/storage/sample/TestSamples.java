package io.froe.storage.sample;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import java.util.List;

/** Adds entries to a {@link SampleMemtable}. */
public final class TestSamples {
  private TestSamples() {}

  /**
   * Offers the entries of one edit, which lie in one buffer, and returns whether they are added.
   */
  public static boolean tryAddEdit(SampleMemtable memtable, List<Entry> entries) {
    Entry last = entries.get(entries.size() - 1);
    Sample sample = new Sample();
    sample.reset(
        last.getBuffer(),
        last.getRowOffset(),
        last.getRowLength(),
        last.getEpoch(),
        last.getCounter());
    for (Entry entry : entries) {
      if (entry.getType() != EntryType.PUT
          || !sample.tryAddCell(
              entry.getFamilyId(),
              entry.getQualifierOffset(),
              entry.getQualifierLength(),
              entry.getTimestamp(),
              entry.getValueOffset(),
              entry.getValue().size())) {
        return false;
      }
    }
    return sample.hasSmallValues() && memtable.tryAddSample(sample);
  }
}
