package io.froe.hdfs.namenode;

import static java.util.Objects.requireNonNullElse;

import io.froe.hdfs.client.DataFileOpens;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.BatchedDirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsPartialListing;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier.AccessMode;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManager;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.Server;

/**
 * Reduces a listing for {@link DataFileOpens} to the caller's own files, and adds what {@code
 * getBlockLocations} would: read tokens, and the order of the replicas by distance.
 */
final class ReadableListings {
  private ReadableListings() {}

  static BatchedDirectoryListing prepareListing(
      FSNamesystem namesystem, BatchedDirectoryListing result) throws IOException {
    if (!DataFileOpens.isMarked(CallerContext.getCurrent())) {
      return result;
    }
    String user = NameNode.getRemoteUser().getShortUserName();
    List<HdfsPartialListing> ownListings = new ArrayList<>();
    for (HdfsPartialListing listing : result.getListings()) {
      List<HdfsFileStatus> entries = requireNonNullElse(listing.getPartialListing(), List.of());
      // A listing checks no permission to read. The entries of a directory have names.
      if (entries.size() == 1
          && entries.get(0) instanceof HdfsLocatedFileStatus file
          && file.isEmptyLocalName()
          && file.getOwner().equals(user)
          && file.getLocatedBlocks() != null) {
        prepareBlocks(namesystem.getBlockManager(), file.getLocatedBlocks());
        ownListings.add(listing);
      }
    }
    return new BatchedDirectoryListing(
        ownListings.toArray(HdfsPartialListing[]::new),
        /* hasMore= */ false,
        DataFileOpens.READABLE_MARK.toByteArray());
  }

  private static void prepareBlocks(BlockManager manager, LocatedBlocks file) throws IOException {
    // The last block is a second object.
    List<LocatedBlock> blocks = new ArrayList<>(file.getLocatedBlocks());
    if (file.getLastLocatedBlock() != null) {
      blocks.add(file.getLastLocatedBlock());
    }
    for (LocatedBlock block : blocks) {
      manager.setBlockToken(block, AccessMode.READ);
    }
    manager.getDatanodeManager().sortLocatedBlocks(Server.getRemoteAddress(), blocks);
  }
}
