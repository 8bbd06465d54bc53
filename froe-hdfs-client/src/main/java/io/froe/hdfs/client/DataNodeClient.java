package io.froe.hdfs.client;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.protobuf.BoolValue;
import com.google.protobuf.MessageLite;
import io.froe.logservice.ReplicaReports;
import io.froe.protocol.DiskStatus;
import io.froe.protocol.DiskStatusRequest;
import io.froe.protocol.ReplicaId;
import io.froe.protocol.ReplicaLengths;
import io.froe.protocol.VerifyPartRequest;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaReport;
import io.froe.runtime.filestore.VerificationAge;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.IntConsumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchProtocolException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authorize.AuthorizationException;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;

/** Calls the IPC ports of DataNodes. Thread-safe; each call blocks for up to the socket timeout. */
public final class DataNodeClient implements Closeable {
  private static final int VERIFIED_PART_LENGTH = 4 << 20;

  private interface ExtensionCall {
    BytesValue sendCall(DataNodeExtensionProtocol proxy) throws ServiceException, IOException;
  }

  private interface NodeCall<T> {
    T sendCall() throws IOException;
  }

  private final Configuration configuration;
  private final int timeoutMillis;
  private final boolean usesHostName;
  private final UserGroupInformation user;
  private final ReplicaLengthClient lengthClient;
  private final Cache<String, DataNodeExtensionProtocol> proxiesByAddress =
      CacheBuilder.newBuilder().build();
  private final Set<String> extendedNodeUuids = Sets.newConcurrentHashSet();

  public DataNodeClient(DfsClientConf clientSettings, Configuration configuration)
      throws IOException {
    this.configuration = new Configuration(configuration);
    RPC.setProtocolEngine(
        this.configuration, DataNodeExtensionProtocol.class, ProtobufRpcEngine2.class);
    timeoutMillis = clientSettings.getSocketTimeout();
    usesHostName = clientSettings.isConnectToDnViaHostname();
    user = UserGroupInformation.getCurrentUser();
    lengthClient = new ReplicaLengthClient(configuration, timeoutMillis, usesHostName);
  }

  ReplicaReport fenceReplica(DatanodeInfo node, LocatedBlock block) throws IOException {
    BytesValue request = encodeReplicaId(node, block.getBlock());
    return requestReport(node, block, proxy -> proxy.fenceReplica(null, request));
  }

  /** Reports a replica without an effect on its writer. Throws if its node finds it corrupt. */
  ReplicaReport inspectReplica(DatanodeInfo node, LocatedBlock block) throws IOException {
    BytesValue request = encodeReplicaId(node, block.getBlock());
    return requestReport(node, block, proxy -> proxy.inspectReplica(null, request));
  }

  /**
   * Has {@code node} verify the checksums of its whole replica of a complete block, in one call for
   * each part. Throws if the outcome is unknown.
   *
   * @param throttle gets the length of each part before its call
   */
  public boolean isReplicaIntact(DatanodeInfo node, ExtendedBlock block, IntConsumer throttle)
      throws IOException {
    for (long offset = 0; offset < block.getNumBytes(); offset += VERIFIED_PART_LENGTH) {
      VerifyPartRequest part =
          VerifyPartRequest.newBuilder()
              .setReplica(createReplicaId(node, block))
              .setOffset(offset)
              .setLength((int) Math.min(VERIFIED_PART_LENGTH, block.getNumBytes() - offset))
              .build();
      throttle.accept(part.getLength());
      BytesValue request = encodeRequest(part);
      if (!BoolValue.parseFrom(callExtension(node, proxy -> proxy.verifyPart(null, request)))
          .getValue()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the duration of the node's slowest recent fsync. */
  Duration requestSyncDelay(DatanodeInfo node) throws IOException {
    return Duration.ofNanos(
        requestDiskStatus(node, DiskStatusRequest.getDefaultInstance()).getSyncDelayNanos());
  }

  /** Returns empty for a node that has not listed its replicas yet, or does not verify them. */
  Optional<VerificationAge> requestVerificationAge(DatanodeInfo node) throws IOException {
    DiskStatus status =
        requestDiskStatus(
            node, DiskStatusRequest.newBuilder().setIncludesVerification(true).build());
    return status.hasVerificationAgeMillis()
        ? Optional.of(
            new VerificationAge(
                Duration.ofMillis(status.getVerificationAgeMillis()),
                Duration.ofMillis(status.getVerificationPeriodMillis())))
        : Optional.empty();
  }

  private DiskStatus requestDiskStatus(DatanodeInfo node, DiskStatusRequest request)
      throws IOException {
    return DiskStatus.parseFrom(
        callExtension(node, proxy -> proxy.getDiskStatus(null, encodeRequest(request))));
  }

  /** Returns whether the node served the last extension call that it answered. Never blocks. */
  boolean isKnownToHaveExtension(DatanodeInfo node) {
    return extendedNodeUuids.contains(node.getDatanodeUuid());
  }

  /** Returns a negative length for a replica that was open when its DataNode restarted. */
  long requestVisibleLength(DatanodeInfo node, LocatedBlock block) throws IOException {
    return lengthClient.requestVisibleLength(node, block);
  }

  /** Returns the path of the block file on the machine of {@code node}. */
  String requestBlockPath(DatanodeInfo node, LocatedBlock block) throws IOException {
    ClientDatanodeProtocol proxy = createStockProxy(node);
    try {
      return proxy.getBlockLocalPathInfo(block.getBlock(), block.getBlockToken()).getBlockPath();
    } finally {
      RPC.stopProxy(proxy);
    }
  }

  @Override
  public void close() {
    proxiesByAddress.asMap().values().forEach(RPC::stopProxy);
  }

  private ReplicaReport requestReport(DatanodeInfo node, LocatedBlock block, ExtensionCall call)
      throws IOException {
    try {
      ReplicaLengths lengths = ReplicaLengths.parseFrom(callExtension(node, call));
      // Every node has acknowledged the length that the NameNode knows.
      return ReplicaReports.decodeLengths(lengths, block.getBlockSize());
    } catch (RemoteException e) {
      if (e.getClassName().equals(ReplicaNotFoundException.class.getName())) {
        throw new ReplicaLostException(node.getXferAddr());
      }
      throw e;
    }
  }

  private byte[] callExtension(DatanodeInfo node, ExtensionCall call) throws IOException {
    String address = node.getIpcAddr(usesHostName);
    return retryOnClosedConnection(
        () -> {
          try {
            DataNodeExtensionProtocol proxy =
                proxiesByAddress.get(address, () -> createExtensionProxy(address));
            byte[] response = call.sendCall(proxy).getValue().toByteArray();
            extendedNodeUuids.add(node.getDatanodeUuid());
            return response;
          } catch (ServiceException | ExecutionException e) {
            if (e.getCause() instanceof RemoteException remote && isUnknownProtocol(remote)) {
              extendedNodeUuids.remove(node.getDatanodeUuid());
              throw new StockDaemonException(
                  "DataNode at node=" + node.getXferAddr(), "datanode", remote);
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
          }
        });
  }

  /** Hadoop notices only in a call that a restarted node has closed the cached connection. */
  private static <T> T retryOnClosedConnection(NodeCall<T> call) throws IOException {
    try {
      return call.sendCall();
    } catch (EOFException | SocketException e) {
      Throwable cause = Throwables.getRootCause(e);
      if (cause instanceof ConnectException || cause instanceof InterruptedIOException) {
        throw e;
      }
      return call.sendCall();
    }
  }

  /** With service authorization, a DataNode rejects an unknown protocol as unauthorized. */
  private static boolean isUnknownProtocol(RemoteException failure) {
    return failure.getClassName().equals(RpcNoSuchProtocolException.class.getName())
        || failure.getClassName().equals(AuthorizationException.class.getName());
  }

  private DataNodeExtensionProtocol createExtensionProxy(String address) throws IOException {
    Class<DataNodeExtensionProtocol> protocol = DataNodeExtensionProtocol.class;
    DataNodeExtensionProtocol target =
        RPC.getProxy(
            protocol,
            RPC.getProtocolVersion(protocol),
            NetUtils.createSocketAddr(address),
            user,
            configuration,
            NetUtils.getDefaultSocketFactory(configuration),
            timeoutMillis);
    return Reflection.newProxy(protocol, new ProbingCallHandler(target, address));
  }

  private ClientDatanodeProtocol createStockProxy(DatanodeInfo node) throws IOException {
    return DFSUtilClient.createClientDatanodeProtocolProxy(
        node, configuration, timeoutMillis, usesHostName);
  }

  private static BytesValue encodeReplicaId(DatanodeInfo node, ExtendedBlock block) {
    return encodeRequest(createReplicaId(node, block));
  }

  private static BytesValue encodeRequest(MessageLite request) {
    return BytesValue.of(ByteString.copyFrom(request.toByteArray()));
  }

  private static ReplicaId createReplicaId(DatanodeInfo node, ExtendedBlock block) {
    return ReplicaId.newBuilder()
        .setDatanodeUuid(node.getDatanodeUuid())
        .setBlockPoolId(block.getBlockPoolId())
        .setBlockId(block.getBlockId())
        .setGenerationStamp(block.getGenerationStamp())
        .build();
  }
}
