package io.froe.hdfs.namenode;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.DataNodeClient;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManager;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeStorageInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.NumberReplicas;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes one corrupt replica of a complete block whose repair has stopped. HDFS copies no block to
 * a node with a corrupt replica, and deletes none before three are intact, so a small cluster runs
 * out of targets.
 *
 * <p>A report can be wrong, and an unreported replica can be corrupt. So the DataNodes verify both
 * the deleted replica and one that stays, and a wrong report is withdrawn.
 *
 * <p>The next replica is deleted only after HDFS has replaced the last. Confined to its own thread.
 */
public final class CorruptReplicaRemover {
  private static final Logger logger = LoggerFactory.getLogger(CorruptReplicaRemover.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private record Replicas(
      ExtendedBlock block,
      List<DatanodeDescriptor> reportedNodes,
      List<DatanodeDescriptor> otherNodes) {}

  private final DataNodeClient client;
  private final NameNode nameNode;
  private final BlockManager manager;
  private Set<Block> deficientBlocks = Set.of();

  public CorruptReplicaRemover(NameNode nameNode, Configuration configuration) throws IOException {
    client = new DataNodeClient(new DfsClientConf(configuration), configuration);
    this.nameNode = nameNode;
    manager = nameNode.getNamesystem().getBlockManager();
  }

  public void startRemoving() {
    DaemonThreads.startThread(
        "froe-corrupt-replicas",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
            try {
              checkBlocks();
            } catch (RuntimeException e) {
              logger.warn("Cannot check for corrupt replicas", e);
            }
          }
        });
  }

  private void checkBlocks() {
    Set<Block> earlierBlocks = deficientBlocks;
    deficientBlocks = new HashSet<>();
    for (Block block : listCorruptBlocks()) {
      Optional<Replicas> replicas = findStalledReplicas(block);
      if (replicas.isEmpty()) {
        continue;
      }
      if (earlierBlocks.contains(block)) {
        repairBlock(replicas.get());
      } else {
        deficientBlocks.add(block);
      }
    }
  }

  private List<Block> listCorruptBlocks() {
    nameNode.getNamesystem().readLock(RwLockMode.GLOBAL);
    try {
      var blocks =
          (Collection<?>) HadoopInternals.GET_CORRUPT_BLOCKS.invokeMethod(getCorruptReplicaMap());
      return blocks.stream().map(Block.class::cast).toList();
    } finally {
      nameNode.getNamesystem().readUnlock(RwLockMode.GLOBAL, "listCorruptBlocks");
    }
  }

  private boolean needsTarget(BlockInfo block) {
    NumberReplicas counts = manager.countNodes(block);
    return nameNode.isActiveState()
        && !nameNode.isInSafeMode()
        && block.isComplete()
        && counts.liveReplicas() < block.getReplication()
        && counts.liveReplicas() + counts.corruptReplicas() >= block.getReplication();
  }

  private Optional<Replicas> findStalledReplicas(Block block) {
    nameNode.getNamesystem().readLock(RwLockMode.GLOBAL);
    try {
      BlockInfo stored = manager.getStoredBlock(block);
      if (stored == null || !needsTarget(stored)) {
        return Optional.empty();
      }
      Map<Boolean, List<DatanodeDescriptor>> nodesByReport =
          Arrays.stream(manager.getStorages(stored))
              .map(DatanodeStorageInfo::getDatanodeDescriptor)
              .collect(Collectors.partitioningBy(manager.getCorruptReplicas(stored)::contains));
      return Optional.of(
          new Replicas(
              new ExtendedBlock(manager.getBlockPoolId(), new Block(stored)),
              nodesByReport.getOrDefault(true, List.of()),
              nodesByReport.getOrDefault(false, List.of())));
    } finally {
      nameNode.getNamesystem().readUnlock(RwLockMode.GLOBAL, "findStalledReplicas");
    }
  }

  /** Holds no lock while the DataNodes read. */
  private void repairBlock(Replicas replicas) {
    Supplier<Boolean> hasIntactSource =
        Suppliers.memoize(
            () ->
                replicas.otherNodes().stream()
                    .anyMatch(node -> verifyReplica(node, replicas.block()).orElse(false)));
    for (DatanodeDescriptor node : replicas.reportedNodes()) {
      Optional<Boolean> isIntact = verifyReplica(node, replicas.block());
      if (isIntact.isEmpty()) {
        continue;
      }
      boolean isReplaceable = hasIntactSource.get();
      Block block = replicas.block().getLocalBlock();
      nameNode.getNamesystem().writeLock(RwLockMode.GLOBAL);
      try {
        if (!findStalledReplicas(block).equals(Optional.of(replicas))) {
          return;
        }
        // A replica that is too long has valid checksums too.
        if (isIntact.get() && "CORRUPTION_REPORTED".equals(manager.getCorruptReason(block, node))) {
          withdrawReport(manager.getStoredBlock(block), node);
          return;
        }
        if (isReplaceable) {
          removeCorruptReplica(manager.getStoredBlock(block), node);
          return;
        }
      } finally {
        nameNode.getNamesystem().writeUnlock(RwLockMode.GLOBAL, "repairBlock");
      }
    }
  }

  /** Returns whether the replica is intact, or empty if its node cannot tell. */
  private Optional<Boolean> verifyReplica(DatanodeDescriptor node, ExtendedBlock block) {
    try {
      return Optional.of(client.isReplicaIntact(node, block, length -> {}));
    } catch (IOException e) {
      logger.warn("Cannot verify block={} on node={}: {}", block, node, e.toString());
      return Optional.empty();
    }
  }

  private Object getCorruptReplicaMap() {
    return HadoopInternals.CORRUPT_REPLICAS.readValue(manager);
  }

  private void withdrawReport(BlockInfo block, DatanodeDescriptor node) {
    logger.warn(
        "The replica of block={} on node={} was reported as corrupt, but is intact", block, node);
    HadoopInternals.REMOVE_CORRUPTION_REPORT.invokeMethod(getCorruptReplicaMap(), block, node);
    // The block's priority for a copy depends on its count of live replicas.
    HadoopInternals.UPDATE_RECONSTRUCTIONS.invokeMethod(manager, block, 1, 0);
  }

  private void removeCorruptReplica(BlockInfo block, DatanodeDescriptor node) {
    logger.warn(
        "Deleting the corrupt replica of block={} on node={}, so that HDFS replaces it",
        block,
        node);
    HadoopInternals.INVALIDATE_REPLICA.invokeMethod(manager, new Block(block), node);
    manager.removeStoredBlock(block, node);
  }
}
