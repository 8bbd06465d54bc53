package io.froe.rpc.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.runtime.Settings;
import io.froe.transport.security.SecuritySettings;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The keys and the token with which a process calls others. Immutable. */
public class Credentials {
  public static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final char[] NO_PASSWORD = new char[0];

  protected final TrustManager[] trustManagers;
  protected final KeyManager[] keyManagers;
  private final String token;

  /** Reads the files that {@code settings} name, or throws {@link IllegalArgumentException}. */
  public Credentials(Settings settings) {
    String caFile = settings.get(SecuritySettings.CA_FILE);
    String certificateFile = settings.get(SecuritySettings.CERTIFICATE_FILE);
    String keyFile = settings.get(SecuritySettings.KEY_FILE);
    String acceptedTokensFile = settings.get(SecuritySettings.ACCEPTED_TOKENS_FILE);
    String tokenFile = settings.get(SecuritySettings.TOKEN_FILE);
    checkArgument(
        !caFile.isEmpty() || (certificateFile + keyFile + acceptedTokensFile + tokenFile).isEmpty(),
        "certificates and tokens need TLS: set security.ca-file");
    checkArgument(
        certificateFile.isEmpty() == keyFile.isEmpty(),
        "set both security.certificate-file and security.key-file, or neither");
    try {
      trustManagers = caFile.isEmpty() ? new TrustManager[0] : loadTrustManagers(caFile);
      keyManagers =
          keyFile.isEmpty() ? new KeyManager[0] : loadKeyManagers(certificateFile, keyFile);
      token = tokenFile.isEmpty() ? "" : Files.readString(Path.of(tokenFile)).strip();
    } catch (IOException | GeneralSecurityException e) {
      throw createLoadFailure(e);
    }
  }

  protected static IllegalArgumentException createLoadFailure(Exception cause) {
    return new IllegalArgumentException(
        "cannot load the files of the security settings: " + cause, cause);
  }

  /** Returns whether connections use TLS and callers need a role. */
  public boolean isEnabled() {
    return trustManagers.length > 0;
  }

  public ChannelCredentials createChannelCredentials() {
    if (!isEnabled()) {
      return InsecureChannelCredentials.create();
    }
    TlsChannelCredentials.Builder builder =
        TlsChannelCredentials.newBuilder().trustManager(trustManagers);
    return (keyManagers.length == 0 ? builder : builder.keyManager(keyManagers)).build();
  }

  public List<ClientInterceptor> createClientInterceptors() {
    if (token.isEmpty()) {
      return List.of();
    }
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + token);
    return List.of(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static TrustManager[] loadTrustManagers(String caFile)
      throws IOException, GeneralSecurityException {
    KeyStore store = createKeyStore();
    for (X509Certificate certificate : readCertificates(caFile)) {
      store.setCertificateEntry("ca-" + store.size(), certificate);
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    return factory.getTrustManagers();
  }

  private static KeyManager[] loadKeyManagers(String certificateFile, String keyFile)
      throws IOException, GeneralSecurityException {
    KeyStore store = createKeyStore();
    X509Certificate[] chain = readCertificates(certificateFile);
    try (InputStream input = Files.newInputStream(Path.of(keyFile))) {
      store.setKeyEntry("key", CertificateUtils.getPrivateKey(input), NO_PASSWORD, chain);
    } catch (GeneralSecurityException e) {
      throw new IOException(keyFile + " holds no unencrypted PKCS #8 key in PEM form", e);
    }
    KeyManagerFactory factory =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, NO_PASSWORD);
    return factory.getKeyManagers();
  }

  private static X509Certificate[] readCertificates(String file) throws IOException {
    try (InputStream input = Files.newInputStream(Path.of(file))) {
      X509Certificate[] certificates = CertificateUtils.getX509Certificates(input);
      checkArgument(certificates.length > 0, "%s holds no PEM certificate", file);
      return certificates;
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " holds no valid PEM certificate", e);
    }
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }
}
