package io.froe.transport;

import io.froe.protocol.AllocateIncarnationRequest;

/** The version of the protocol among servers and coordinators, which includes the log fence. */
public final class ProtocolVersion {
  /** Release 0.1.0 sends none, which reads as 0. Commit 6caa28a3 sends 2. */
  public static final int CURRENT = 4;

  public static final AllocateIncarnationRequest INCARNATION_REQUEST =
      AllocateIncarnationRequest.newBuilder().setProtocolVersion(CURRENT).build();

  private ProtocolVersion() {}

  /** Returns the error message for {@code peer}, which has another version. */
  public static String describeMismatch(String peer, int version) {
    return String.format(
        "%s has protocolVersion=%s, expected %d. These releases cannot run together: stop all servers"
            + " and coordinators, and follow the upgrade steps in CHANGELOG.md",
        peer, version == 0 ? "0 (Froe 0.1.0)" : version, CURRENT);
  }
}
