package io.froe.simulation;

/** What happens to one call on the simulated network. */
public enum NetworkFault {
  /** The call fails with UNAVAILABLE, and never reaches the server. */
  DROP_REQUEST,
  /** The server executes the call. When it first responds, the call fails with UNAVAILABLE. */
  DROP_RESPONSE,
  /** The call reaches the server up to five seconds late, even if its deadline has passed. */
  DELAY_REQUEST,
  /** The first response reaches the client up to five seconds late. */
  DELAY_RESPONSE,
  /** A unary call is executed a second time, up to five seconds later, without a response. */
  REPEAT_REQUEST
}
