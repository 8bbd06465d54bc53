package io.froe.hdfs.datanode;

import static org.apache.hadoop.fs.CommonConfigurationKeys.SECURITY_CLIENT_DATANODE_PROTOCOL_ACL;

import com.google.common.collect.ImmutableMap;
import io.froe.hdfs.extension.ExtensionService;
import io.froe.protocol.DiskStatus;
import io.froe.protocol.ReplicaId;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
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

  private DataNodeExtensionService(DataNode dataNode) {
    this.dataNode = dataNode;
  }

  /**
   * Adds the service to a DataNode that has not started its IPC server yet.
   *
   * @param allowedUsers the short names of the Kerberos principals that may call it
   */
  public static void registerService(DataNode dataNode, Set<String> allowedUsers)
      throws IOException {
    new ExtensionService(allowedUsers, new DataNodeExtensionService(dataNode).createHandlers())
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
        request -> getDataset().getFence().fenceReplica(parseBlock(request)),
        "inspectReplica",
        request -> getDataset().getFence().verifyReplica(parseBlock(request)),
        "getDiskStatus",
        request ->
            DiskStatus.newBuilder()
                .setSyncDelayNanos(getDataset().getDelayMonitor().getDelayNanos())
                .build());
  }

  private GuardedDataset getDataset() throws RetriableException {
    FsDatasetSpi<?> dataset = dataNode.getFSDataset();
    if (dataset == null || !dataNode.isDatanodeFullyStarted()) {
      throw new RetriableException("the DataNode has not loaded its replicas and registered yet");
    }
    return GuardedDatasetFactory.DATASET_OVERRIDES.getOverrides(dataset);
  }

  private ExtendedBlock parseBlock(byte[] request) throws IOException {
    ReplicaId id = ReplicaId.parseFrom(request);
    ExtendedBlock block =
        new ExtendedBlock(id.getBlockPoolId(), id.getBlockId(), 0, id.getGenerationStamp());
    if (!id.getDatanodeUuid().equals(dataNode.getDatanodeUuid())) {
      throw new ReplicaNotFoundException(block);
    }
    return block;
  }
}
