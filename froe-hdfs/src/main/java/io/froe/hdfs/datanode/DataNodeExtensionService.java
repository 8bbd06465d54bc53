package io.froe.hdfs.datanode;

import static java.util.Objects.requireNonNull;
import static org.apache.hadoop.fs.CommonConfigurationKeys.SECURITY_CLIENT_DATANODE_PROTOCOL_ACL;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.MessageLite;
import io.froe.protocol.DiskStatus;
import io.froe.protocol.ReplicaId;
import io.froe.storage.filestore.DataNodeExtensionProtocol;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.hdfs.DFSUtil;
import org.apache.hadoop.hdfs.HDFSPolicyProvider;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.ReplicaNotFoundException;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.Server;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.UserGroupInformation.AuthenticationMethod;
import org.apache.hadoop.security.authorize.Service;
import org.apache.hadoop.thirdparty.protobuf.BlockingService;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.DescriptorProtos.FileDescriptorProto;
import org.apache.hadoop.thirdparty.protobuf.DescriptorProtos.ServiceDescriptorProto;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.DescriptorValidationException;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.FileDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.MethodDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Descriptors.ServiceDescriptor;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;

/** Serves {@link DataNodeExtensionProtocol} on a DataNode's IPC port. Thread-safe. */
public final class DataNodeExtensionService implements BlockingService {
  private interface Handler {
    MessageLite handleRequest(byte[] request) throws IOException;
  }

  private final DataNode dataNode;
  private final Set<String> allowedUsers;
  private final ImmutableMap<String, Handler> handlersByMethodName;
  private final ServiceDescriptor descriptor;

  private DataNodeExtensionService(DataNode dataNode, Set<String> allowedUsers) {
    this.dataNode = dataNode;
    this.allowedUsers = allowedUsers;
    handlersByMethodName =
        ImmutableMap.of(
            "fenceReplica",
            request -> getDataset().getFence().fenceReplica(parseBlock(request)),
            "inspectReplica",
            request -> getDataset().getFence().inspectReplica(parseBlock(request)),
            "getDiskStatus",
            request ->
                DiskStatus.newBuilder()
                    .setSyncDelayNanos(getDataset().getDelayMonitor().getDelayNanos())
                    .build());
    descriptor = createDescriptor(handlersByMethodName.keySet());
  }

  /**
   * Adds the service to a DataNode that has not started its IPC server yet.
   *
   * @param allowedUsers the short names of the Kerberos principals that may call it
   */
  public static void registerService(DataNode dataNode, Set<String> allowedUsers)
      throws IOException {
    DFSUtil.addInternalPBProtocol(
        dataNode.getConf(),
        DataNodeExtensionProtocol.class,
        new DataNodeExtensionService(dataNode, allowedUsers),
        dataNode.ipcServer);
    dataNode.ipcServer.addTerseExceptions(ReplicaNotFoundException.class, RetriableException.class);
    dataNode.ipcServer.refreshServiceAcl(
        dataNode.getConf(),
        new HDFSPolicyProvider() {
          @Override
          public Service[] getServices() {
            return ObjectArrays.concat(
                super.getServices(),
                new Service(
                    SECURITY_CLIENT_DATANODE_PROTOCOL_ACL, DataNodeExtensionProtocol.class));
          }
        });
  }

  @Override
  public Message callBlockingMethod(
      MethodDescriptor method, RpcController controller, Message request) throws ServiceException {
    try {
      checkCaller(Server.getRemoteUser(), UserGroupInformation.isSecurityEnabled(), allowedUsers);
      MessageLite response =
          requireNonNull(handlersByMethodName.get(method.getName()))
              .handleRequest(((BytesValue) request).getValue().toByteArray());
      return BytesValue.of(ByteString.copyFrom(response.toByteArray()));
    } catch (IOException e) {
      throw new ServiceException(e);
    }
  }

  @Override
  public ServiceDescriptor getDescriptorForType() {
    return descriptor;
  }

  @Override
  public Message getRequestPrototype(MethodDescriptor method) {
    return BytesValue.getDefaultInstance();
  }

  @Override
  public Message getResponsePrototype(MethodDescriptor method) {
    return BytesValue.getDefaultInstance();
  }

  /** The port also accepts block tokens, which every reader of a file has. */
  static void checkCaller(
      UserGroupInformation caller, boolean usesKerberos, Set<String> allowedUsers)
      throws AccessControlException {
    AuthenticationMethod method = caller.getAuthenticationMethod();
    boolean isAllowed =
        usesKerberos
            ? method == AuthenticationMethod.KERBEROS
                && allowedUsers.contains(caller.getShortUserName())
            : method == AuthenticationMethod.SIMPLE;
    if (!isAllowed) {
      throw new AccessControlException("caller=" + caller + " is not a node of Froe");
    }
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

  private static ServiceDescriptor createDescriptor(Set<String> methodNames) {
    FileDescriptor dependency = BytesValue.getDescriptor().getFile();
    String typeName = "." + BytesValue.getDescriptor().getFullName();
    ServiceDescriptorProto.Builder service =
        ServiceDescriptorProto.newBuilder().setName("DataNodeExtension");
    methodNames.forEach(
        name ->
            service
                .addMethodBuilder()
                .setName(name)
                .setInputType(typeName)
                .setOutputType(typeName));
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName("datanode_extension.proto")
            .addDependency(dependency.getName())
            .addService(service)
            .build();
    try {
      return FileDescriptor.buildFrom(file, new FileDescriptor[] {dependency}).getServices().get(0);
    } catch (DescriptorValidationException e) {
      throw new IllegalStateException(e);
    }
  }
}
