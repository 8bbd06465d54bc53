package io.froe.hdfs.namenode;

import com.google.common.base.Ticker;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSegmentMetadata;
import io.froe.hdfs.version.NameNodeVersionService;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.XAttr;
import org.apache.hadoop.fs.XAttrSetFlag;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.ha.HAServiceProtocol.StateChangeRequestInfo;
import org.apache.hadoop.ha.ServiceFailedException;
import org.apache.hadoop.hdfs.AddBlockFlag;
import org.apache.hadoop.hdfs.XAttrHelper;
import org.apache.hadoop.hdfs.protocol.AlreadyBeingCreatedException;
import org.apache.hadoop.hdfs.protocol.BatchedDirectoryListing;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.hdfs.server.protocol.BlockReportContext;
import org.apache.hadoop.hdfs.server.protocol.DatanodeCommand;
import org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol;
import org.apache.hadoop.hdfs.server.protocol.DatanodeRegistration;
import org.apache.hadoop.hdfs.server.protocol.HeartbeatResponse;
import org.apache.hadoop.hdfs.server.protocol.SlowDiskReports;
import org.apache.hadoop.hdfs.server.protocol.SlowPeerReports;
import org.apache.hadoop.hdfs.server.protocol.StorageBlockReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.apache.hadoop.hdfs.server.protocol.VolumeFailureSummary;
import org.apache.hadoop.io.EnumSetWritable;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/**
 * Sends each response that decides something through a {@link JournalBarrier}, because a NameNode
 * learns of its replacement only from a failed write. These are deletions of replicas, listings,
 * the state of open files, every "not found" or "already exists", and the writes that HDFS may
 * answer from memory.
 *
 * <p>Two frequent responses need no edit: that a path exists, and the blocks of a closed file.
 * Thread-safe.
 */
final class ConfirmingRpcServer extends NameNodeRpcServer {
  private final GuardedNameNode nameNode;
  private final JournalBarrier barrier;
  private final RollbackDetector rollbackDetector;
  private final NameNodeVersionService versions;
  private final DeclaredNodeFilter declaredNodes;

  ConfirmingRpcServer(Configuration configuration, GuardedNameNode nameNode) throws IOException {
    super(configuration, nameNode);
    this.nameNode = nameNode;
    barrier = new JournalBarrier(namesystem);
    rollbackDetector = new RollbackDetector(configuration, namesystem);
    declaredNodes = new DeclaredNodeFilter(namesystem);
    versions = new NameNodeVersionService(configuration, namesystem);
    versions.registerProtocol(clientRpcServer);
    new ReportCachingTranslator(this, Ticker.systemTicker()).registerProtocol(clientRpcServer);
  }

  @Override
  public DatanodeRegistration registerDatanode(DatanodeRegistration registration)
      throws IOException {
    versions.checkDataNode(registration);
    declaredNodes.checkNotDeclared(registration.getDatanodeUuid());
    return super.registerDatanode(registration);
  }

  @Override
  public synchronized void transitionToStandby(StateChangeRequestInfo request) throws IOException {
    if (nameNode.isDemotionRefused()) {
      throw new ServiceFailedException("this NameNode has replaced the holder of the lock");
    }
    super.transitionToStandby(request);
  }

  @Override
  public DatanodeCommand blockReport(
      DatanodeRegistration registration,
      String blockPoolId,
      StorageBlockReport[] reports,
      BlockReportContext context)
      throws IOException {
    if (blockPoolId.equals(namesystem.getBlockPoolId())) {
      Arrays.stream(reports).forEach(rollbackDetector::checkReport);
    }
    return super.blockReport(registration, blockPoolId, reports, context);
  }

  /** A replica of an unsynced block would imply an old disk. */
  @Override
  public LocatedBlock addBlock(
      String path,
      String clientName,
      ExtendedBlock previousBlock,
      DatanodeInfo[] excludedNodes,
      long fileId,
      String[] favoredNodes,
      EnumSet<AddBlockFlag> flags)
      throws IOException {
    LocatedBlock block =
        super.addBlock(path, clientName, previousBlock, excludedNodes, fileId, favoredNodes, flags);
    barrier.confirmResponse();
    return block;
  }

  /** A single NameNode confirms deletions too, since it orders them before their edit is synced. */
  @Override
  public HeartbeatResponse sendHeartbeat(
      DatanodeRegistration registration,
      StorageReport[] reports,
      long cacheCapacity,
      long cacheUsage,
      int transferCount,
      int transceiverCount,
      int failedVolumeCount,
      VolumeFailureSummary volumeFailures,
      boolean requestsReportLease,
      SlowPeerReports slowPeers,
      SlowDiskReports slowDisks)
      throws IOException {
    versions.checkDataNode(registration);
    HeartbeatResponse response =
        super.sendHeartbeat(
            registration,
            reports,
            cacheCapacity,
            cacheUsage,
            transferCount,
            transceiverCount,
            failedVolumeCount,
            volumeFailures,
            requestsReportLease,
            slowPeers,
            slowDisks);
    if (Arrays.stream(response.getCommands())
        .anyMatch(command -> command.getAction() == DatanodeProtocol.DNA_INVALIDATE)) {
      barrier.confirmResponse();
    }
    return response;
  }

  @Override
  public DirectoryListing getListing(String path, byte[] lastName, boolean needsLocations)
      throws IOException {
    return confirmCall(() -> super.getListing(path, lastName, needsLocations), result -> true);
  }

  /** Clients use only the blocks of closed files from this response. */
  @Override
  public BatchedDirectoryListing getBatchedListing(
      String[] paths, byte[] lastName, boolean needsLocations) throws IOException {
    return ReadableListings.prepareListing(
        namesystem, super.getBatchedListing(paths, lastName, needsLocations));
  }

  @Override
  public HdfsFileStatus getFileInfo(String path) throws IOException {
    if (path.equals(HdfsFileStore.RESTORE_MARKER_PATH)) {
      if (!nameNode.isRestoreMarkerCurrent()) {
        throw new RetriableException("the NameNode is still starting");
      }
      // No HA NameNode writes the marker, so the answer of a replaced one is correct too.
      return super.getFileInfo(path);
    }
    return confirmCall(() -> super.getFileInfo(path), Objects::isNull);
  }

  @Override
  public LocatedBlocks getBlockLocations(String path, long offset, long length) throws IOException {
    return confirmCall(
        () -> super.getBlockLocations(path, offset, length), LocatedBlocks::isUnderConstruction);
  }

  @Override
  public boolean isFileClosed(String path) throws IOException {
    return confirmCall(() -> super.isFileClosed(path), result -> true);
  }

  /** A segment's descriptor is valid even if it is stale, because only its close is ever added. */
  @Override
  public List<XAttr> getXAttrs(String path, List<XAttr> attributes) throws IOException {
    if (LogDirectoryLister.isRequested(attributes)) {
      return confirmCall(
          () -> new LogDirectoryLister(this, namesystem).listDirectory(path), result -> true);
    }
    return confirmCall(
        () -> super.getXAttrs(path, attributes),
        result ->
            result == null
                || result.stream()
                    .map(XAttrHelper::getPrefixedName)
                    .noneMatch(HdfsSegmentMetadata.DESCRIPTOR_ATTRIBUTE::equals));
  }

  /** HDFS logs no edit for a missing path, or for a retry. */
  @Override
  public boolean delete(String path, boolean isRecursive) throws IOException {
    return confirmCall(() -> super.delete(path, isRecursive), result -> true);
  }

  /** A successor would give the inode ID of an unsynced creation to another file. */
  @Override
  public HdfsFileStatus create(
      String path,
      FsPermission permission,
      String clientName,
      EnumSetWritable<CreateFlag> flags,
      boolean createsParent,
      short replicaCount,
      long blockSize,
      CryptoProtocolVersion[] cryptoVersions,
      String erasureCodingPolicy,
      String storagePolicy)
      throws IOException {
    return confirmWrite(
        () ->
            super.create(
                path,
                permission,
                clientName,
                flags,
                createsParent,
                replicaCount,
                blockSize,
                cryptoVersions,
                erasureCodingPolicy,
                storagePolicy));
  }

  @Override
  public void rename2(String source, String destination, Options.Rename... options)
      throws IOException {
    confirmRefusal(() -> super.rename2(source, destination, options));
  }

  /** Its "not found" makes a DataNode delete a segment, so a single NameNode confirms it too. */
  @Override
  public void setTimes(String path, long modificationTime, long accessTime) throws IOException {
    rollbackDetector.checkInodePath(path);
    try {
      super.setTimes(path, modificationTime, accessTime);
    } catch (FileNotFoundException e) {
      barrier.confirmResponse();
      throw new FileNotFoundException(
          e.getMessage() + ": " + HdfsSegmentMetadata.formatAbsence(namesystem.getBlockPoolId()));
    }
  }

  @Override
  public void setXAttr(String path, XAttr attribute, EnumSet<XAttrSetFlag> flags)
      throws IOException {
    declaredNodes.checkAttribute(attribute);
    confirmWrite(
        () -> {
          super.setXAttr(path, attribute, flags);
          return true;
        });
    if (XAttrHelper.getPrefixedName(attribute).equals(DataNodeRegistry.LOST_ATTRIBUTE)) {
      declaredNodes.removeDeclaredNodes();
    }
  }

  /** Runs a write that logs its own edit if it succeeds, or that its caller confirms. */
  private void confirmRefusal(InvocationRaisingIOE write) throws IOException {
    confirmCall(
        () -> {
          write.apply();
          return true;
        },
        result -> false);
  }

  /**
   * HDFS answers the later of two attempts from memory, before the edit is synced. That can be the
   * first attempt, whose response the client takes for that of its retry.
   */
  private <T> T confirmWrite(CallableRaisingIOE<T> write) throws IOException {
    T result = confirmCall(write, unused -> false);
    barrier.confirmResponse();
    return result;
  }

  private <T> T confirmCall(CallableRaisingIOE<T> call, Predicate<T> needsConfirmation)
      throws IOException {
    if (!namesystem.isHaEnabled()) {
      return call.apply();
    }
    T result;
    try {
      result = call.apply();
    } catch (FileNotFoundException | FileAlreadyExistsException | AlreadyBeingCreatedException e) {
      barrier.confirmResponse();
      throw e;
    }
    if (needsConfirmation.test(result)) {
      barrier.confirmResponse();
    }
    return result;
  }
}
