package io.froe.runtime.network;

/** The outcome of one attempt to connect to a TCP port. */
public enum PortState {
  /** A process listens. It may be paused. */
  OPEN,
  /** The host answers, and no process listens. */
  REFUSED,
  /** The host did not answer in time, or is unreachable. */
  SILENT
}
