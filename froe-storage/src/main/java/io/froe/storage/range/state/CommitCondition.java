package io.froe.storage.range.state;

import java.util.OptionalLong;

/** What a range checks under its lock, immediately before it applies a request's edit. */
public interface CommitCondition {
  CommitCondition NONE = () -> true;

  /** Returns false if the request may have ended, or is outdated. Never blocks. */
  boolean allowsCommit();

  /** Returns the monotonic time before which the sender reports no unknown outcome, if any. */
  default OptionalLong findExpiryNanos() {
    return OptionalLong.empty();
  }

  /** Returns whether the caller is known to have waited at or after the monotonic time. */
  default boolean wasAwaitedAt(long nanos) {
    return true;
  }

  /** Returns whether no attempt with the write's token was sent up to the monotonic time. */
  default boolean wasUnsentAt(long nanos) {
    return false;
  }

  /** Returns whether the call can end, as by a broken connection, before its attempt expires. */
  default boolean hasRemoteCaller() {
    return false;
  }

  /**
   * Returns the monotonic time at which the first deferred attempt of the write arrived, or else
   * this one. Empty if the sender does not keep that time.
   */
  default OptionalLong findArrivalNanos() {
    return OptionalLong.empty();
  }

  /** Returns the monotonic time of the write's last deferral, if it has had one. */
  default OptionalLong findDeferralNanos() {
    return OptionalLong.empty();
  }
}
