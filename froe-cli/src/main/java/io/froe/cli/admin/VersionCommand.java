package io.froe.cli.admin;

import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code froe admin version}. */
@Command(
    name = "version",
    description =
        "Print the cluster version and the versions that each node supports, or finalize an upgrade.",
    footer = "  froe admin version --finalize")
final class VersionCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--finalize",
      description = "Raise the cluster version. No node can go back afterwards.")
  private boolean shouldFinalize;

  @Option(
      names = "--lost-members",
      paramLabel = "NAME",
      split = ",",
      description = "With --finalize: unreachable control nodes that are gone for good.")
  private List<String> lostMemberNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    VersionReport report;
    try (AdminClient client =
        AdminClient.create(connection.getEndpoints(), connection.readSettings())) {
      VersionClient versions =
          new VersionClient(client, connection.getTimeout(AdminClient.DEFAULT_TIMEOUT));
      report =
          shouldFinalize ? versions.finalizeVersion(lostMemberNames) : versions.fetchVersions();
    }
    printReport(report);
    return ExitCodes.SUCCESS;
  }

  private void printReport(VersionReport report) {
    // A coordinator of the previous release reports its own newest version.
    int newestVersion = Math.max(report.getNewestVersion(), ClusterVersion.NEWEST);
    boolean isFinalized = report.getClusterVersion() == newestVersion;
    List<String> blockers = new ArrayList<>(report.getBlockersList());
    if (report.getNewestVersion() < newestVersion) {
      blockers.add(
          "the active coordinator lacks clusterVersion=%d, and lists no other node that does"
              .formatted(newestVersion));
    }
    Report summary =
        new Report()
            .addField("cluster_version", report.getClusterVersion())
            .addField("newest_version", newestVersion)
            .addField("finalized", isFinalized);
    List<Report> members =
        report.getMembersList().stream().map(VersionCommand::describeMember).toList();
    output.printReport(summary.addJsonList("members", members).addJsonField("blockers", blockers));
    if (output.isJson()) {
      return;
    }
    System.out.println();
    output.printList("members", members);
    if (!isFinalized) {
      System.out.println();
      System.out.println(
          blockers.isEmpty()
              ? "Every node is upgraded. Next step: bin/froe admin version --finalize"
              : "Finalization is blocked:");
      blockers.forEach(blocker -> System.out.println("  " + blocker));
    }
  }

  private static Report describeMember(MemberVersion member) {
    boolean isReachable = member.hasSupportedVersions();
    VersionInterval versions = member.getSupportedVersions();
    return new Report()
        .addField("role", member.getRole())
        .addField("name", member.getName())
        .addJsonField("min_version", isReachable ? versions.getMin() : null)
        .addJsonField("max_version", isReachable ? versions.getMax() : null)
        .addTextField(
            "supports", isReachable ? ProtocolVersion.formatInterval(versions) : "unreachable");
  }
}
