package io.froe.coordinator.store;

import io.froe.protocol.version.ProtocolVersion;
import java.io.IOException;
import java.util.Optional;

/** The catalog has a cluster version that this release does not support. */
public final class UnsupportedVersionException extends IOException {
  private UnsupportedVersionException(String message) {
    super(message);
  }

  static void checkVersion(int clusterVersion) throws UnsupportedVersionException {
    Optional<String> mismatch =
        ProtocolVersion.findMismatch("this process", ProtocolVersion.SUPPORTED, clusterVersion);
    if (mismatch.isPresent()) {
      throw new UnsupportedVersionException(mismatch.get());
    }
  }
}
