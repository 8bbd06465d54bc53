package io.froe.testing.history;

/** What the client learned about an operation. */
public enum Outcome {
  ACKNOWLEDGED,
  /** The operation was not applied, and never will be. */
  REJECTED,
  /** The operation takes effect at most once, at any time after its start. */
  UNKNOWN
}
