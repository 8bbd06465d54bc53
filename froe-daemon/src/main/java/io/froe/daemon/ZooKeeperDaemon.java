package io.froe.daemon;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import com.google.common.net.HostAndPort;
import io.froe.daemon.config.DaemonSettings;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.zookeeper.metrics.prometheus.PrometheusMetricsProvider;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one ZooKeeper server: alone, or as a member of {@code zookeeper.endpoints}. */
final class ZooKeeperDaemon {
  private static final Logger logger = LoggerFactory.getLogger(ZooKeeperDaemon.class);
  private static final int QUORUM_PORT_OFFSET = 2;
  private static final int ELECTION_PORT_OFFSET = 3;

  private ZooKeeperDaemon() {}

  /** Writes ZooKeeper's own configuration file into the data directory, and blocks. */
  static void runServer(Settings settings) throws IOException {
    Path directory = Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY)).toAbsolutePath();
    Files.createDirectories(directory);
    // Requests are tiny, and passing them to worker threads costs more CPU than reading them.
    System.getProperties().putIfAbsent("zookeeper.nio.numWorkerThreads", "0");
    Map<String, String> values = new HashMap<>();
    values.put("dataDir", directory.toString());
    values.put("clientPortAddress", settings.get(RuntimeSettings.NODE_HOST));
    values.put("clientPort", settings.get(RuntimeSettings.NODE_PORT).toString());
    // Sessions expire on a tick, so a short tick keeps failure detection close to the timeout.
    values.put("tickTime", "200");
    // A new leader waits this many ticks for a follower that has already left its election.
    values.put("initLimit", "25");
    values.put("syncLimit", "10");
    values.put("maxSessionTimeout", "3600000");
    values.put("maxClientCnxns", "0");
    values.put("preAllocSize", "1024");
    values.put("autopurge.purgeInterval", "1");
    values.put("admin.enableServer", "false");
    values.put("metricsProvider.className", PrometheusMetricsProvider.class.getName());
    values.put("metricsProvider.httpHost", settings.get(RuntimeSettings.NODE_HOST));
    values.put(
        "metricsProvider.httpPort",
        Integer.toString(
            settings.get(RuntimeSettings.NODE_PORT) + RuntimeSettings.HTTP_PORT_OFFSET));
    List<HostAndPort> members = settings.get(RuntimeSettings.ZOOKEEPER_ENDPOINTS);
    if (members.size() > 1) {
      int ownIndex = members.indexOf(HostAndPort.fromString(RuntimeSettings.getEndpoint(settings)));
      checkArgument(
          ownIndex >= 0,
          "node.host:node.port=%s is not among zookeeper.endpoints=%s",
          RuntimeSettings.getEndpoint(settings),
          members);
      Files.writeString(directory.resolve("myid"), (ownIndex + 1) + "\n");
      for (int index = 0; index < members.size(); index++) {
        HostAndPort member = members.get(index);
        values.put(
            "server." + (index + 1),
            member.getHost()
                + (":" + (member.getPort() + QUORUM_PORT_OFFSET))
                + (":" + (member.getPort() + ELECTION_PORT_OFFSET)));
      }
    }
    settings
        .getExplicitValues()
        .forEach(
            (key, value) -> {
              if (key.startsWith(DaemonSettings.ZOOKEEPER_PREFIX)) {
                values.put(key.substring(DaemonSettings.ZOOKEEPER_PREFIX.length()), value);
              }
            });
    Path configFile = directory.resolve("zoo.cfg");
    Properties properties = new Properties();
    properties.putAll(values);
    // ZooKeeper reads ISO 8859-1, so other characters need the escapes of this overload.
    try (OutputStream output = Files.newOutputStream(configFile)) {
      properties.store(output, null);
    }
    String snapshotDirectory = values.getOrDefault("dataDir", directory.toString());
    discardUnloadableDatabase(
        Path.of(values.getOrDefault("dataLogDir", snapshotDirectory)), Path.of(snapshotDirectory));
    ZooKeeperAuthorization.restrictAccess(settings);
    new ReconnectingQuorumPeer(settings).runServer(configFile);
  }

  /**
   * ZooKeeper does not fsync its snapshots, and refuses to start when a power loss has emptied the
   * only one. Froe keeps nothing durable in it, so the server then starts empty.
   */
  private static void discardUnloadableDatabase(Path logDirectory, Path snapshotDirectory)
      throws IOException {
    FileTxnSnapLog files = new FileTxnSnapLog(logDirectory.toFile(), snapshotDirectory.toFile());
    try {
      new ZKDatabase(files).loadDataBase();
    } catch (IOException | RuntimeException e) {
      String suffix = ".damaged-" + System.currentTimeMillis();
      for (File directory : ImmutableSet.of(files.getDataLogDir(), files.getSnapDir())) {
        logger.warn(
            "Cannot load {}; moving it to {}: {}", directory, directory + suffix, e.toString());
        Files.move(directory.toPath(), Path.of(directory + suffix));
      }
    } finally {
      files.close();
    }
  }
}
