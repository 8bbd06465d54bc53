package io.froe.storage.range.state;

import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.EditReader;
import io.froe.storage.sample.Sample;

/** The reusable buffers of one writing task, and the log state that its last write depends on. */
public final class EditWorkspace {
  private final EditEncoder edit = new EditEncoder();
  final EditReader reader = new EditReader();
  final Sample sample = new Sample();
  final EntryEncoder entries = new EntryEncoder(256);

  /** The write may be acknowledged once the range's edits up to this counter are visible. */
  private long counter;

  /** The log position of that edit. */
  private long logPosition;

  /** Whether the reply rests on earlier edits alone, so that it needs the read lease. */
  private boolean needsReadLease;

  void setLastEdit(long editCounter, long editLogPosition) {
    counter = editCounter;
    logPosition = editLogPosition;
  }

  void requireReadLease() {
    needsReadLease = true;
  }

  public EditEncoder getEdit() {
    return edit;
  }

  public long getCounter() {
    return counter;
  }

  public long getLogPosition() {
    return logPosition;
  }

  public boolean needsReadLease() {
    return needsReadLease;
  }
}
