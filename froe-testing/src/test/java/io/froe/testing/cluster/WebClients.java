package io.froe.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.Failures;
import io.froe.testing.compatibility.ClientTools;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the HTTP ports of nodes, directly or with the Chromium of {@code .ci/install-clients}. */
final class WebClients {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();

  private WebClients() {}

  static HttpResponse<String> fetchUrl(String url) throws IOException {
    return fetchUrl(CLIENT, url, "");
  }

  static HttpResponse<String> fetchUrl(HttpClient client, String url, String token)
      throws IOException {
    return Failures.joinFuture(
        client.sendAsync(
            HttpRequest.newBuilder(URI.create(url))
                .header("Authorization", "Bearer " + token)
                .build(),
            HttpResponse.BodyHandlers.ofString()));
  }

  /** Returns the page's DOM after its scripts have run. */
  static String renderPage(Path directory, String url) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                ClientTools.getTool("chromium").toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("browser"),
                "--virtual-time-budget=3500",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    return runProgram(command);
  }

  static String runProgram(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
    return output;
  }
}
