package io.froe.storage.standby;

/** The edits of one epoch from {@code firstCounter} through {@code lastCounter}. */
record CounterInterval(long epoch, long firstCounter, long lastCounter) {}
