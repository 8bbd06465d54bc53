package io.froe.storage.range.state;

/** What a range checks under its lock, immediately before it applies a request's edit. */
public interface CommitCondition {
  CommitCondition NONE = () -> true;

  /** Returns false if the request may have ended, or is outdated. Never blocks. */
  boolean allowsCommit();

  /** Returns whether the caller is known to have waited at or after the monotonic time. */
  default boolean wasAwaitedAt(long nanos) {
    return true;
  }
}
