package io.froe.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.VersionQuery;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;

/** Makes the calls about the cluster version. Blocks. */
public record VersionClient(AdminClient client, Duration timeout) {
  public VersionReport fetchVersions() {
    return client.callAdmin(timeout, stub -> stub.getVersions(VersionQuery.getDefaultInstance()));
  }

  /** Throws FAILED_PRECONDITION while a member blocks the finalization. */
  @CanIgnoreReturnValue
  public VersionReport finalizeVersion(List<String> lostMemberNames) {
    FinalizeVersionRequest request =
        ProtocolVersion.FINALIZATION_REQUEST.toBuilder()
            .addAllLostMemberNames(lostMemberNames)
            .build();
    VersionReport report = client.callAdmin(timeout, stub -> stub.finalizeVersion(request));
    if (report.getBlockersCount() > 0) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "cannot finalize clusterVersion="
                  + ClusterVersion.NEWEST
                  + ": "
                  + report.getBlockers(0))
          .asRuntimeException();
    }
    return report;
  }
}
