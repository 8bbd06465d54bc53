package io.froe.storage.wal;

/** What a sealer's caller knows about the log's writer. A wrong value costs time, never safety. */
public enum WriterState {
  /** The process has exited, so lease recovery starts at once. */
  EXITED,

  /**
   * The process may be running. It is given time to notice the rename, because lease recovery that
   * interrupts a sync drops replicas.
   */
  POSSIBLY_ALIVE
}
