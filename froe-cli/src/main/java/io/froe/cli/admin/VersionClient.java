package io.froe.cli.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.protocol.AdminServiceGrpc.AdminServiceBlockingStub;
import io.froe.protocol.ClusterVerdict;
import io.froe.protocol.FinalizeVersionRequest;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.VersionQuery;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Makes the calls about the cluster version, which nodes of the previous release lack. Blocks. */
public record VersionClient(AdminClient client, Duration timeout) {
  public VersionReport fetchVersions() {
    return callCoordinator(stub -> stub.getVersions(VersionQuery.getDefaultInstance()));
  }

  /** Throws FAILED_PRECONDITION while a member blocks the finalization. */
  @CanIgnoreReturnValue
  public VersionReport finalizeVersion(List<String> lostMemberNames) {
    FinalizeVersionRequest request =
        ProtocolVersion.FINALIZATION_REQUEST.toBuilder()
            .addAllLostMemberNames(lostMemberNames)
            .build();
    VersionReport report = callCoordinator(stub -> stub.finalizeVersion(request));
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

  /** An old server does not forward {@code call}. Delete the fallback in the next release. */
  private VersionReport callCoordinator(Function<AdminServiceBlockingStub, VersionReport> call) {
    return client.callAdmin(
        timeout, stub -> tryCall(call, stub).orElseGet(() -> callActiveCoordinator(call)));
  }

  private VersionReport callActiveCoordinator(
      Function<AdminServiceBlockingStub, VersionReport> call) {
    ClusterVerdict verdict = client.fetchVerdict(timeout);
    if (!verdict.hasCoordinator()) {
      throw Status.UNAVAILABLE.withDescription("no coordinator is active").asRuntimeException();
    }
    if (verdict.getCoordinator().hasSupportedVersions()) {
      return call.apply(client.createStub(verdict.getCoordinatorEndpoint(), timeout));
    }
    String name = verdict.getCoordinator().getName();
    return VersionReport.newBuilder()
        .setClusterVersion(ClusterVersion.PREVIOUS)
        .setNewestVersion(ClusterVersion.NEWEST)
        .addMembers(
            MemberVersion.newBuilder()
                .setRole("coordinator")
                .setName(name)
                .setSupportedVersions(ProtocolVersion.UNSTATED))
        .addBlockers(
            "coordinator %s has supportedVersions=%d, and cannot list the other members"
                .formatted(name, ClusterVersion.PREVIOUS))
        .build();
  }

  private static Optional<VersionReport> tryCall(
      Function<AdminServiceBlockingStub, VersionReport> call, AdminServiceBlockingStub stub) {
    try {
      return Optional.of(call.apply(stub));
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
