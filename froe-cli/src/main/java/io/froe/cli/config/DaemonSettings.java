package io.froe.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.froe.runtime.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Settings of the processes themselves: their JVMs, their logging, ZooKeeper and HDFS daemons. */
public final class DaemonSettings {
  /** Keys with this prefix go, without it, into the configuration of a ZooKeeper server. */
  public static final String ZOOKEEPER_PREFIX = "zookeeper.server.";

  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  public enum LogLevel {
    DEBUG,
    INFO,
    WARN,
    ERROR
  }

  public static final Setting<List<HostAndPort>> ZOOKEEPER_ENDPOINTS =
      new Setting<>(
          "zookeeper.endpoints",
          "127.0.0.1:2181",
          "Comma-separated host:port of every ZooKeeper server.",
          DaemonSettings::parseEndpoints);
  public static final Setting<String> ZOOKEEPER_ROOT =
      Setting.defineString(
          "zookeeper.root", "/froe", "Parent of this cluster's nodes in ZooKeeper.");
  public static final Setting<List<HostAndPort>> JOURNAL_ENDPOINTS =
      new Setting<>(
          "namenode.journal-endpoints",
          "",
          "Comma-separated host:port of every JournalNode. Required with more than one NameNode.",
          DaemonSettings::parseEndpoints);
  public static final Setting<Map<String, String>> RACKS_BY_HOST =
      new Setting<>(
          "namenode.racks",
          "",
          "Comma-separated host=rack of every DataNode. Empty: HDFS's own topology settings apply.",
          text -> LIST_SPLITTER.withKeyValueSeparator(Splitter.on('=').trimResults()).split(text));
  public static final Setting<Duration> CORRELATED_FAILURE_TIMEOUT =
      Setting.defineDuration(
          "namenode.correlated-failure-timeout",
          "3s",
          "Silence after which DataNodes that may hold two replicas of one block count as dead, so"
              + " that their blocks are copied. It is at least ten heartbeat intervals.");

  public static final Setting<String> DATANODE_HOST_NAME =
      Setting.defineString(
          "datanode.host-name", "", "Name of this DataNode in namenode.racks. Empty: node.host.");
  public static final Setting<String> SYNCED_LENGTH_DIRECTORY =
      Setting.defineString(
          "datanode.synced-length-directory",
          "/dev/shm",
          "Where a DataNode notes the synced length of each open replica. It must not be restored"
              + " together with the DataNode's disks. A local cluster uses its own directory.");
  public static final Setting<Boolean> TRUST_UNVERIFIED_REPLICAS =
      Setting.defineBoolean(
          "datanode.trust-unverified-replicas",
          false,
          "Whether lease recovery may use a replica that no peer and no synced length confirms."
              + " It can lose writes, so turn it on only while the other replicas are gone for"
              + " good.");
  public static final Setting<Duration> SERVER_STOP_TIMEOUT =
      Setting.defineDuration(
          "server.stop-timeout",
          "5s",
          "Time for which a drained server, after SIGTERM, finishes the calls that it is"
              + " forwarding.");
  public static final Setting<Long> COORDINATOR_MEMORY =
      Setting.defineSize("coordinator.memory", "1GB", "Heap of a coordinator.");
  public static final Setting<Long> NAMENODE_MEMORY =
      Setting.defineSize("namenode.memory", "1GB", "Heap of a NameNode.");
  public static final Setting<Long> DATANODE_MEMORY =
      Setting.defineSize("datanode.memory", "512MB", "Heap of a DataNode.");
  public static final Setting<Duration> DELETION_PERIOD =
      Setting.defineDuration(
          "datanode.deletion-period",
          "10s",
          "Time over which a DataNode spreads the freeing of large deleted files, so that it does"
              + " not delay log syncs. 0: at once.");
  public static final Setting<Long> JOURNALNODE_MEMORY =
      Setting.defineSize("journalnode.memory", "256MB", "Heap of a JournalNode.");
  public static final Setting<Long> ZOOKEEPER_MEMORY =
      Setting.defineSize("zookeeper.memory", "256MB", "Heap of a ZooKeeper server.");
  public static final Setting<List<String>> JVM_OPTIONS =
      new Setting<>(
          "jvm.options",
          "",
          "Space-separated JVM options. They follow, and so override, the built-in ones.",
          text -> Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(text));
  public static final Setting<String> NODE_CPUS =
      Setting.defineString(
          "node.cpus",
          "",
          "Processors of this process as a taskset list, such as 0-3. Empty: all.");
  public static final Setting<LogLevel> LOGGING_LEVEL =
      Setting.defineEnum("logging.level", LogLevel.INFO, "Lowest level that Froe's code logs.");
  public static final Setting<LogLevel> LIBRARY_LOGGING_LEVEL =
      Setting.defineEnum(
          "logging.library-level", LogLevel.WARN, "Lowest level that HDFS and ZooKeeper log.");
  public static final Setting<String> LOGGING_FILE =
      Setting.defineString(
          "logging.file", "", "File for diagnostic messages. Empty: standard error.");
  public static final Setting<Long> LOGGING_FILE_SIZE =
      Setting.defineSize(
          "logging.file-size",
          "64MB",
          "Size at which logging.file rolls. Four old files are kept.");

  private DaemonSettings() {}

  /** Parses a comma-separated list of {@code host:port}. */
  public static List<HostAndPort> parseEndpoints(String text) {
    List<HostAndPort> endpoints =
        LIST_SPLITTER.splitToStream(text).map(HostAndPort::fromString).toList();
    for (HostAndPort endpoint : endpoints) {
      checkArgument(endpoint.hasPort(), "expected host:port, but %s has no port", endpoint);
    }
    return endpoints;
  }
}
