package io.froe.coordinator.session;

import io.froe.protocol.Heartbeat;

/** Observes the sessions of live servers, on the event loop. It may append records. */
public interface SessionListener {
  /** Reports a registration, which {@code isFirst} tells from a reconnect. */
  default void onSessionOpened(ServerSession session, boolean isFirst) {}

  default void onHeartbeat(ServerSession session, Heartbeat heartbeat) {}

  /** Reports that the stream of a live server ended, and that no other has replaced it. */
  default void onSessionLost(ServerSession session) {}
}
