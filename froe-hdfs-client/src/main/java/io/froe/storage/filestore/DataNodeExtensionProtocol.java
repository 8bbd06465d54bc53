package io.froe.storage.filestore;

import java.io.IOException;
import org.apache.hadoop.hdfs.client.HdfsClientConfigKeys;
import org.apache.hadoop.ipc.ProtocolInfo;
import org.apache.hadoop.security.KerberosInfo;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * The Hadoop RPC protocol that Froe's DataNodes serve besides the stock ones. Hadoop uses a
 * relocated copy of Protocol Buffers, so the messages of {@code datanode.proto} travel as bytes.
 * Hadoop wraps its failures in a ServiceException; {@code ProbingCallHandler} throws IOException.
 */
@KerberosInfo(serverPrincipal = HdfsClientConfigKeys.DFS_DATANODE_KERBEROS_PRINCIPAL_KEY)
@ProtocolInfo(
    protocolName = "io.froe.storage.filestore.DataNodeExtensionProtocol",
    protocolVersion = 1)
public interface DataNodeExtensionProtocol {
  /** Stops the syncs of the {@code ReplicaId}, and returns its {@code ReplicaLengths}. */
  BytesValue fenceReplica(@Nullable RpcController controller, BytesValue request)
      throws ServiceException, IOException;

  /** Returns the {@code ReplicaLengths} of the {@code ReplicaId}, without a fence or a scan. */
  BytesValue inspectReplica(@Nullable RpcController controller, BytesValue request)
      throws ServiceException, IOException;

  /** Returns a {@code BoolValue}: whether the bytes of a {@code VerifyPartRequest} are intact. */
  BytesValue verifyPart(@Nullable RpcController controller, BytesValue request)
      throws ServiceException, IOException;

  /** Returns the {@code DiskStatus} for a {@code DiskStatusRequest}. */
  BytesValue getDiskStatus(@Nullable RpcController controller, BytesValue request)
      throws ServiceException, IOException;
}
