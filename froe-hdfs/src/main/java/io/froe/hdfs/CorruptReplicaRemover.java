package io.froe.hdfs;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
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
 * Deletes one truncated replica of a complete block whose repair has stopped. HDFS copies no block
 * to a node with a corrupt replica, and deletes none before three are intact, so a small cluster
 * runs out of targets.
 *
 * <p>The next replica is deleted only after HDFS has replaced the last. Confined to its own thread.
 */
final class CorruptReplicaRemover {
  private static final Logger logger = LoggerFactory.getLogger(CorruptReplicaRemover.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final NameNode nameNode;
  private final BlockManager manager;
  private Set<Block> deficientBlocks = Set.of();

  CorruptReplicaRemover(NameNode nameNode) {
    this.nameNode = nameNode;
    manager = nameNode.getNamesystem().getBlockManager();
  }

  void startRemoving() {
    DaemonThreads.startThread(
        "froe-corrupt-replicas",
        () -> {
          while (true) {
            Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
            try {
              checkBlocks();
            } catch (ReflectiveOperationException | RuntimeException e) {
              logger.warn("Cannot check for corrupt replicas", e);
            }
          }
        });
  }

  private void checkBlocks() throws ReflectiveOperationException {
    Set<Block> earlierBlocks = deficientBlocks;
    deficientBlocks = new HashSet<>();
    for (Block block : listCorruptBlocks()) {
      nameNode.getNamesystem().writeLock(RwLockMode.GLOBAL);
      try {
        BlockInfo stored = manager.getStoredBlock(block);
        if (stored != null && needsTarget(stored)) {
          if (earlierBlocks.contains(block)) {
            removeCorruptReplica(stored);
          } else {
            deficientBlocks.add(block);
          }
        }
      } finally {
        nameNode.getNamesystem().writeUnlock(RwLockMode.GLOBAL, "removeCorruptReplica");
      }
    }
  }

  private List<Block> listCorruptBlocks() throws ReflectiveOperationException {
    nameNode.getNamesystem().readLock(RwLockMode.GLOBAL);
    try {
      Object map = FieldUtils.readField(manager, "corruptReplicas", /* forceAccess= */ true);
      var blocks =
          (Collection<?>)
              MethodUtils.invokeMethod(map, /* forceAccess= */ true, "getCorruptBlocksSet");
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
        && counts.liveReplicas() > 0
        && counts.liveReplicas() < block.getReplication()
        && counts.liveReplicas() + counts.corruptReplicas() >= block.getReplication()
        && hasResponsiveSource(block);
  }

  private boolean hasResponsiveSource(BlockInfo block) {
    for (DatanodeStorageInfo storage : manager.getStorages(block)) {
      DatanodeDescriptor node = storage.getDatanodeDescriptor();
      if (!manager.getCorruptReplicas(block).contains(node)
          && !node.isStale(CHECK_INTERVAL.toMillis())) {
        return true;
      }
    }
    return false;
  }

  private void removeCorruptReplica(BlockInfo block) throws ReflectiveOperationException {
    // A checksum report can be wrong, and the unreported replicas can be the corrupt ones.
    DatanodeDescriptor node =
        manager.getCorruptReplicas(block).stream()
            .filter(each -> "SIZE_MISMATCH".equals(manager.getCorruptReason(block, each)))
            .findFirst()
            .orElse(null);
    if (node == null) {
      return;
    }
    logger.warn(
        "Deleting the corrupt replica of block={} on node={}, so that HDFS replaces it",
        block,
        node);
    Method invalidate =
        BlockManager.class.getDeclaredMethod("addToInvalidates", Block.class, DatanodeInfo.class);
    invalidate.setAccessible(true);
    invalidate.invoke(manager, new Block(block), node);
    manager.removeStoredBlock(block, node);
  }
}
