package io.froe.testing.namenode;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.BlockListAsLongs;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocolPB.DatanodeProtocolClientSideTranslatorPB;
import org.apache.hadoop.hdfs.security.token.block.ExportedBlockKeys;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.NodeType;
import org.apache.hadoop.hdfs.server.common.StorageInfo;
import org.apache.hadoop.hdfs.server.datanode.DataNodeLayoutVersion;
import org.apache.hadoop.hdfs.server.protocol.BlockCommand;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.hdfs.server.protocol.ReceivedDeletedBlockInfo;
import org.apache.hadoop.hdfs.server.protocol.ReceivedDeletedBlockInfo.BlockStatus;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReceivedDeletedBlocks;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.util.VersionInfo;

/** Sends a DataNode's heartbeats and block reports, and stores nothing. Thread-safe. */
final class StubDataNode {
  private static final long CAPACITY = 1L << 44;
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int FIRST_PORT = 20_000;

  final String address;
  final String id = UUID.randomUUID().toString();
  private final DatanodeProtocol nameNode;
  private final DatanodeRegistration registration;
  private final String blockPoolId;
  private final DatanodeStorage storage = new DatanodeStorage(DatanodeStorage.generateUuid());
  private final BlockingQueue<Block> receivedBlocks = new LinkedBlockingQueue<>();
  private long nextHeartbeatNanos = System.nanoTime();
  volatile boolean isStopped;

  /** Registers with the host name {@code dnINDEX}, on a connection of the current user. */
  StubDataNode(int index, InetSocketAddress nameNodeAddress, Configuration configuration)
      throws IOException {
    nameNode = new DatanodeProtocolClientSideTranslatorPB(nameNodeAddress, configuration);
    NamespaceInfo namespace = nameNode.versionRequest();
    blockPoolId = namespace.getBlockPoolID();
    registration =
        nameNode.registerDatanode(
            new DatanodeRegistration(
                new DatanodeID("127.0.0.1", "dn" + index, id, FIRST_PORT + index, 1, 1, 1),
                new StorageInfo(
                    DataNodeLayoutVersion.getCurrentLayoutVersion(),
                    namespace.getNamespaceID(),
                    namespace.getClusterID(),
                    namespace.getCTime(),
                    NodeType.DATA_NODE),
                ExportedBlockKeys.DUMMY_KEYS,
                VersionInfo.getVersion()));
    registration.setNamespaceInfo(namespace);
    address = registration.getXferAddr();
    sendHeartbeat();
    nameNode.blockReport(
        registration,
        blockPoolId,
        new StorageBlockReport[] {new StorageBlockReport(storage, BlockListAsLongs.EMPTY)},
        new BlockReportContext(1, 0, 1, 0));
  }

  void receiveBlock(Block block) {
    receivedBlocks.add(block);
  }

  /** Waits for a block or the next heartbeat, and sends it. Copies succeed at once. */
  void sendNextCall(CallStatistics statistics, Function<String, StubDataNode> nodesByAddress)
      throws Exception {
    List<Block> blocks = new ArrayList<>();
    Block first = receivedBlocks.poll(nextHeartbeatNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    if (first != null) {
      blocks.add(first);
      receivedBlocks.drainTo(blocks);
      statistics.timeCall("block report", () -> reportBlocks(blocks));
    }
    if (System.nanoTime() - nextHeartbeatNanos < 0) {
      return;
    }
    nextHeartbeatNanos = System.nanoTime() + HEARTBEAT_INTERVAL_NANOS;
    for (DatanodeCommand command :
        statistics.timeCall("heartbeat", this::sendHeartbeat).getCommands()) {
      if (command instanceof BlockCommand copies
          && command.getAction() == DatanodeProtocol.DNA_TRANSFER) {
        for (int index = 0; index < copies.getBlocks().length; index++) {
          nodesByAddress
              .apply(copies.getTargets()[index][0].getXferAddr())
              .receiveBlock(copies.getBlocks()[index]);
        }
      }
    }
  }

  private boolean reportBlocks(List<Block> blocks) throws IOException {
    ReceivedDeletedBlockInfo[] entries =
        blocks.stream()
            .map(block -> new ReceivedDeletedBlockInfo(block, BlockStatus.RECEIVED_BLOCK, ""))
            .toArray(ReceivedDeletedBlockInfo[]::new);
    nameNode.blockReceivedAndDeleted(
        registration,
        blockPoolId,
        new StorageReceivedDeletedBlocks[] {new StorageReceivedDeletedBlocks(storage, entries)});
    return true;
  }

  private HeartbeatResponse sendHeartbeat() throws IOException {
    StorageReport[] reports = {new StorageReport(storage, false, CAPACITY, 0, CAPACITY, 0, 0)};
    return nameNode.sendHeartbeat(
        registration,
        reports,
        0,
        0,
        0,
        0,
        0,
        null,
        false,
        SlowPeerReports.EMPTY_REPORT,
        SlowDiskReports.EMPTY_REPORT);
  }
}
