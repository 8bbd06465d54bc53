package io.froe.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import io.froe.bench.driver.EntryWriter;
import io.froe.bench.driver.TableDriver;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.client.FroeClient;
import io.froe.daemon.config.DaemonSettings;
import io.froe.protocol.RecoveryStatus;
import io.froe.runtime.RuntimeSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Froe cluster on this machine, with two coordinators. */
final class FroeCluster implements BenchCluster {
  private static final int METRICS_TIMEOUT_MILLIS = 2000;

  private final ClusterOptions options;
  private final RunDirectory runDirectory;
  private final LocalCluster cluster;
  private final FroeDriver driver;
  private final NameNodeProxies nameNodeProxies = new NameNodeProxies();
  private @Nullable FroeDriver googleClientDriver;

  FroeCluster(ClusterOptions options, ClusterOptions.Site site, Path directory) throws IOException {
    ClusterSpec.Builder spec =
        ClusterSpec.createBuilder(directory)
            .setBasePort(options.getBasePort(site))
            .setServerCount(options.serverCount)
            .setDataNodeCount(options.dataNodeCount)
            .setRackCount(options.rackCount)
            .setHighAvailability(options.isHighlyAvailable);
    int coreCount = options.coresPerServer;
    for (int index = 0; index < options.serverCount; index++) {
      String prefix = FroeDriver.getServerName(index) + ":";
      spec.putSetting(
          prefix + RuntimeSettings.SERVER_MEMORY.key(), Long.toString(options.getMemory(index)));
      if (coreCount > 0) {
        spec.putSetting(
            prefix + DaemonSettings.NODE_CPUS.key(),
            index * coreCount + "-" + ((index + 1) * coreCount - 1));
      }
    }
    if (options.hasNameNodeProxies) {
      nameNodeProxies.addToCluster(spec);
    }
    runDirectory =
        new RunDirectory(
            directory,
            site.resolveLogDirectory(options.logDirectory),
            () -> {
              if (ClusterSpec.isSavedIn(directory)) {
                try (LocalCluster running = LocalCluster.openCluster(directory)) {
                  running.stopCluster();
                }
              }
            });
    Map<String, String> settings = new HashMap<>(options.getSettings());
    String host = site.host();
    if (host != null) {
      settings.merge(
          DaemonSettings.JVM_OPTIONS.key(), site.jvmOption(), (first, last) -> first + " " + last);
    }
    cluster =
        LocalCluster.startCluster(
            spec.putSettings(settings).build(),
            host == null ? options.network : (role, index) -> host,
            options.getReleaseDirectory());
    this.options = options;
    driver = new FroeDriver(createClient(), TableDriver.TABLE_ID, options.cells.getLayout());
    driver.setHasChangeStream(options.hasChangeStream);
  }

  private FroeClient createClient() {
    return FroeClient.create(cluster.getServerEndpoints(), cluster.getSettings());
  }

  @Override
  public EntryWriter getEntryWriter(boolean usesGoogleClient) throws IOException {
    return usesGoogleClient ? getGoogleClientDriver() : driver;
  }

  @Override
  public FroeDriver getGoogleClientDriver() throws IOException {
    if (googleClientDriver == null) {
      GoogleClientDriver.checkEnvironment();
      googleClientDriver =
          GoogleClientDriver.createDriver(
              createClient(),
              cluster.getServerEndpoints().get(options.googleClientServerIndex),
              TableDriver.TABLE_ID,
              driver.layout);
    }
    return googleClientDriver;
  }

  @Override
  public TableDriver getDriver() {
    return driver;
  }

  @Override
  public List<String> getEndpoints() {
    return cluster.getServerEndpoints();
  }

  @Override
  public LocalCluster getLocalCluster() {
    return cluster;
  }

  @Override
  public List<TableDriver> openDrivers(int count) {
    return Stream.<TableDriver>generate(
            () ->
                new FroeDriver(
                    FroeClient.create(cluster.getServerEndpoints(), cluster.getSettings()),
                    TableDriver.TABLE_ID,
                    driver.layout))
        .limit(count)
        .toList();
  }

  @Override
  public List<Long> getProcessIds() {
    return cluster.getNodes().stream()
        .flatMap(node -> cluster.findProcess(node.name()).stream())
        .map(ProcessHandle::pid)
        .toList();
  }

  @Override
  public long getServerProcessId(int serverIndex) throws IOException {
    return getProcessId(FroeDriver.getServerName(serverIndex));
  }

  @Override
  public long getDataNodeProcessId(int dataNodeIndex) throws IOException {
    return getProcessId("datanode-" + dataNodeIndex);
  }

  @Override
  public long getActiveCoordinatorProcessId() throws IOException {
    return getProcessId(
        cluster
            .findActiveCoordinator()
            .orElseThrow(() -> new IOException("no coordinator is active"))
            .name());
  }

  @Override
  public Optional<RecoveryStatus> findRecovery(int serverIndex) {
    return driver.findRecovery(serverIndex);
  }

  @Override
  public Map<String, Double> readServerMetrics(int serverIndex) {
    String endpoint = cluster.getNode(FroeDriver.getServerName(serverIndex)).getHttpEndpoint();
    Map<String, Double> metrics = new HashMap<>();
    try {
      URLConnection connection =
          URI.create("http://" + endpoint + "/metrics").toURL().openConnection();
      connection.setReadTimeout(METRICS_TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
          int separator = line.lastIndexOf(' ');
          Double value =
              line.startsWith("#") ? null : Doubles.tryParse(line.substring(separator + 1));
          if (value != null) {
            metrics.put(line.substring(0, separator), value);
          }
        }
      }
    } catch (IOException ignored) {
      // A failed server reports nothing.
    }
    return metrics;
  }

  @Override
  public void delayNameNodeResponses(Duration delay) {
    nameNodeProxies.setResponseDelay(delay);
  }

  @Override
  public void close() throws IOException {
    if (googleClientDriver != null) {
      googleClientDriver.close();
    }
    driver.close();
    cluster.close();
    runDirectory.close();
    nameNodeProxies.close();
  }

  private long getProcessId(String name) throws IOException {
    return cluster
        .findProcess(name)
        .orElseThrow(() -> new IOException(name + " is not running"))
        .pid();
  }
}
