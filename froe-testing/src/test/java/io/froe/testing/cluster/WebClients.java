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
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.remote.RemoteWebDriver;
import org.openqa.selenium.remote.service.DriverCommandExecutor;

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
    List<String> command = new ArrayList<>(List.of(ClientTools.getTool("chromium").toString()));
    command.addAll(listBrowserArguments(directory));
    command.addAll(List.of("--virtual-time-budget=3500", "--dump-dom", url));
    return runProgram(command);
  }

  /** Starts a browser for interactive tests. The caller must quit it. */
  static RemoteWebDriver startBrowser(Path directory) {
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(ClientTools.getTool("chromedriver").toFile())
            .build();
    return new RemoteWebDriver(
        new DriverCommandExecutor(service),
        new ChromeOptions()
            .setBinary(ClientTools.getTool("chromium").toFile())
            .addArguments(listBrowserArguments(directory)));
  }

  private static List<String> listBrowserArguments(Path directory) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("browser")));
    if (System.getProperty("user.name").equals("root")) {
      arguments.add("--no-sandbox");
    }
    return arguments;
  }

  static String runProgram(List<String> command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
    return output;
  }
}
