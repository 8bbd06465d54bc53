package io.froe.storage.range;

import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.EditReader;

/** The reusable buffers of one writing task, and the log state that its last write depends on. */
final class EditWorkspace {
  final EditEncoder edit = new EditEncoder();
  final EditReader reader = new EditReader();
  final EntryEncoder entries = new EntryEncoder(256);

  /** The write may be acknowledged once the range's edits up to this counter are visible. */
  long counter;

  /** The log position of that edit. */
  long logPosition;

  /** Whether the reply rests on earlier edits alone, so that it needs the read lease. */
  boolean needsReadLease;
}
