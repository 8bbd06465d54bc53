package io.froe.hdfs.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.froe.log.WriterTimeLimit;
import io.froe.log.seal.LogSealer;
import io.froe.runtime.Setting;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Settings of Froe's NameNodes and DataNodes. */
public final class HdfsDaemonSettings {
  public static final Setting<List<HostAndPort>> JOURNAL_ENDPOINTS =
      new Setting<>(
          "namenode.journal-endpoints",
          "",
          "Comma-separated host:port of every JournalNode. Required with more than one NameNode.",
          Setting::parseEndpoints);
  public static final Setting<Boolean> TRUST_UNVERIFIED_JOURNAL =
      Setting.defineBoolean(
          "journalnode.trust-unverified-disk",
          false,
          "Whether a rebooted JournalNode may vote after it has heard from any majority. An old disk can then lose writes, so turn it on only while another JournalNode is gone for good. It applies only to cluster version 5; afterwards, use `admin declare-lost`.");
  public static final Setting<Boolean> ACCEPT_OLD_DISK =
      Setting.defineBoolean(
          "namenode.accept-old-disk",
          false,
          "Whether a single NameNode may start although its disk lacks later edits. It then deletes"
              + " all later files, so turn it on only if those edits are gone for good.");
  public static final Setting<Duration> OLD_DISK_DELAY =
      Setting.defineDuration(
          "namenode.old-disk-delay",
          LogSealer.addClockMargin(WriterTimeLimit.MAX).toSeconds() + "s",
          "Wait before a start with namenode.accept-old-disk, in which running servers stop"
              + " acknowledging. Lower it only after you have stopped every table server; 33s is the least.");
  public static final Setting<Map<String, String>> RACKS_BY_HOST =
      new Setting<>(
          "namenode.racks",
          "",
          "Comma-separated host=rack of every DataNode. Empty: HDFS's own topology settings apply.",
          text ->
              Splitter.on(',')
                  .trimResults()
                  .omitEmptyStrings()
                  .withKeyValueSeparator(Splitter.on('=').trimResults())
                  .split(text));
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
          "Where an HDFS daemon notes what it has synced or sent. It must not be restored"
              + " together with the node's disks. A local cluster uses its own directory.");
  public static final Setting<Boolean> TRUST_UNVERIFIED_REPLICAS =
      Setting.defineBoolean(
          "datanode.trust-unverified-replicas",
          false,
          "Whether a log file of cluster version 5 may be sealed from a replica that no peer and no synced length confirms. It can lose writes, so turn it on only while the other replicas are gone for good. After finalization, use `admin declare-lost`.");
  public static final Setting<Duration> DELETION_PERIOD =
      Setting.defineDuration(
          "datanode.deletion-period",
          "10s",
          "Time over which a DataNode spreads the freeing of large deleted files, so that it does"
              + " not delay log syncs. 0: at once.");
  public static final Setting<Duration> VERIFICATION_PERIOD =
      new Setting<>(
          "datanode.verification-period",
          "7d",
          "Time within which a DataNode verifies the checksums of each replica of a closed file.",
          text -> {
            Duration period = Setting.parseDuration(text);
            checkArgument(period.toSeconds() >= 1, "expected at least 1s");
            return period;
          });
  public static final Setting<Long> VERIFICATION_RATE =
      new Setting<>(
          "datanode.verification-rate",
          "16MB",
          "Bytes a second that a DataNode reads at most for datanode.verification-period. The defaults"
              + " cover 8TB for each DataNode.",
          text -> {
            long rate = Setting.parseSize(text);
            checkArgument(rate > 0, "expected a positive size");
            return rate;
          });

  public static final Setting<List<URI>> STATUS_PAGES =
      new Setting<>(
          "node.status-pages",
          "",
          "Comma-separated URLs of the coordinators' pages, to which an HDFS daemon's page leads.",
          HdfsDaemonSettings::parsePages);

  private HdfsDaemonSettings() {}

  public static List<URI> parsePages(String text) {
    List<String> pages = Splitter.on(',').trimResults().omitEmptyStrings().splitToList(text);
    checkArgument(
        pages.stream().allMatch(page -> page.matches("https?://[^/]+:[0-9]+/?")),
        "expected http://HOST:PORT/ or https://HOST:PORT/");
    return pages.stream().map(URI::create).toList();
  }
}
