package io.froe.storage.logsplit;

import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.Sequence;

/** Unsorted entries, none after {@code lastSequence}, in a buffer that their producer reuses. */
record EntryBatch(EntryEncoder entries, int entryCount, Sequence lastSequence) {}
