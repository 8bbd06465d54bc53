package io.froe.storage.standby;

/** An SSTable within a scratch file, with all entries and tokens of an interval of counters. */
record StandbyRun(
    CounterInterval interval, long maxServerTimestamp, SharedFile file, long offset, long length) {}
