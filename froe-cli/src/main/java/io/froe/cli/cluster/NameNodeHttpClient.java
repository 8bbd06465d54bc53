package io.froe.cli.cluster;

import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.authentication.client.AuthenticatedURL;
import org.apache.hadoop.security.authentication.client.AuthenticationException;

/** Reads from a NameNode's HTTP port, as Froe's Kerberos principal if it asks. Thread-safe. */
final class NameNodeHttpClient {
  private final Settings settings;
  private final int timeoutMillis;
  private boolean isLoggedIn;

  NameNodeHttpClient(Settings settings, Duration timeout) {
    this.settings = settings;
    timeoutMillis = (int) timeout.toMillis();
  }

  InputStream openPath(Node node, String path) throws IOException {
    URL url = URI.create("http://" + node.getHttpEndpoint() + path).toURL();
    HttpURLConnection connection =
        setTimeouts((HttpURLConnection) url.openConnection(Proxy.NO_PROXY));
    if (connection.getResponseCode() != HttpURLConnection.HTTP_UNAUTHORIZED) {
      return connection.getInputStream();
    }
    connection.disconnect();
    logInOnce();
    return SecurityUtil.doAsLoginUser(
        () -> {
          try {
            return new AuthenticatedURL(/* authenticator= */ null, this::setTimeouts)
                .openConnection(url, new AuthenticatedURL.Token())
                .getInputStream();
          } catch (AuthenticationException e) {
            throw new IOException("cannot authenticate to url=" + url, e);
          }
        });
  }

  private synchronized void logInOnce() throws IOException {
    if (!isLoggedIn) {
      HdfsFileStore.logInToKerberos(HdfsDefaults.createConfiguration(settings), settings);
      isLoggedIn = true;
    }
  }

  private HttpURLConnection setTimeouts(HttpURLConnection connection) {
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    return connection;
  }
}
