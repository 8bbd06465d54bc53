package io.froe.hdfs.extension;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ObjectArrays;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSUtil;
import org.apache.hadoop.hdfs.HDFSPolicyProvider;
import org.apache.hadoop.ipc.RPC;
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

/**
 * Serves a protocol of Froe on the RPC port of an HDFS daemon. Hadoop uses a relocated copy of
 * Protocol Buffers, so the messages travel as bytes. Thread-safe.
 */
public final class ExtensionService implements BlockingService {
  /** Implements one method. */
  public interface Handler {
    MessageLite handleRequest(byte[] request) throws IOException;
  }

  private final Set<String> allowedUsers;
  private final ImmutableMap<String, Handler> handlersByMethodName;
  private final ServiceDescriptor descriptor;

  /** Only the Kerberos principals whose short names are in {@code allowedUsers} may call it. */
  public ExtensionService(
      Set<String> allowedUsers, ImmutableMap<String, Handler> handlersByMethodName) {
    this.allowedUsers = allowedUsers;
    this.handlersByMethodName = handlersByMethodName;
    descriptor = createDescriptor(handlersByMethodName.keySet());
  }

  /** Adds this service to {@code server}, under the access control list of {@code aclKey}. */
  public void registerProtocol(
      Configuration configuration, RPC.Server server, Class<?> protocol, String aclKey)
      throws IOException {
    DFSUtil.addInternalPBProtocol(configuration, protocol, this, server);
    server.refreshServiceAcl(
        configuration,
        new HDFSPolicyProvider() {
          @Override
          public Service[] getServices() {
            return ObjectArrays.concat(super.getServices(), new Service(aclKey, protocol));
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

  /** A DataNode's port also accepts block tokens, which every reader of a file has. */
  private static void checkCaller(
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

  private static ServiceDescriptor createDescriptor(Set<String> methodNames) {
    FileDescriptor dependency = BytesValue.getDescriptor().getFile();
    String typeName = "." + BytesValue.getDescriptor().getFullName();
    ServiceDescriptorProto.Builder service =
        ServiceDescriptorProto.newBuilder().setName("Extension");
    methodNames.forEach(
        name ->
            service
                .addMethodBuilder()
                .setName(name)
                .setInputType(typeName)
                .setOutputType(typeName));
    FileDescriptorProto file =
        FileDescriptorProto.newBuilder()
            .setName("extension.proto")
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
