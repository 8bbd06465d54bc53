package io.froe.server.hosting;

import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Heartbeat;
import io.froe.storage.range.Range;

/** A server's part in standby replay, as an owner and as a standby. Called on the event thread. */
public interface Standbys {
  /** Starts to send edits. {@code onChange} asks for a heartbeat, from any thread. */
  void start(Runnable onChange);

  /** Gives a range a standby. It must not have been offered a request yet. */
  void addRange(Range range);

  /** Follows the set of servers, after the message's ranges have been added. */
  void applyMessage(CoordinatorMessage message);

  /** Returns whether the range has a standby that counts only after the range's next flush. */
  boolean needsFlush(Range range);

  void addReports(Heartbeat.Builder heartbeat);
}
