package io.froe.coordinator.version;

import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.CatalogServer;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionManager;
import io.froe.protocol.MemberVersion;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import java.util.List;
import java.util.Optional;

/** Lists the members of a cluster, and those that block its finalization. */
final class VersionReports {
  private static final String SERVER_ROLE = "server";

  private VersionReports() {}

  /** The probed members in {@code lostNames} block nothing if they are unreachable. */
  static VersionReport createReport(
      Catalog catalog,
      SessionManager sessions,
      List<MemberVersion> probedMembers,
      List<String> lostNames) {
    VersionReport.Builder report =
        VersionReport.newBuilder()
            .setClusterVersion(catalog.getClusterVersion())
            .setNewestVersion(ClusterVersion.NEWEST)
            .addAllMembers(probedMembers);
    for (CatalogServer server : catalog.getServers()) {
      if (!server.isDead()) {
        MemberVersion.Builder member =
            report.addMembersBuilder().setRole(SERVER_ROLE).setName(server.getAddress().getName());
        ServerSession session = sessions.findSession(server.getIncarnation());
        if (session != null) {
          member.setSupportedVersions(session.getSupportedVersions());
        }
      }
    }
    if (catalog.getClusterVersion() < ClusterVersion.NEWEST) {
      report
          .getMembersList()
          .forEach(
              member ->
                  findBlocker(member, lostNames)
                      .ifPresent(
                          cause ->
                              report.addBlockers(
                                  member.getRole() + " " + member.getName() + " " + cause)));
    }
    return report.build();
  }

  private static Optional<String> findBlocker(MemberVersion member, List<String> lostNames) {
    if (member.hasSupportedVersions()) {
      return ProtocolVersion.containsVersion(member.getSupportedVersions(), ClusterVersion.NEWEST)
          ? Optional.empty()
          : Optional.of(
              "has supportedVersions="
                  + ProtocolVersion.formatInterval(member.getSupportedVersions()));
    }
    if (member.getRole().equals(SERVER_ROLE)) {
      return Optional.of("is neither connected nor declared dead");
    }
    return lostNames.contains(member.getName())
        ? Optional.empty()
        : Optional.of(
            "is unreachable (start it, or name it in --lost-members if it is gone for good)");
  }
}
