package io.froe.hdfs.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.froe.runtime.Settings;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation.AuthenticationMethod;

/**
 * Builds Hadoop configurations. Later sources override earlier ones: Hadoop's defaults, the Hadoop
 * conf directory, Froe's defaults, {@code hdfs.*} settings, and the values that durability needs.
 * {@code froe-hdfs/README.md} gives the reason for each value.
 */
public final class HdfsDefaults {
  /** The HA nameservice of several {@link HdfsSettings#NAMENODES}, with ids nn0, nn1 and so on. */
  public static final String NAMESERVICE = "froe";

  private static final String PROXY_PROVIDER_PREFIX = "dfs.client.failover.proxy.provider.";
  private static final int MAX_FAILOVER_SLEEP_MILLIS = 250;

  /** For clients and daemons. */
  private static final ImmutableMap<String, String> SHARED_DEFAULTS =
      ImmutableMap.<String, String>builder()
          .put("dfs.heartbeat.interval", "200ms")
          .put("dfs.namenode.stale.datanode.interval", "2000")
          .put("dfs.namenode.heartbeat.recheck-interval", "30000")
          .put("dfs.namenode.avoid.read.stale.datanode", "true")
          .put("dfs.namenode.avoid.write.stale.datanode", "true")
          .put("dfs.namenode.write.stale.datanode.ratio", "1.0")
          .put("dfs.namenode.redundancy.considerLoad", "false")
          .put("dfs.namenode.redundancy.interval.seconds", "200ms")
          .put("dfs.namenode.reconstruction.pending.timeout-sec", "10")
          .put("dfs.namenode.safemode.extension", "0")
          .put("dfs.client.socket-timeout", "2000")
          .put("dfs.datanode.socket.write.timeout", "30000")
          .put("dfs.datanode.xceiver.stop.timeout.millis", "1000")
          .put("dfs.datanode.synconclose", "true")
          .put("hadoop.kerberos.keytab.login.autorenewal.enabled", "true")
          .put("ipc.client.connect.max.retries", "0")
          .put("ipc.client.connect.max.retries.on.timeouts", "0")
          .put("ipc.client.connect.timeout", "2000")
          .put("ipc.client.rpc-timeout.ms", "20000")
          .buildOrThrow();

  private static final ImmutableMap<String, String> CLIENT_DEFAULTS =
      ImmutableMap.<String, String>builder()
          .put("ipc.client.rpc-timeout.ms", "3000")
          .put("dfs.client.failover.sleep.base.millis", "20")
          .put("dfs.client.failover.sleep.max.millis", String.valueOf(MAX_FAILOVER_SLEEP_MILLIS))
          .put("dfs.client.block.write.locateFollowingBlock.initial.delay.ms", "2")
          .put("dfs.client.block.write.locateFollowingBlock.retries", "12")
          .put("dfs.client.write.byte-array-manager.enabled", "true")
          .put("dfs.client.write.byte-array-manager.count-threshold", "4")
          // A failed stream never returns its current buffer, and writes block at this limit.
          .put("dfs.client.write.byte-array-manager.count-limit", String.valueOf(Integer.MAX_VALUE))
          .put("dfs.client.write.max-packets-in-flight", "32")
          .put("dfs.client.socketcache.capacity", "256")
          .put("dfs.client.cached.conn.retry", "1")
          .buildOrThrow();

  /** A pipeline stays the one that was checked: its first failure fails the file. */
  private static final ImmutableMap<String, String> REQUIRED_CLIENT_VALUES =
      ImmutableMap.of(
          "dfs.client.pipeline.recovery.max-retries", "0",
          "dfs.client.block.write.replace-datanode-on-failure.enable", "true",
          "dfs.client.block.write.replace-datanode-on-failure.policy", "ALWAYS",
          "dfs.client.block.write.replace-datanode-on-failure.best-effort", "false",
          "dfs.client.block.write.replace-datanode-on-failure.min-replication", "0",
          "dfs.client.write.recover.lease.on.close.exception", "false",
          "dfs.bytes-per-checksum", "512");

  private HdfsDefaults() {}

  /** Returns the configuration to which a NameNode or DataNode adds its own addresses and paths. */
  public static Configuration createConfiguration(Settings settings) {
    HadoopVersion.checkVersion(HdfsConfiguration.class.getClassLoader());
    Configuration configuration = new HdfsConfiguration();
    String confDirectory = settings.get(HdfsSettings.HADOOP_CONF_DIRECTORY);
    if (!confDirectory.isEmpty()) {
      addSiteFiles(configuration, Path.of(confDirectory));
    }
    SHARED_DEFAULTS.forEach(configuration::set);
    configuration.setIfUnset("dfs.block.local-path-access.user", System.getProperty("user.name"));
    if (confDirectory.isEmpty()
        || settings.getExplicitValues().containsKey(HdfsSettings.NAMENODES.key())) {
      List<String> addresses = getNameNodeAddresses(settings);
      if (addresses.size() == 1) {
        FileSystem.setDefaultUri(configuration, "hdfs://" + addresses.get(0));
      } else {
        setNameservice(configuration, addresses);
      }
    }
    applyPassThroughSettings(configuration, settings);
    if (SecurityUtil.getAuthenticationMethod(configuration) != AuthenticationMethod.SIMPLE) {
      String key = HdfsSettings.PASS_THROUGH_PREFIX + FsPermission.UMASK_LABEL;
      configuration.set(
          FsPermission.UMASK_LABEL, settings.getExplicitValues().getOrDefault(key, "077").strip());
    }
    return configuration;
  }

  /** Returns the validated {@code host:port} values of {@link HdfsSettings#NAMENODES}. */
  public static List<String> getNameNodeAddresses(Settings settings) {
    String text = settings.get(HdfsSettings.NAMENODES);
    List<String> addresses =
        Splitter.on(',').trimResults().splitToList(text.replace("hdfs://", ""));
    checkArgument(
        addresses.stream().allMatch(address -> address.matches("[^/\\s]+:[0-9]{1,5}")),
        "invalid setting %s=%s: expected host:port, or a comma-separated list of them",
        HdfsSettings.NAMENODES.key(),
        text);
    return addresses;
  }

  /**
   * Returns the configuration of Froe's own HDFS clients. Even one NameNode is addressed as a
   * nameservice, because Hadoop's failover proxy retries a call under its first call id, and the
   * NameNode then executes it at most once.
   */
  public static Configuration createClientConfiguration(Settings settings) {
    Configuration configuration = createConfiguration(settings);
    CLIENT_DEFAULTS.forEach(configuration::set);
    long retryMillis = settings.get(HdfsSettings.NAMENODE_RETRY_TIMEOUT).toMillis();
    long attemptCount = retryMillis / MAX_FAILOVER_SLEEP_MILLIS + 2;
    configuration.setLong("dfs.client.failover.max.attempts", attemptCount);
    // A NameNode that starts, or waits for block reports, asks for retries without a failover.
    configuration.setLong("dfs.client.retry.max.attempts", attemptCount);
    applyPassThroughSettings(configuration, settings);
    REQUIRED_CLIENT_VALUES.forEach(
        (key, required) -> {
          String value = settings.getExplicitValues().get(HdfsSettings.PASS_THROUGH_PREFIX + key);
          checkArgument(
              value == null || value.strip().equals(required),
              "invalid setting hdfs.%s=%s: durability requires %s",
              key,
              value,
              required);
          configuration.set(key, required);
        });
    URI uri = FileSystem.getDefaultUri(configuration);
    checkArgument(
        "hdfs".equals(uri.getScheme()) && uri.getHost() != null,
        "fs.defaultFS=%s is not an HDFS address: set %s",
        uri,
        HdfsSettings.NAMENODES.key());
    if (configuration.get(PROXY_PROVIDER_PREFIX + uri.getHost()) == null) {
      int port = DFSUtilClient.getNNAddress(uri).getPort();
      setNameservice(configuration, List.of(uri.getHost() + ":" + port));
    }
    // Also replaces providers that read from observer NameNodes, whose answers may be stale.
    configuration.set(
        PROXY_PROVIDER_PREFIX + FileSystem.getDefaultUri(configuration).getHost(),
        NameNodeProxyProvider.class.getName());
    return configuration;
  }

  /** Returns whether a configuration from {@link #createClientConfiguration} has a standby. */
  static boolean hasSeveralNameNodes(Configuration configuration) {
    String nameservice = FileSystem.getDefaultUri(configuration).getHost();
    return DFSUtilClient.getNameNodeIds(configuration, nameservice).size() > 1;
  }

  private static void addSiteFiles(Configuration configuration, Path directory) {
    List<Path> files =
        List.of(directory.resolve("core-site.xml"), directory.resolve("hdfs-site.xml")).stream()
            .filter(Files::isRegularFile)
            .toList();
    checkArgument(
        !files.isEmpty(),
        "invalid setting %s=%s: it contains neither core-site.xml nor hdfs-site.xml",
        HdfsSettings.HADOOP_CONF_DIRECTORY.key(),
        directory);
    files.forEach(file -> configuration.addResource(new org.apache.hadoop.fs.Path(file.toUri())));
  }

  private static void setNameservice(Configuration configuration, List<String> addresses) {
    List<String> ids = new ArrayList<>();
    for (String address : addresses) {
      String id = "nn" + ids.size();
      ids.add(id);
      configuration.set("dfs.namenode.rpc-address." + NAMESERVICE + "." + id, address);
    }
    configuration.set("dfs.nameservices", NAMESERVICE);
    configuration.set("dfs.ha.namenodes." + NAMESERVICE, String.join(",", ids));
    configuration.set(
        PROXY_PROVIDER_PREFIX + NAMESERVICE, ConfiguredFailoverProxyProvider.class.getName());
    FileSystem.setDefaultUri(configuration, "hdfs://" + NAMESERVICE);
  }

  private static void applyPassThroughSettings(Configuration configuration, Settings settings) {
    String prefix = HdfsSettings.PASS_THROUGH_PREFIX;
    settings
        .getExplicitValues()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                configuration.set(key.substring(prefix.length()), value.strip());
              }
            });
  }
}
