package io.froe.storage.range;

import io.froe.storage.memtable.Memtable;

/** A memtable, and what is known about the edits in it. Guarded by the range lock. */
final class WriteBuffer {
  final Memtable memtable = new Memtable();

  long editCount;
  long editBytes;
  boolean hasRangeEdit;

  /** The log must keep its records from this position on. */
  long oldestLogPosition = RangeStatistics.NO_LOG_POSITION;

  /** The part of the memtable's size that was added to the server's counter. */
  long accountedBytes;

  /** The wall time of the first time-range delete, which bounds the clock of a full compaction. */
  long earliestDeleteMicros = Long.MAX_VALUE;
}
