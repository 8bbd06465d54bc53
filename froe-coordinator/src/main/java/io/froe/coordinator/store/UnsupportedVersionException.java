package io.froe.coordinator.store;

import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import java.io.IOException;
import java.util.Optional;

/** The catalog has a cluster version that this release does not support. */
public final class UnsupportedVersionException extends IOException {
  private UnsupportedVersionException(String message) {
    super(message);
  }

  /** Accepts the data of every earlier version, which a takeover raises. */
  static void checkVersion(int clusterVersion) throws UnsupportedVersionException {
    Optional<String> mismatch =
        ProtocolVersion.findMismatch(
            "this process",
            ProtocolVersion.SUPPORTED,
            Math.max(clusterVersion, ClusterVersion.PREVIOUS));
    if (mismatch.isPresent()) {
      throw new UnsupportedVersionException(mismatch.get());
    }
  }
}
