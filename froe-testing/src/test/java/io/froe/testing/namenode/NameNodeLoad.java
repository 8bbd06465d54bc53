package io.froe.testing.namenode;

import io.froe.hdfs.client.BackgroundCalls;
import io.froe.hdfs.client.DataFileOpens;
import io.froe.hdfs.version.DataNodeVersions;
import io.froe.runtime.Environment;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PrivilegedExceptionAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * A benchmark that makes the NameNode calls of 400 servers and 220 DataNodes, each on a connection
 * of its own. The arguments are the address of an empty, active NameNode and the phases.
 */
public final class NameNodeLoad {
  private static final int SERVER_COUNT = 400;
  private static final int DATANODE_COUNT = 220;
  private static final int RACK_COUNT = 20;

  /** A rack has a replica of the current or the standby segment of about 40% of the logs. */
  private static final int AFFECTED_SERVER_COUNT = SERVER_COUNT * 2 / 5;

  private static final Duration PHASE_DURATION = Duration.ofSeconds(Long.getLong("seconds", 10));
  private static final int FLUSH_THREAD_COUNT = Integer.getInteger("flushThreads", 8);
  private static final int DELETED_SEGMENTS_PER_SECOND = Integer.getInteger("segments", 25);

  /** Makes the calls of release 97f906be. */
  private static final boolean IS_PREVIOUS_RELEASE = Boolean.getBoolean("previousRelease");

  private static final CallerContext BACKGROUND =
      IS_PREVIOUS_RELEASE ? null : BackgroundCalls.CONTEXT;

  private final Configuration configuration = new HdfsConfiguration();
  private final CallStatistics statistics = new CallStatistics();
  private final InetSocketAddress address;
  private final List<StubDataNode> dataNodes = new ArrayList<>();
  private final Map<String, StubDataNode> dataNodesByAddress = new ConcurrentHashMap<>();
  private final List<ClientProtocol> servers = new ArrayList<>();
  private final AtomicLong fileNumbers = new AtomicLong();
  private final AtomicLong flushGeneration = new AtomicLong();

  private NameNodeLoad(InetSocketAddress address) {
    this.address = address;
    configuration.setInt("ipc.client.connection.maxidletime", 600_000);
  }

  public static void main(String[] arguments) throws Exception {
    DataNodeVersions.stateVersions();
    NameNodeLoad load = new NameNodeLoad(NetUtils.createSocketAddr(arguments[0]));
    load.startSteadyLoad();
    for (String phase : List.of(arguments).subList(1, arguments.length)) {
      load.runPhase(phase);
    }
    Runtime.getRuntime().halt(0);
  }

  private void runPhase(String phase) throws Exception {
    switch (phase) {
      case "steady" -> {}
      case "flush" -> startFlushes();
      case "open" -> startOpens();
      case "stop" -> flushGeneration.incrementAndGet();
      case "segments" -> startSegments();
      case "reports" -> startReports();
      case "rack" -> {
        for (int index = 0; index < DATANODE_COUNT; index += RACK_COUNT) {
          dataNodes.get(index).isStopped = true;
        }
        startSegments();
      }
      default -> throw new IllegalArgumentException("unknown phase=" + phase);
    }
    statistics.measurePhase(phase, PHASE_DURATION);
  }

  private void startSteadyLoad() throws Exception {
    for (int index = 0; index < DATANODE_COUNT; index++) {
      startDataNode(index);
    }
    for (int index = 0; index < SERVER_COUNT; index++) {
      ClientProtocol server = connectClient();
      servers.add(server);
      String directory = "/load/log/" + index;
      server.mkdirs(directory, FsPermission.getDirDefault(), true);
      server.mkdirs("/load/data/" + index, FsPermission.getDirDefault(), true);
      startLoop("directory check", 200, null, () -> server.getFileInfo(directory));
      startLoop("directory renewal", 10_000, null, () -> confirmPath(server, directory));
    }
    ClientProtocol coordinator = connectClient();
    coordinator.mkdirs("/load/renamed/0", FsPermission.getDirDefault(), true);
    AtomicLong renameCount = new AtomicLong();
    startLoop(
        "rename",
        20,
        null,
        () -> {
          String source = "/load/renamed/" + renameCount.get();
          String destination = "/load/renamed/" + renameCount.incrementAndGet();
          coordinator.rename2(source, destination, Options.Rename.NONE);
          return !IS_PREVIOUS_RELEASE || confirmPath(coordinator, destination);
        });
    startLoop(
        "listing",
        20,
        null,
        () -> coordinator.getListing("/load/renamed", HdfsFileStatus.EMPTY_NAME, true));
  }

  private void startDataNode(int index) throws Exception {
    StubDataNode node = runAsNewUser(() -> new StubDataNode(index, address, configuration));
    dataNodes.add(node);
    dataNodesByAddress.put(node.address, node);
    startThread(
        () -> {
          while (!node.isStopped) {
            node.sendNextCall(statistics, dataNodesByAddress::get);
          }
          return true;
        });
    ClientProtocol client = connectClient();
    String path = "/load/counters/" + node.id;
    client.mkdirs(path, FsPermission.getDirDefault(), true);
    startLoop("disk counter", 500, null, () -> setAttribute(client, path));
    startLoop("marker check", 200, BACKGROUND, () -> client.getFileInfo(path));
    // Each of the four replicas of a deleted segment was preceded by a report.
    long intervalMillis =
        IS_PREVIOUS_RELEASE ? 1000L * DATANODE_COUNT / (4L * DELETED_SEGMENTS_PER_SECOND) : 30_000;
    startLoop("deletion report", intervalMillis, BACKGROUND, () -> fetchReport(client));
  }

  private void startFlushes() {
    long generation = flushGeneration.incrementAndGet();
    for (int index = 0; index < SERVER_COUNT * FLUSH_THREAD_COUNT; index++) {
      ClientProtocol server = servers.get(index % SERVER_COUNT);
      String directory = "/load/data/" + index % SERVER_COUNT;
      startThread(
          () -> {
            CallerContext.setCurrent(BACKGROUND);
            while (flushGeneration.get() == generation) {
              statistics.timeCall("data file", () -> writeFile(server, directory, false));
            }
            return true;
          });
    }
  }

  private void startOpens() throws Exception {
    long generation = flushGeneration.incrementAndGet();
    writeFile(servers.get(0), "/load/data/0", /* isMarker= */ false);
    String path =
        "/load/data/0/"
            + servers
                .get(0)
                .getListing("/load/data/0", HdfsFileStatus.EMPTY_NAME, false)
                .getPartialListing()[0]
                .getLocalName();
    for (int index = 0; index < SERVER_COUNT * FLUSH_THREAD_COUNT; index++) {
      ClientProtocol server = servers.get(index % SERVER_COUNT);
      startThread(
          () -> {
            CallerContext.setCurrent(IS_PREVIOUS_RELEASE ? null : DataFileOpens.CONTEXT);
            while (flushGeneration.get() == generation) {
              statistics.timeCall("open", () -> server.getBlockLocations(path, 0, Long.MAX_VALUE));
            }
            return true;
          });
    }
  }

  private void startReports() {
    for (ClientProtocol server : servers.subList(0, AFFECTED_SERVER_COUNT)) {
      startLoop("server report", 500, BACKGROUND, () -> fetchReport(server));
    }
  }

  private void startSegments() {
    for (int index = 0; index < AFFECTED_SERVER_COUNT; index++) {
      ClientProtocol server = servers.get(index);
      String directory = "/load/log/" + index;
      Callable<Boolean> creation =
          () -> {
            if (IS_PREVIOUS_RELEASE) {
              fetchReport(server);
            } else {
              refreshReport(server);
            }
            return writeFile(server, directory, true) && confirmPath(server, directory);
          };
      startThread(
          () -> {
            Thread.sleep(100);
            return statistics.timeCall("new segment", creation);
          });
    }
  }

  private boolean writeFile(ClientProtocol client, String directory, boolean isMarker)
      throws Exception {
    String path = directory + "/" + fileNumbers.incrementAndGet();
    long fileId =
        client
            .create(
                path,
                FsPermission.getFileDefault(),
                directory,
                new EnumSetWritable<>(EnumSet.of(CreateFlag.CREATE, CreateFlag.SHOULD_REPLICATE)),
                false,
                (short) 3,
                64 << 20,
                CryptoProtocolVersion.supported(),
                null,
                null)
            .getFileId();
    if (isMarker) {
      client.getFileInfo(path);
      setAttribute(client, path);
    }
    LocatedBlock located =
        client.addBlock(path, directory, null, null, fileId, chooseNodes(), null);
    ExtendedBlock block = located.getBlock();
    block.setNumBytes(1 << 20);
    if (IS_PREVIOUS_RELEASE) {
      client.fsync(path, fileId, directory, block.getNumBytes());
      if (isMarker) {
        setAttribute(client, path);
      }
    }
    for (DatanodeInfo node : located.getLocations()) {
      dataNodesByAddress.get(node.getXferAddr()).receiveBlock(block.getLocalBlock());
    }
    // The acknowledgment of the last packet passes through the pipeline.
    for (long delay = 2; ; delay = Math.min(1000, 2 * delay)) {
      Thread.sleep(delay);
      if (statistics.timeCall("complete", () -> client.complete(path, directory, block, fileId))) {
        break;
      }
    }
    return !IS_PREVIOUS_RELEASE || (confirmPath(client, path) && client.isFileClosed(path));
  }

  /** Returns running nodes in three racks. */
  private String[] chooseNodes() {
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(DATANODE_COUNT - 2);
      List<StubDataNode> nodes = dataNodes.subList(first, first + 3);
      if (nodes.stream().noneMatch(node -> node.isStopped)) {
        return nodes.stream().map(node -> node.address).toArray(String[]::new);
      }
    }
  }

  /** A server uses its expired report if the new one is late. */
  private void refreshReport(ClientProtocol client) {
    Environment.submitTask(
            task -> DaemonThreads.startThread("report", task),
            () -> {
              CallerContext.setCurrent(BACKGROUND);
              return fetchReport(client);
            })
        .completeOnTimeout(0, 150, TimeUnit.MILLISECONDS)
        .join();
  }

  private int fetchReport(ClientProtocol client) throws Exception {
    return statistics.timeCall(
        "datanode report", () -> client.getDatanodeReport(DatanodeReportType.LIVE).length);
  }

  private static boolean confirmPath(ClientProtocol client, String path) throws IOException {
    client.setTimes(path, System.currentTimeMillis(), -1);
    return true;
  }

  private static boolean setAttribute(ClientProtocol client, String path) throws IOException {
    client.setXAttr(
        path,
        XAttrHelper.buildXAttr("user.load", new byte[8]),
        EnumSet.of(XAttrSetFlag.CREATE, XAttrSetFlag.REPLACE));
    return true;
  }

  private ClientProtocol connectClient() throws Exception {
    return runAsNewUser(
        () ->
            NameNodeProxiesClient.createNonHAProxyWithClientProtocol(
                address, configuration, UserGroupInformation.getCurrentUser(), false, null));
  }

  /** Hadoop keeps one connection for each instance of a user. */
  private static <T> T runAsNewUser(PrivilegedExceptionAction<T> action) throws Exception {
    return UserGroupInformation.createRemoteUser(System.getProperty("user.name")).doAs(action);
  }

  private void startLoop(
      String name, long intervalMillis, CallerContext context, Callable<?> call) {
    startThread(
        () -> {
          CallerContext.setCurrent(context);
          Thread.sleep(ThreadLocalRandom.current().nextLong(intervalMillis));
          while (true) {
            statistics.timeCall(name, call);
            Thread.sleep(intervalMillis);
          }
        });
  }

  private static void startThread(Callable<?> task) {
    DaemonThreads.startThread(
        "load",
        () -> {
          try {
            task.call();
          } catch (Exception e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
          }
        });
  }
}
