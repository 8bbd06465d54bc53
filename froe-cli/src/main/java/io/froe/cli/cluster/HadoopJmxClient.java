package io.froe.cli.cluster;

import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.authentication.client.AuthenticatedURL;
import org.apache.hadoop.security.authentication.client.AuthenticationException;

/** Reads the MBeans of an HDFS daemon, as Froe's Kerberos principal if it asks. Thread-safe. */
public final class HadoopJmxClient {
  private final Settings settings;
  private final int timeoutMillis;
  private boolean isLoggedIn;

  public HadoopJmxClient(Settings settings, Duration timeout) {
    this.settings = settings;
    timeoutMillis = (int) timeout.toMillis();
  }

  /** Returns nothing if the daemon does not answer, or has not registered {@code bean} yet. */
  public Optional<String> readAttribute(Node node, String bean, String attribute) {
    String path = "/jmx?get=" + bean + "::" + attribute;
    try (Reader reader = new InputStreamReader(openPath(node, path), StandardCharsets.UTF_8)) {
      return JsonParser.parseReader(reader)
          .getAsJsonObject()
          .getAsJsonArray("beans")
          .asList()
          .stream()
          .findFirst()
          .map(element -> element.getAsJsonObject().get(attribute))
          .filter(JsonElement::isJsonPrimitive)
          .map(JsonElement::getAsString);
    } catch (IOException | JsonParseException | IllegalStateException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns whether {@code node} exports {@code gauge} as NaN. False if it needs TLS or a token.
   */
  public boolean isGaugeUnknown(Node node, String gauge) {
    try (InputStream input = openConnection(createUrl(node, "/metrics")).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .anyMatch(line -> line.startsWith(gauge) && line.endsWith(" NaN"));
    } catch (IOException e) {
      return false;
    }
  }

  private static URL createUrl(Node node, String path) throws IOException {
    return URI.create("http://" + node.getHttpEndpoint() + path).toURL();
  }

  private HttpURLConnection openConnection(URL url) throws IOException {
    return setTimeouts((HttpURLConnection) url.openConnection(Proxy.NO_PROXY));
  }

  private InputStream openPath(Node node, String path) throws IOException {
    URL url = createUrl(node, path);
    HttpURLConnection connection = openConnection(url);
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
