package io.froe.storage.cell;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Range edits, and the key intervals into which their drops divide all rows, each with the last
 * drop that covers it. Immutable.
 */
public final class RangeEditBatch {
  private static final byte[] UNBOUNDED = {};

  private final ImmutableList<RangeEdit> edits;
  private final ImmutableList<RangeEdit> gcRuleChanges;
  private final byte[][] startKeys;
  private final Sequence[] dropSequences;

  public RangeEditBatch(List<RangeEdit> unsortedEdits) {
    edits = ImmutableList.sortedCopyOf(Comparator.comparing(RangeEdit::getSequence), unsortedEdits);
    List<RangeEdit> changes = new ArrayList<>();
    NavigableMap<byte[], Sequence> drops = new TreeMap<>(Arrays::compareUnsigned);
    drops.put(UNBOUNDED, Sequence.MIN);
    for (RangeEdit edit : edits) {
      if (edit.getType() == EntryType.DROP_ROW_RANGE) {
        applyDrop(drops, edit);
      } else {
        changes.add(edit);
      }
    }
    gcRuleChanges = ImmutableList.copyOf(changes);
    startKeys = drops.keySet().toArray(byte[][]::new);
    dropSequences = drops.values().toArray(Sequence[]::new);
  }

  private static void applyDrop(NavigableMap<byte[], Sequence> drops, RangeEdit drop) {
    byte[] endKey = drop.getEndKey();
    if (endKey.length == 0) {
      drops.tailMap(drop.getStartKey()).clear();
    } else if (Arrays.compareUnsigned(drop.getStartKey(), endKey) < 0) {
      drops.put(endKey, drops.floorEntry(endKey).getValue());
      drops.subMap(drop.getStartKey(), endKey).clear();
    } else {
      return;
    }
    drops.put(drop.getStartKey(), drop.getSequence());
  }

  /** Returns all edits in sequence order. */
  public ImmutableList<RangeEdit> getEdits() {
    return edits;
  }

  public ImmutableList<RangeEdit> getGcRuleChanges() {
    return gcRuleChanges;
  }

  /** Returns the index of the interval that contains the row key of {@code entry}. */
  public int findInterval(Entry entry) {
    int low = 0;
    int high = startKeys.length;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (entry.compareRow(startKeys[middle]) >= 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public byte[] getStartKey(int intervalIndex) {
    return startKeys[intervalIndex];
  }

  /** Returns the exclusive end, which is empty for the last interval. */
  public byte[] getEndKey(int intervalIndex) {
    return intervalIndex + 1 < startKeys.length ? startKeys[intervalIndex + 1] : UNBOUNDED;
  }

  /** Returns {@link Sequence#MIN} if no drop covers the interval. */
  public Sequence getDropSequence(int intervalIndex) {
    return dropSequences[intervalIndex];
  }
}
