package io.froe.storage.row;

import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.Sequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the range edits that apply to a row. The answer is kept for the whole key interval between
 * two edit bounds, so a scan pays per bound and not per row. Not thread-safe.
 */
final class RangeEditIndex {
  private static final byte[] UNBOUNDED = {};

  private final List<RangeEdit> edits;
  private final List<RangeEdit> gcRuleChanges = new ArrayList<>();
  private Sequence dropSequence = Sequence.MIN;
  private boolean hasInterval;
  private byte[] intervalStart = UNBOUNDED;
  private byte[] intervalEnd = UNBOUNDED;

  /** Creates an index of {@code edits}, all of which are at or before the read point. */
  RangeEditIndex(List<RangeEdit> edits) {
    this.edits = edits;
  }

  void moveToRow(Entry row) {
    if (edits.isEmpty() || (hasInterval && isWithin(row, intervalStart, intervalEnd))) {
      return;
    }
    hasInterval = true;
    intervalStart = UNBOUNDED;
    intervalEnd = UNBOUNDED;
    dropSequence = Sequence.MIN;
    gcRuleChanges.clear();
    for (RangeEdit edit : edits) {
      narrowInterval(row, edit.getStartKey());
      narrowInterval(row, edit.getEndKey());
      if (!isWithin(row, edit.getStartKey(), edit.getEndKey())) {
        continue;
      }
      if (edit.getType() == EntryType.DROP_ROW_RANGE) {
        dropSequence = Sequence.max(dropSequence, edit.getSequence());
      } else {
        gcRuleChanges.add(edit);
      }
    }
  }

  /** Returns the sequence of the last drop that covers the current row. */
  Sequence getDropSequence() {
    return dropSequence;
  }

  /** Returns the sequence at which {@code change} takes effect in the current row. */
  Sequence getChangeSequence(Family.PolicyChange change) {
    Sequence earliest = change.latestSequence();
    for (RangeEdit edit : gcRuleChanges) {
      if (edit.getSchemaVersion() >= change.schemaVersion()
          && edit.getSequence().compareTo(earliest) < 0) {
        earliest = edit.getSequence();
      }
    }
    return earliest;
  }

  private void narrowInterval(Entry row, byte[] bound) {
    if (row.compareRow(bound) >= 0) {
      if (Arrays.compareUnsigned(bound, intervalStart) > 0) {
        intervalStart = bound;
      }
    } else if (intervalEnd.length == 0 || Arrays.compareUnsigned(bound, intervalEnd) < 0) {
      intervalEnd = bound;
    }
  }

  private static boolean isWithin(Entry row, byte[] startKey, byte[] endKey) {
    return row.compareRow(startKey) >= 0 && (endKey.length == 0 || row.compareRow(endKey) < 0);
  }
}
