package io.froe.hdfs.version;

import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.ipc.ProtocolInfo;
import org.apache.hadoop.security.KerberosInfo;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.jspecify.annotations.Nullable;

/** The call of {@code version.proto} that every NameNode answers, also a standby. */
@KerberosInfo(serverPrincipal = DFSConfigKeys.DFS_NAMENODE_KERBEROS_PRINCIPAL_KEY)
@ProtocolInfo(protocolName = "io.froe.hdfs.version.NameNodeVersionProtocol", protocolVersion = 1)
public interface NameNodeVersionProtocol {
  /** Returns the {@code DaemonVersionResponse} for a {@code DaemonVersionRequest}. */
  BytesValue exchangeVersions(@Nullable RpcController controller, BytesValue request)
      throws ServiceException;
}
