package io.froe.hdfs.datanode;

import static org.apache.hadoop.fs.CommonConfigurationKeys.SECURITY_CLIENT_DATANODE_PROTOCOL_ACL;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.BoolValue;
import io.froe.hdfs.extension.ExtensionService;
import io.froe.protocol.DiskStatus;
import io.froe.protocol.DiskStatusRequest;
import io.froe.protocol.ReplicaId;
import io.froe.protocol.ReplicaLengths;
import io.froe.protocol.VerifyPartRequest;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInfo;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.ipc.RetriableException;

/** Serves {@link DataNodeExtensionProtocol} on a DataNode's IPC port. Thread-safe. */
public final class DataNodeExtensionService {
  private final DataNode dataNode;
  private final ReplicaLossCheck lossCheck;
  private final ClosedReplicaScanner scanner;

  private DataNodeExtensionService(
      DataNode dataNode, ReplicaLossCheck lossCheck, ClosedReplicaScanner scanner) {
    this.dataNode = dataNode;
    this.lossCheck = lossCheck;
    this.scanner = scanner;
  }

  /**
   * Adds the service to a DataNode that has not started its IPC server yet.
   *
   * @param allowedUsers the short names of the Kerberos principals that may call it
   */
  public static void registerService(
      DataNode dataNode,
      ReplicaLossCheck lossCheck,
      ClosedReplicaScanner scanner,
      Set<String> allowedUsers)
      throws IOException {
    new ExtensionService(
            allowedUsers,
            new DataNodeExtensionService(dataNode, lossCheck, scanner).createHandlers())
        .registerProtocol(
            dataNode.getConf(),
            dataNode.ipcServer,
            DataNodeExtensionProtocol.class,
            SECURITY_CLIENT_DATANODE_PROTOCOL_ACL);
    dataNode.ipcServer.addTerseExceptions(ReplicaNotFoundException.class, RetriableException.class);
  }

  private ImmutableMap<String, ExtensionService.Handler> createHandlers() {
    return ImmutableMap.of(
        "fenceReplica",
        request -> fenceReplica(ReplicaId.parseFrom(request)),
        "verifyPart",
        request -> verifyPart(VerifyPartRequest.parseFrom(request)),
        "inspectReplica",
        request ->
            getDataset().getFence().verifyReplica(resolveBlock(ReplicaId.parseFrom(request))),
        "getDiskStatus",
        request -> getDiskStatus(DiskStatusRequest.parseFrom(request)));
  }

  private DiskStatus getDiskStatus(DiskStatusRequest request) throws IOException {
    DiskStatus.Builder status =
        DiskStatus.newBuilder().setSyncDelayNanos(getDataset().getDelayMonitor().getDelayNanos());
    if (request.getIncludesVerification()) {
      scanner.addVerificationAge(status);
    }
    return status.build();
  }

  /** A sealer takes {@link ReplicaNotFoundException} for proof that the replica is lost. */
  private ReplicaLengths fenceReplica(ReplicaId id) throws IOException {
    try {
      return getDataset().getFence().fenceReplica(resolveBlock(id));
    } catch (ReplicaNotFoundException e) {
      lossCheck.checkLossProven(id.getDatanodeUuid());
      throw e;
    }
  }

  private BoolValue verifyPart(VerifyPartRequest part) throws IOException {
    ReplicaInfo replica = getDataset().getFence().findReplica(resolveBlock(part.getReplica()));
    return BoolValue.of(scanner.verifyPart(replica, part.getOffset(), part.getLength()));
  }

  private GuardedDataset getDataset() throws RetriableException {
    FsDatasetSpi<?> dataset = dataNode.getFSDataset();
    if (dataset == null || !dataNode.isDatanodeFullyStarted()) {
      throw new RetriableException("the DataNode has not loaded its replicas and registered yet");
    }
    return GuardedDatasetFactory.DATASET_OVERRIDES.getOverrides(dataset);
  }

  private ExtendedBlock resolveBlock(ReplicaId id) throws IOException {
    ExtendedBlock block =
        new ExtendedBlock(id.getBlockPoolId(), id.getBlockId(), 0, id.getGenerationStamp());
    if (!id.getDatanodeUuid().equals(dataNode.getDatanodeUuid())) {
      throw new ReplicaNotFoundException(block);
    }
    return block;
  }
}
