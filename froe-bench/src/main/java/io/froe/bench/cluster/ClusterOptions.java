package io.froe.bench.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.froe.bench.load.CellOptions;
import io.froe.bench.load.Progress;
import io.froe.bench.load.RowFormat;
import io.froe.cli.cluster.LocalNetwork;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Setting;
import io.froe.runtime.memory.MemorySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options that describe the cluster of a run. */
public final class ClusterOptions {
  private static final int DEFAULT_RANGES_PER_SERVER = 200;
  private static final int DEFAULT_HBASE_PORT = 11_000;

  private static final int SITE_PORT_COUNT = 1000;

  /** What distinguishes the clusters of one run. A null {@code host} is the loopback address. */
  record Site(@Nullable String host, String jvmOption, int portOffset) {
    @Nullable Path resolveLogDirectory(@Nullable Path parent) {
      return parent == null || host == null ? parent : parent.resolve(host);
    }
  }

  /** The store under test. */
  public enum StoreSystem {
    FROE,
    HBASE
  }

  @Option(names = "--system", description = "froe or hbase.")
  StoreSystem system = StoreSystem.FROE;

  @Option(
      names = "--dir",
      description = "Parent of the run's directory, which is deleted at the end.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-logs", description = "Copy the processes' logs to this directory.")
  @Nullable Path logDirectory;

  @Option(names = "--base-port", description = "First port; 0 selects free ports.")
  int basePort;

  @Option(names = "--servers", description = "Number of table servers.")
  int serverCount = 6;

  @Option(names = "--datanodes", description = "Number of DataNodes.")
  int dataNodeCount = 6;

  @Option(names = "--racks", description = "Number of racks.")
  int rackCount = 3;

  @Option(
      names = "--ha",
      description = "Run two NameNodes, three JournalNodes and three ZooKeeper servers.")
  boolean isHighlyAvailable;

  @Option(names = "--release", description = "Run the cluster from this installation of Froe.")
  @Nullable Path releaseDirectory;

  @Option(names = "--ranges", description = "Number of ranges; 0 is 200 for each server.")
  int rangeCount;

  @Mixin final CellOptions cells = new CellOptions();

  @Option(names = "--memory", description = "Heap of each server.")
  String memory = RuntimeSettings.SERVER_MEMORY.defaultValue();

  @Option(
      names = "--endpoints",
      split = ",",
      description =
          "Use a new table in a running Froe cluster whose servers are named server-0 and up."
              + " Give their number with --servers.")
  List<String> endpoints = new ArrayList<>();

  @Option(names = "--victims", description = "Number of servers, from the first, that fail.")
  int victimCount = 1;

  @Option(names = "--victim-memory", description = "Heap of those servers, if it differs.")
  @Nullable String victimMemory;

  @Option(names = "--change-stream", description = "Give Froe's table a change stream.")
  boolean hasChangeStream;

  @Option(names = "--cores-per-server", description = "Pin each Froe server to its own cores.")
  int coresPerServer;

  @Option(names = "--set", description = "A setting of the store: key=value. Repeatable.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--hbase-profile", description = "tuned or default.")
  String hbaseProfile = "tuned";

  @Option(names = "--hbase-kit", description = "The repository's peer-hbase directory.")
  Path peerDirectory = Path.of("peer-hbase");

  LocalNetwork network = LocalNetwork.LOOPBACK;
  int googleClientServerIndex;
  boolean hasNameNodeProxies;
  private OptionalInt victimRackIndex = OptionalInt.empty();
  private int siteCount;

  /** Starts a fresh cluster, and creates the table. */
  public BenchCluster startCluster(Progress progress) throws IOException {
    return startCluster(progress, RowFormat::createSplitKeys);
  }

  /** Starts a fresh cluster, and creates the table with the split keys for its range count. */
  public BenchCluster startCluster(Progress progress, IntFunction<List<byte[]>> createSplitKeys)
      throws IOException {
    checkArgument(rangeCount >= 0, "--ranges must not be negative, got %s", rangeCount);
    BenchCluster cluster =
        endpoints.isEmpty() ? startProcesses(progress) : new RunningCluster(this);
    progress.printStep("Creating a table with %,d ranges", getRangeCount());
    cluster.getDriver().createTable(createSplitKeys.apply(getRangeCount()));
    progress.printStep("Created the table");
    return cluster;
  }

  /** Starts a fresh cluster without a table. */
  public BenchCluster startProcesses(Progress progress) throws IOException {
    return startProcesses(progress, new Site(/* host= */ null, /* jvmOption= */ "", 0));
  }

  /** Starts one of several clusters, whose nodes have {@code host} as their name. */
  public BenchCluster startSite(Progress progress, String host, String jvmOption)
      throws IOException {
    return startProcesses(progress, new Site(host, jvmOption, SITE_PORT_COUNT * siteCount++));
  }

  private BenchCluster startProcesses(Progress progress, Site site) throws IOException {
    checkArgument(endpoints.isEmpty(), "this benchmark starts its own cluster; omit --endpoints");
    progress.printStep(
        "Starting %s: %d servers, %d DataNodes; changed settings: %s",
        getSystemName(), serverCount, dataNodeCount, settings);
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "froe-bench");
    return system == StoreSystem.FROE
        ? new FroeCluster(this, site, directory)
        : new HBaseCluster(this, site, directory);
  }

  /** Makes all servers of one rack the victims, in the place of {@code --victims}. */
  public void setVictimRack(int rackIndex) {
    checkArgument(rackCount >= 3, "--racks must be at least 3, got %s", rackCount);
    victimRackIndex = OptionalInt.of(rackIndex);
  }

  public boolean isVictim(int serverIndex) {
    return victimRackIndex.isPresent() ? isInVictimRack(serverIndex) : serverIndex < victimCount;
  }

  public List<Integer> listVictims() {
    return IntStream.range(0, serverCount).filter(this::isVictim).boxed().toList();
  }

  /** Returns the indexes of the DataNodes in the victims' rack, or else in the first one. */
  public List<Integer> listVictimRackDataNodes() {
    return IntStream.range(0, dataNodeCount).filter(this::isInVictimRack).boxed().toList();
  }

  private boolean isInVictimRack(int nodeIndex) {
    return nodeIndex % rackCount == victimRackIndex.orElse(0);
  }

  public void enableHighAvailability() {
    isHighlyAvailable = true;
  }

  /** Lets {@link BenchCluster#delayNameNodeResponses} take effect. */
  public void enableNameNodeProxies() {
    hasNameNodeProxies = true;
  }

  public boolean isHighlyAvailable() {
    return isHighlyAvailable;
  }

  public Optional<Path> getReleaseDirectory() {
    return Optional.ofNullable(releaseDirectory);
  }

  public void setNetwork(LocalNetwork hosts) {
    network = hosts;
  }

  /** Chooses the server to which Google's client connects. */
  public void setGoogleClientServer(int serverIndex) {
    googleClientServerIndex = serverIndex;
  }

  /** Sets a value for one store, unless the user has set that key. */
  public void addDefaultSetting(StoreSystem targetSystem, String key, String value) {
    if (system == targetSystem) {
      settings.putIfAbsent(key, value);
    }
  }

  /** Gives HBase what Froe has by default: several connections, and reads of local block files. */
  public void addReadDefaults() {
    addDefaultSetting(StoreSystem.HBASE, "hbase.client.ipc.pool.size", "4");
    addDefaultSetting(StoreSystem.HBASE, "dfs.client.read.shortcircuit", "true");
    addDefaultSetting(StoreSystem.HBASE, "dfs.client.use.legacy.blockreader.local", "true");
    addDefaultSetting(
        StoreSystem.HBASE, "dfs.block.local-path-access.user", System.getProperty("user.name"));
  }

  /** Sizes the block caches of all servers together, unless the user has set their size. */
  public void setDefaultCacheBytes(long totalBytes) {
    String fraction =
        String.format(
            Locale.ROOT, "%.6f", (double) totalBytes / serverCount / Setting.parseSize(memory));
    addDefaultSetting(StoreSystem.FROE, MemorySettings.CACHE_FRACTION.key(), fraction);
    addDefaultSetting(StoreSystem.HBASE, "hfile.block.cache.size", fraction);
  }

  public boolean isSystem(StoreSystem candidate) {
    return system == candidate;
  }

  public String getSystemName() {
    return Ascii.toLowerCase(system.name());
  }

  public int getServerCount() {
    return serverCount;
  }

  public int getRangeCount() {
    return rangeCount > 0 ? rangeCount : DEFAULT_RANGES_PER_SERVER * serverCount;
  }

  int getBasePort(Site site) {
    int port = basePort == 0 && system == StoreSystem.HBASE ? DEFAULT_HBASE_PORT : basePort;
    return port == 0 ? 0 : port + site.portOffset;
  }

  long getMemory(int serverIndex) {
    return Setting.parseSize(isVictim(serverIndex) && victimMemory != null ? victimMemory : memory);
  }

  Map<String, String> getSettings() {
    return settings;
  }
}
