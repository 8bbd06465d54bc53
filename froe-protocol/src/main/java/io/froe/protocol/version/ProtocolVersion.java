package io.froe.protocol.version;

import io.froe.protocol.AllocateIncarnationRequest;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.VersionInterval;
import io.froe.runtime.ClusterVersion;
import java.util.Optional;

/** The cluster versions that a process states, and the check of a peer's. */
public final class ProtocolVersion {
  public static final VersionInterval SUPPORTED =
      createInterval(ClusterVersion.PREVIOUS, ClusterVersion.NEWEST);

  /** What a member that states no versions supports. */
  public static final VersionInterval UNSTATED =
      createInterval(ClusterVersion.UNSTATED, ClusterVersion.UNSTATED);

  public static final AllocateIncarnationRequest INCARNATION_REQUEST =
      AllocateIncarnationRequest.newBuilder().setSupportedVersions(SUPPORTED).build();

  public static final FinalizeVersionRequest FINALIZATION_REQUEST =
      FinalizeVersionRequest.newBuilder().setClusterVersion(ClusterVersion.NEWEST).build();

  private ProtocolVersion() {}

  public static VersionInterval createInterval(int min, int max) {
    return VersionInterval.newBuilder().setMin(min).setMax(max).build();
  }

  /** Returns {@code stated}, or {@link #UNSTATED} if it is unset. */
  public static VersionInterval resolveInterval(VersionInterval stated) {
    return stated.getMax() > 0 ? stated : UNSTATED;
  }

  public static boolean containsVersion(VersionInterval interval, int version) {
    return interval.getMin() <= version && version <= interval.getMax();
  }

  public static String formatInterval(VersionInterval interval) {
    return interval.getMin() == interval.getMax()
        ? Integer.toString(interval.getMax())
        : interval.getMin() + "-" + interval.getMax();
  }

  /** Returns why {@code peer} cannot take part in a cluster of {@code clusterVersion}. */
  public static Optional<String> findMismatch(
      String peer, VersionInterval supported, int clusterVersion) {
    return containsVersion(supported, clusterVersion)
        ? Optional.empty()
        : Optional.of(
            "%s has supportedVersions=%s, but the cluster has clusterVersion=%s. Follow the upgrade steps in CHANGELOG.md"
                .formatted(peer, formatInterval(supported), clusterVersion));
  }

  /** Like {@link #findMismatch}, but a client may be behind its cluster. */
  public static Optional<String> findClientMismatch(VersionInterval stated, int clusterVersion) {
    VersionInterval supported = resolveInterval(stated);
    return supported.getMin() <= clusterVersion
        ? Optional.empty()
        : findMismatch("this froe-client", supported, clusterVersion);
  }
}
