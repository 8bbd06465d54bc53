package io.froe.rpc.server.security;

import io.froe.rpc.client.Credentials;
import io.froe.runtime.Settings;
import io.froe.transport.security.AccessRole;
import io.froe.transport.security.SecuritySettings;
import io.grpc.InsecureServerCredentials;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.TlsServerCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** The credentials of a process that also accepts gRPC and HTTPS connections. Immutable. */
public final class NodeCredentials extends Credentials {
  private final boolean isInsecureAllowed;
  private final Authenticator authenticator;
  private @Nullable SSLContext sslContext;

  /** Reads the files that {@code settings} name, or throws {@link IllegalArgumentException}. */
  public NodeCredentials(Settings settings) {
    super(settings);
    isInsecureAllowed = settings.get(SecuritySettings.INSECURE);
    try {
      authenticator = new Authenticator(settings.get(SecuritySettings.ACCEPTED_TOKENS_FILE));
    } catch (IOException e) {
      throw createLoadFailure(e);
    }
  }

  /** Throws unless this process may accept connections at {@code address}. */
  public void checkListenAddress(InetSocketAddress address) throws IOException {
    if (isEnabled() && keyManagers.length == 0) {
      throw new IOException(
          "listening with TLS needs security.certificate-file and security.key-file");
    }
    boolean isLoopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    if (!isLoopback && !isEnabled() && !isInsecureAllowed) {
      throw new IOException(
          address.getHostString()
              + " is not a loopback address: set security.ca-file, security.certificate-file and"
              + " security.key-file, or pass --insecure");
    }
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  public ServerCredentials createServerCredentials() {
    if (!isEnabled()) {
      return InsecureServerCredentials.create();
    }
    return TlsServerCredentials.newBuilder()
        .keyManager(keyManagers)
        .trustManager(trustManagers)
        .clientAuth(TlsServerCredentials.ClientAuth.OPTIONAL)
        .build();
  }

  public List<ServerInterceptor> createServerInterceptors() {
    return isEnabled() ? List.of(new AccessInterceptor(authenticator)) : List.of();
  }

  /** Returns the role of the peer's certificate, after the handshake. Without TLS, it is a node. */
  public AccessRole findRole(Socket socket) {
    return socket instanceof SSLSocket secureSocket
        ? authenticator.findRole(secureSocket.getSession(), null)
        : AccessRole.NODE;
  }

  /** Returns one context for all sockets, which lets them resume their TLS sessions. */
  public synchronized SSLContext getSslContext() throws IOException {
    if (sslContext == null) {
      sslContext = createSslContext();
    }
    return sslContext;
  }

  public SSLContext createSslContext() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, trustManagers, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context", e);
    }
  }
}
