package io.froe.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that calls a running cluster. */
public final class ConnectionOptions {
  @Option(
      names = "--endpoint",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:FROE_ENDPOINT:-127.0.0.1:8086}",
      description =
          "One or more table servers, separated by commas (default: FROE_ENDPOINT, or else"
              + " 127.0.0.1:8086).")
  private String endpoints = "";

  @Mixin private SettingsOptions settings = new SettingsOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Timeout of each request, such as 30s.")
  private @Nullable Duration timeout;

  public List<String> getEndpoints() {
    List<HostAndPort> parsed = Setting.parseEndpoints(endpoints);
    checkArgument(!parsed.isEmpty(), "--endpoint is empty, expected HOST:PORT");
    return parsed.stream().map(HostAndPort::toString).toList();
  }

  public Settings readSettings() throws IOException {
    return settings.readSettings();
  }

  public Duration getTimeout(Duration defaultTimeout) {
    return timeout == null ? defaultTimeout : timeout;
  }
}
