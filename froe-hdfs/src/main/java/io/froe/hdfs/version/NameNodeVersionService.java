package io.froe.hdfs.version;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.extension.ExtensionService;
import io.froe.protocol.DaemonVersionRequest;
import io.froe.protocol.DaemonVersionResponse;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeys;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.security.AccessControlException;

/**
 * Serves {@link NameNodeVersionProtocol}, and refuses the DataNodes that lack the version.
 * Thread-safe.
 */
public final class NameNodeVersionService {
  private static final String DIRECTORY_KEY = "froe.version.directory";
  private static final String USERS_KEY = "froe.version.users";
  private static final String JOURNAL_NODES_KEY = "froe.version.journalnodes";
  private static final String COORDINATORS_KEY = "froe.version.coordinators";

  private final Configuration configuration;
  private final FSNamesystem namesystem;
  private final StoredVersion version;

  /** Requires {@link #configureService}. */
  public NameNodeVersionService(Configuration configuration, FSNamesystem namesystem)
      throws IOException {
    this.configuration = configuration;
    this.namesystem = namesystem;
    version = new StoredVersion(Path.of(configuration.get(DIRECTORY_KEY)), "namenode");
  }

  /** Passes the settings through the NameNode's constructor, which starts its RPC server. */
  public static void configureService(
      Configuration configuration, Settings settings, Set<String> allowedUsers) {
    configuration.set(DIRECTORY_KEY, settings.get(RuntimeSettings.NODE_DIRECTORY));
    configuration.set(USERS_KEY, String.join(",", allowedUsers));
    configuration.set(
        JOURNAL_NODES_KEY, Joiner.on(',').join(settings.get(HdfsDaemonSettings.JOURNAL_ENDPOINTS)));
    configuration.set(
        COORDINATORS_KEY,
        settings.get(HdfsDaemonSettings.STATUS_PAGES).stream()
            .filter(page -> page.getPort() > 0)
            .map(page -> page.getHost() + ":" + (page.getPort() - RuntimeSettings.HTTP_PORT_OFFSET))
            .collect(Collectors.joining(",")));
  }

  public void registerProtocol(RPC.Server server) throws IOException {
    new ExtensionService(
            Set.copyOf(configuration.getTrimmedStringCollection(USERS_KEY)),
            ImmutableMap.of(
                "exchangeVersions",
                request -> exchangeVersions(DaemonVersionRequest.parseFrom(request))))
        .registerProtocol(
            configuration,
            server,
            NameNodeVersionProtocol.class,
            CommonConfigurationKeys.SECURITY_CLIENT_PROTOCOL_ACL);
  }

  /** Throws if the DataNode lacks the cluster's version. */
  public void checkDataNode(DatanodeRegistration registration) throws IOException {
    Optional<String> refusal =
        version.findRefusal(
            "datanode=" + registration.getXferAddr(),
            DataNodeVersions.parseVersions(registration.getSoftwareVersion()));
    if (refusal.isPresent()) {
      throw new AccessControlException(refusal.get());
    }
  }

  private DaemonVersionResponse exchangeVersions(DaemonVersionRequest request) throws IOException {
    DaemonVersionResponse.Builder response =
        version
            .exchangeVersions(request)
            .addAllJournalEndpoints(configuration.getTrimmedStringCollection(JOURNAL_NODES_KEY))
            .addAllCoordinatorEndpoints(configuration.getTrimmedStringCollection(COORDINATORS_KEY));
    for (DatanodeInfo node :
        namesystem
            .getBlockManager()
            .getDatanodeManager()
            .getDatanodeListForReport(HdfsConstants.DatanodeReportType.LIVE)) {
      response
          .addDatanodesBuilder()
          .setRole("datanode")
          .setName(node.getXferAddr())
          .setSupportedVersions(DataNodeVersions.parseVersions(node.getSoftwareVersion()));
    }
    return response.build();
  }
}
