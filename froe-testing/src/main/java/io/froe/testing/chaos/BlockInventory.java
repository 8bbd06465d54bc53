package io.froe.testing.chaos;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.daemon.config.Role;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/** Asks the NameNode where the cluster's blocks are, so that faults hit the ones that matter. */
public final class BlockInventory implements Closeable {
  /** One block. {@code fileName} is the name of its replicas on the DataNodes' disks. */
  public record Block(String path, String fileName, boolean isOpen, List<Node> replicaNodes) {}

  private final DistributedFileSystem fileSystem;
  private final String root;
  private final List<Node> dataNodes;

  public BlockInventory(LocalCluster cluster) throws IOException {
    fileSystem =
        (DistributedFileSystem)
            FileSystem.newInstance(HdfsDefaults.createConfiguration(cluster.getSettings()));
    root = cluster.getSettings().get(HdfsSettings.ROOT);
    dataNodes = cluster.getNodes(Role.DATANODE);
  }

  List<Block> listBlocks() throws IOException {
    return listBlocks(new Path(root));
  }

  /** Returns the blocks of the incarnation's open log files: the current one, then its standby. */
  public List<Block> listOpenLogBlocks(long incarnation) throws IOException {
    return listBlocks(new Path(root + StorePaths.getLogDirectory(incarnation))).stream()
        .filter(Block::isOpen)
        .sorted(Comparator.comparing(Block::path))
        .toList();
  }

  /**
   * Returns the files that the loss of two disks could make unreadable. The NameNode's list is
   * checked against the disks, because it is stale for an open file. Such a file needs no replicas
   * if it is an unfinished data file, holds only a log file's header, or has been copied.
   */
  List<String> listUnderReplicatedFiles() throws IOException {
    List<Block> blocks = listBlocks();
    ImmutableListMultimap<String, ReplicaFile> replicasByName =
        Multimaps.index(ReplicaFile.listReplicas(dataNodes), ReplicaFile::blockName);
    // A file that is deleted after the first listing loses its replicas too.
    Set<String> remainingNames =
        listBlocks().stream().map(Block::fileName).collect(toImmutableSet());
    List<String> paths = new ArrayList<>();
    for (Block block : blocks) {
      List<ReplicaFile> replicas = replicasByName.get(block.fileName());
      long count =
          replicas.stream().map(ReplicaFile::node).filter(block.replicaNodes()::contains).count();
      if (count < FileStore.REPLICA_COUNT
          && remainingNames.contains(block.fileName())
          && (!block.isOpen() || isNeededLogFile(block, replicas))) {
        paths.add(block.path());
      }
    }
    return paths;
  }

  boolean hasReportedBlocksSince(Node dataNode, Instant time) throws IOException {
    return Arrays.stream(fileSystem.getDataNodeStats())
        .anyMatch(
            status ->
                status.getXferPort() == dataNode.port()
                    && status.getLastBlockReportTime() >= time.toEpochMilli());
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }

  private boolean isNeededLogFile(Block block, List<ReplicaFile> replicas) throws IOException {
    return block.path().endsWith(".log")
        && replicas.stream().anyMatch(replica -> replica.getLength() > ReplicaFile.CHUNK_BYTES)
        && Arrays.stream(fileSystem.globStatus(new Path(block.path() + ".prefix-*")))
            .noneMatch(copy -> copy.getPath().getName().matches(".*\\.prefix-\\d+"));
  }

  private List<Block> listBlocks(Path directory) throws IOException {
    List<Block> blocks = new ArrayList<>();
    try {
      for (FileStatus entry : fileSystem.listStatus(directory)) {
        blocks.addAll(
            entry.isDirectory() ? listBlocks(entry.getPath()) : listFileBlocks(entry.getPath()));
      }
    } catch (FileNotFoundException e) {
      // The directory was renamed or deleted after its parent was listed.
    }
    return blocks;
  }

  private List<Block> listFileBlocks(Path file) throws IOException {
    String path = file.toUri().getPath();
    LocatedBlocks located;
    try {
      located = fileSystem.getClient().getLocatedBlocks(path, 0, Long.MAX_VALUE);
    } catch (FileNotFoundException e) {
      return List.of();
    }
    return located.getLocatedBlocks().stream()
        .map(
            block ->
                new Block(
                    path,
                    block.getBlock().getBlockName(),
                    located.isUnderConstruction(),
                    findNodes(block)))
        .toList();
  }

  private List<Node> findNodes(LocatedBlock block) {
    return dataNodes.stream()
        .filter(
            node ->
                Arrays.stream(block.getLocations())
                    .anyMatch(location -> location.getXferPort() == node.port()))
        .toList();
  }
}
