package io.froe.hdfs.datanode;

import static org.apache.hadoop.fs.CommonConfigurationKeys.SECURITY_CLIENT_DATANODE_PROTOCOL_ACL;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.BoolValue;
import io.froe.hdfs.client.DataNodeExtensionProtocol;
import io.froe.hdfs.extension.ExtensionService;
import io.froe.protocol.DiskStatus;
import io.froe.protocol.ReplicaId;
import io.froe.protocol.ReplicaLengths;
import io.froe.protocol.VerifyPartRequest;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.ipc.RetriableException;

/** Serves {@link DataNodeExtensionProtocol} on a DataNode's IPC port. Thread-safe. */
public final class DataNodeExtensionService {
  private final DataNode dataNode;
  private final ReplicaLossCheck lossCheck;

  private DataNodeExtensionService(DataNode dataNode, ReplicaLossCheck lossCheck) {
    this.dataNode = dataNode;
    this.lossCheck = lossCheck;
  }

  /**
   * Adds the service to a DataNode that has not started its IPC server yet.
   *
   * @param allowedUsers the short names of the Kerberos principals that may call it
   */
  public static void registerService(
      DataNode dataNode, ReplicaLossCheck lossCheck, Set<String> allowedUsers) throws IOException {
    new ExtensionService(
            allowedUsers, new DataNodeExtensionService(dataNode, lossCheck).createHandlers())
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
        request ->
            DiskStatus.newBuilder()
                .setSyncDelayNanos(getDataset().getDelayMonitor().getDelayNanos())
                .build());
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
    return BoolValue.of(
        getDataset()
            .getFence()
            .isPartIntact(resolveBlock(part.getReplica()), part.getOffset(), part.getLength()));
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
