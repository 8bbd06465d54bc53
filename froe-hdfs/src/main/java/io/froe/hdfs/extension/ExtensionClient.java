package io.froe.hdfs.extension;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcNoSuchMethodException;
import org.apache.hadoop.ipc.RpcNoSuchProtocolException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.authorize.AuthorizationException;
import org.apache.hadoop.thirdparty.protobuf.BytesValue;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations;

/** Calls the {@link ExtensionService} of one daemon. Thread-safe; each call blocks. */
public final class ExtensionClient<P> {
  /** With service authorization, a daemon rejects an unknown protocol as unauthorized. */
  private static final ImmutableSet<String> UNKNOWN_CALL_EXCEPTIONS =
      ImmutableSet.of(
          RpcNoSuchMethodException.class.getName(),
          RpcNoSuchProtocolException.class.getName(),
          AuthorizationException.class.getName());

  /** Invokes one method of the protocol. */
  public interface Call<P> {
    BytesValue sendCall(P proxy) throws ServiceException;
  }

  private final Class<P> protocol;
  private final HostAndPort endpoint;
  private final Configuration configuration;

  public ExtensionClient(Class<P> protocol, HostAndPort endpoint, Configuration baseConfiguration) {
    this.protocol = protocol;
    this.endpoint = endpoint;
    configuration = new Configuration(baseConfiguration);
    RPC.setProtocolEngine(configuration, protocol, ProtobufRpcEngine2.class);
  }

  public static BytesValue encodeRequest(MessageLite request) {
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(request.toByteArray()));
  }

  /** Returns whether the daemon has answered that it lacks the protocol or the method. */
  public static boolean isUnknownCall(IOException failure) {
    return Throwables.getRootCause(failure) instanceof RemoteException remote
        && UNKNOWN_CALL_EXCEPTIONS.contains(remote.getClassName());
  }

  /** Each call resolves the host name again. Proxies with the same timeout share a connection. */
  public byte[] callDaemon(Call<P> call, int timeoutMillis) throws IOException {
    P proxy =
        RPC.getProxy(
            protocol,
            RPC.getProtocolVersion(protocol),
            NetUtils.createSocketAddr(endpoint.toString()),
            UserGroupInformation.getLoginUser(),
            configuration,
            NetUtils.getDefaultSocketFactory(configuration),
            timeoutMillis);
    try {
      return call.sendCall(proxy).getValue().toByteArray();
    } catch (ServiceException e) {
      throw new IOException(Throwables.getRootCause(e).toString(), e);
    } finally {
      RPC.stopProxy(proxy);
    }
  }
}
