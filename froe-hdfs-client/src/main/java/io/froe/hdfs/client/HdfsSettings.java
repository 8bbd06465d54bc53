package io.froe.hdfs.client;

import io.froe.runtime.Setting;
import java.time.Duration;

/** Settings of the connection to HDFS. */
public final class HdfsSettings {
  /** A setting {@code hdfs.KEY} sets Hadoop's property {@code KEY}. */
  public static final String PASS_THROUGH_PREFIX = "hdfs.";

  public static final Setting<String> NAMENODES =
      Setting.defineString(
          "store.namenodes",
          "127.0.0.1:8020",
          "RPC address of the NameNode as host:port, or a comma-separated list for an HA group.");
  public static final Setting<String> HADOOP_CONF_DIRECTORY =
      Setting.defineString(
          "store.hadoop-conf-directory",
          "",
          "Directory with the core-site.xml and hdfs-site.xml of an existing HDFS. Its fs.defaultFS"
              + " is used unless store.namenodes is set.");
  public static final Setting<String> KERBEROS_PRINCIPAL =
      Setting.defineString(
          "store.kerberos-principal",
          "",
          "Principal with which a server or a coordinator calls a Kerberos HDFS. _HOST stands for"
              + " node.host.");
  public static final Setting<String> KERBEROS_KEYTAB =
      Setting.defineString(
          "store.kerberos-keytab",
          "",
          "Keytab of store.kerberos-principal. Empty: the user's ticket cache.");
  public static final Setting<String> ROOT =
      Setting.defineString(
          "store.root", "/froe", "HDFS directory that holds this cluster's files.");
  public static final Setting<Duration> NAMENODE_RETRY_TIMEOUT =
      Setting.defineDuration(
          "store.namenode-retry-timeout",
          "30s",
          "Approximate time for which one call is retried while NameNodes refuse connections.");
  public static final Setting<Duration> DATANODE_RESPONSE_TIMEOUT =
      Setting.defineDuration(
          "store.datanode-response-timeout",
          "150ms",
          "Delay after which a read is also sent to the next replica, and new files avoid a"
              + " silent DataNode.");
  public static final Setting<Boolean> LOCAL_READS =
      Setting.defineBoolean(
          "store.local-reads",
          true,
          "Whether SSTables are read straight from the block files of a DataNode on the same"
              + " machine. That needs read access to them, and the server's user in the DataNode's"
              + " dfs.block.local-path-access.user; otherwise reads go through the DataNode.");
  public static final Setting<Long> DATA_BLOCK_SIZE =
      Setting.defineSize("store.data-block-size", "256MB", "HDFS block size of data files.");
  public static final Setting<Duration> DISK_COUNTER_INTERVAL =
      Setting.defineDuration(
          "store.disk-counter-interval",
          "500ms",
          "Interval at which a DataNode advances the counter that reveals a rolled-back disk.");

  private HdfsSettings() {}
}
