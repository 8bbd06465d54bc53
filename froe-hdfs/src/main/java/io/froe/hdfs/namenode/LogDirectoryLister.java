package io.froe.hdfs.namenode;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.froe.hdfs.client.HdfsSegmentMetadata;
import io.froe.protocol.LogListing;
import io.froe.protocol.SegmentDescriptor;
import io.froe.protocol.SegmentNode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.fs.XAttr;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.XAttrNotFoundException;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.namenode.FSDirectory.DirOp;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.INode;
import org.apache.hadoop.hdfs.server.namenode.NameNode.OperationCategory;
import org.apache.hadoop.hdfs.server.namenode.XAttrFeature;
import org.apache.hadoop.hdfs.server.namenode.snapshot.Snapshot;
import org.apache.hadoop.hdfs.util.ReadOnlyList;
import org.apache.hadoop.hdfs.util.RwLockMode;
import org.jspecify.annotations.Nullable;

/**
 * Computes a directory's attribute {@link HdfsSegmentMetadata#LISTING_ATTRIBUTE}, which replaces a
 * call for each segment. As an attribute, it has the failover, the retries and the authentication
 * of HDFS's own calls. Thread-safe.
 */
record LogDirectoryLister(ClientProtocol server, FSNamesystem namesystem) {
  /** Bounds the response, and the time under the lock. The caller pages a larger directory. */
  private static final int MAX_ENTRY_COUNT = 10_000;

  static boolean isRequested(@Nullable List<XAttr> attributes) {
    return attributes != null
        && attributes.size() == 1
        && XAttrHelper.getPrefixedName(attributes.get(0))
            .equals(HdfsSegmentMetadata.LISTING_ATTRIBUTE);
  }

  List<XAttr> listDirectory(String path) throws IOException {
    server.checkAccess(path, FsAction.READ_EXECUTE);
    LogListing.Builder listing = readEntries(path);
    for (String nodeId : collectNodeIds(listing.getEntriesList())) {
      DatanodeDescriptor node =
          namesystem.getBlockManager().getDatanodeManager().getDatanode(nodeId);
      if (node != null && node.isAlive()) {
        listing
            .addLiveNodesBuilder()
            .setNode(HdfsSegmentMetadata.convertNode(node))
            .setRack(node.getNetworkLocation())
            .setIsRetiring(!node.isInService());
      }
    }
    return List.of(
        XAttrHelper.buildXAttr(
            HdfsSegmentMetadata.LISTING_ATTRIBUTE, listing.build().toByteArray()));
  }

  private LogListing.Builder readEntries(String path) throws IOException {
    namesystem.readLock(RwLockMode.FS);
    try {
      namesystem.checkOperation(OperationCategory.READ);
      INode directory = namesystem.getFSDirectory().getINode(path, DirOp.READ);
      if (directory == null || !directory.isDirectory()) {
        throw new FileNotFoundException("directory=" + path + " does not exist");
      }
      ReadOnlyList<INode> children =
          directory.asDirectory().getChildrenList(Snapshot.CURRENT_STATE_ID);
      if (children.size() > MAX_ENTRY_COUNT) {
        throw new XAttrNotFoundException(
            "directory=" + path + " has more than maxEntryCount=" + MAX_ENTRY_COUNT);
      }
      LogListing.Builder listing = LogListing.newBuilder();
      children.forEach(child -> listing.addEntries(describeEntry(child)));
      return listing;
    } finally {
      namesystem.readUnlock(RwLockMode.FS, "listLogDirectory");
    }
  }

  private static LogListing.Entry.Builder describeEntry(INode inode) {
    LogListing.Entry.Builder entry =
        LogListing.Entry.newBuilder()
            .setName(inode.getLocalName())
            .setIsDirectory(inode.isDirectory());
    if (!inode.isFile()) {
      return entry;
    }
    XAttrFeature attributes = inode.getXAttrFeature();
    XAttr descriptor =
        attributes == null ? null : attributes.getXAttr(HdfsSegmentMetadata.DESCRIPTOR_ATTRIBUTE);
    if (descriptor != null) {
      byte[] value = descriptor.getValue();
      entry.setSegmentDescriptor(value == null ? ByteString.EMPTY : ByteString.copyFrom(value));
    }
    return entry
        .setLength(inode.asFile().computeFileSize())
        .setIsClosed(!inode.asFile().isUnderConstruction());
  }

  private static Set<String> collectNodeIds(List<LogListing.Entry> entries) {
    Set<String> nodeIds = new TreeSet<>();
    entries.forEach(entry -> parseNodes(entry).forEach(node -> nodeIds.add(node.getId())));
    return nodeIds;
  }

  private static List<SegmentNode> parseNodes(LogListing.Entry entry) {
    try {
      return SegmentDescriptor.parseFrom(entry.getSegmentDescriptor()).getNodesList();
    } catch (InvalidProtocolBufferException e) {
      // The caller parses the same bytes, and reports the file.
      return List.of();
    }
  }
}
