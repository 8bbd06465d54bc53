package io.froe.hdfs;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.collect.Comparators;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.hdfs.client.DataNodeRegistry;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsSegmentMetadata;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.hdfs.client.StockDaemonDetector;
import io.froe.hdfs.config.HdfsDaemonSettings;
import io.froe.hdfs.datanode.ClosedReplicaScanner;
import io.froe.hdfs.datanode.DataDirectories;
import io.froe.hdfs.datanode.DataNodeExtensionService;
import io.froe.hdfs.datanode.DataNodeServiceHost;
import io.froe.hdfs.datanode.DeclaredDiskGuard;
import io.froe.hdfs.datanode.DiskRollbackGuard;
import io.froe.hdfs.datanode.GuardedDatasetFactory;
import io.froe.hdfs.datanode.MountGuard;
import io.froe.hdfs.datanode.ReplicaLossCheck;
import io.froe.hdfs.datanode.SmallBlockVolumePolicy;
import io.froe.hdfs.datanode.StartupPort;
import io.froe.hdfs.datanode.VolumeMonitor;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.hdfs.failover.EpochMonitor;
import io.froe.hdfs.failover.FailoverController;
import io.froe.hdfs.journalnode.CommitBarrier;
import io.froe.hdfs.journalnode.CommitRecord;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.hdfs.journalnode.JournalServer;
import io.froe.hdfs.journalnode.OutageCheckpointer;
import io.froe.hdfs.journalnode.WriterNote;
import io.froe.hdfs.journalnode.WriterReporter;
import io.froe.hdfs.namenode.CallPriorities;
import io.froe.hdfs.namenode.CorrelatedFailureMonitor;
import io.froe.hdfs.namenode.CorruptReplicaRemover;
import io.froe.hdfs.namenode.DeclaredNodeFilter;
import io.froe.hdfs.namenode.ExcludedHosts;
import io.froe.hdfs.namenode.GuardedNameNode;
import io.froe.hdfs.namenode.JournalIds;
import io.froe.hdfs.namenode.JournalRejoiner;
import io.froe.hdfs.namenode.LeaseExpiry;
import io.froe.hdfs.namenode.MetadataSyncer;
import io.froe.hdfs.namenode.NameDirectories;
import io.froe.hdfs.namenode.RackMapping;
import io.froe.hdfs.namenode.RackMonitor;
import io.froe.hdfs.namenode.RackPlacementPolicy;
import io.froe.hdfs.namenode.ScheduledBlockCleaner;
import io.froe.hdfs.namenode.StaleSegments;
import io.froe.hdfs.security.HdfsAuthorization;
import io.froe.hdfs.security.WebPageFilter;
import io.froe.hdfs.version.DataNodeVersions;
import io.froe.hdfs.version.NameNodeVersionService;
import io.froe.hdfs.version.StoredVersion;
import io.froe.log.WriterTimeLimit;
import io.froe.log.seal.LogSealer;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.process.DirectoryLocks;
import io.froe.runtime.process.Polling;
import io.froe.runtime.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.ha.BootstrapStandby;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;
import org.apache.hadoop.security.HadoopKerberosName;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an HDFS daemon with the settings of {@link HdfsDefaults}. Each method blocks. */
public final class HdfsDaemons {
  private static final Logger logger = LoggerFactory.getLogger(HdfsDaemons.class);
  private static final Duration PEER_REPORT_INTERVAL = Duration.ofSeconds(10);
  private static final long LIVENESS_INTERVAL_MILLIS = 1000;
  private static final Duration FORMAT_RETRY_DELAY = Duration.ofMillis(500);

  private final Settings settings;
  private final Configuration configuration;
  private final List<HostAndPort> nameNodes;
  private final List<HostAndPort> journalNodes;
  private final List<JournalNodeClient> journalClients;
  private final Path directory;

  private HdfsDaemons(Settings settings) {
    this.settings = settings;
    configuration = HdfsDefaults.createConfiguration(settings);
    HadoopInternals.resolveMembers();
    nameNodes =
        HdfsDefaults.getNameNodeAddresses(settings).stream().map(HostAndPort::fromString).toList();
    journalNodes = settings.get(HdfsDaemonSettings.JOURNAL_ENDPOINTS);
    journalClients = JournalNodeClient.createClients(journalNodes, configuration);
    directory = Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY)).toAbsolutePath();
    checkArgument(
        !directory.toString().contains(",") && !directory.toString().contains("${"),
        "%s=%s contains ',' or '${', which HDFS reads as a list or a variable",
        RuntimeSettings.NODE_DIRECTORY.key(),
        directory);
    setDefault("hadoop.tmp.dir", directory.resolve("tmp").toString());
    setDefault("hadoop.prometheus.endpoint.enabled", "true");
  }

  public static void runNameNode(Settings settings) throws Exception {
    new HdfsDaemons(settings).startNameNode().join();
  }

  public static void runDataNode(Settings settings) throws Exception {
    new HdfsDaemons(settings).serveBlocks();
  }

  public static void runJournalNode(Settings settings) throws Exception {
    new HdfsDaemons(settings).serveJournal();
  }

  private NameNode startNameNode() throws IOException {
    int index = nameNodes.indexOf(HostAndPort.fromString(formatAddress(0)));
    checkArgument(
        index >= 0,
        "node.host:node.port=%s is not among %s=%s",
        formatAddress(0),
        HdfsSettings.NAMENODES.key(),
        nameNodes);
    Path nameDirectory = Files.createDirectories(directory).resolve("name");
    setDefault("dfs.namenode.name.dir", nameDirectory.toUri().toString());
    setDefault("dfs.namenode.http-address", formatAddress(RuntimeSettings.HTTP_PORT_OFFSET));
    setDefault("dfs.namenode.datanode.registration.ip-hostname-check", "false");
    setDefault("dfs.block.replicator.classname", RackPlacementPolicy.class.getName());
    CallPriorities.getDefaults(settings.get(RuntimeSettings.NODE_PORT)).forEach(this::setDefault);
    StockDaemonDetector.markNameNode(configuration);
    // A format fails instead of erasing a directory or a journal that holds data.
    configuration.set("dfs.reformat.disabled", "true");
    Map<String, String> racksByHost = settings.get(HdfsDaemonSettings.RACKS_BY_HOST);
    if (!racksByHost.isEmpty()) {
      setDefault("net.topology.node.switch.mapping.impl", RackMapping.class.getName());
      setDefault(
          RackMapping.CONFIGURATION_KEY,
          Joiner.on(',').withKeyValueSeparator('=').join(racksByHost));
    }
    NameDirectories directories =
        new NameDirectories(
            FSNamesystem.getNamespaceDirs(configuration).stream().map(Path::of).toList());
    directories.discardDamagedImages(/* hasJournalNodes= */ nameNodes.size() > 1);
    // A format registers some of the metrics sources that the NameNode then registers again.
    DefaultMetricsSystem.setMiniClusterMode(!directories.isFormatted());
    DefaultMetricsSystem.initialize("NameNode");
    configureAccess("namenode", settings.get(RuntimeSettings.NODE_HOST));
    boolean acceptsOldDisk = settings.get(HdfsDaemonSettings.ACCEPT_OLD_DISK);
    if (!directories.isFormatted()) {
      CommitRecord.deleteRecord(directory);
    }
    if (nameNodes.size() > 1) {
      configureHighAvailability(index);
      WriterNote note =
          new WriterNote(
              Path.of(settings.get(HdfsDaemonSettings.SYNCED_LENGTH_DIRECTORY)), directory);
      ReportingJournalManager.installListener(configuration, note);
      CommitBarrier barrier =
          new CommitBarrier(
              new CommitRecord(directory, directories::readClusterId),
              journalNodes.size(),
              Executors.newSingleThreadExecutor(
                  new ThreadFactoryBuilder()
                      .setDaemon(true)
                      .setNameFormat("froe-commit-record")
                      .build()),
              CommitBarrier.STORE_TIMEOUT);
      ReportingJournalManager.installBarrier(barrier);
      WriterReporter reporter =
          new WriterReporter(
              note,
              barrier,
              directories::findCheckpointTransactionId,
              index,
              nameNodes.size(),
              journalClients);
      reporter.startReporting();
      reporter.awaitCompleteJournal();
      while (!directories.isFormatted()) {
        initializePairMember(index, directories);
      }
      directories.markSharedEdits();
    } else if (directories.isFormatted()) {
      directories.checkLocalEdits(acceptsOldDisk);
      if (acceptsOldDisk) {
        CommitRecord.deleteRecord(directory);
        awaitDirectoryCheckExpiry();
      }
    } else {
      NameNode.format(new Configuration(configuration));
      logger.info("Formatted a new file system in {}", directories.roots());
    }
    // The first image must be durable before the first edit is.
    new MetadataSyncer(directories.roots()).startSyncing();
    setDefault(ExcludedHosts.FILE_KEY, directory.resolve("excluded-hosts").toString());
    ExcludedHosts excludedHosts = new ExcludedHosts(configuration);
    String initialExclusions = excludedHosts.readContent();
    configuration.setBoolean(HdfsDaemonSettings.ACCEPT_OLD_DISK.key(), acceptsOldDisk);
    NameNodeVersionService.configureService(configuration, settings, getNodeUsers());
    GuardedNameNode nameNode = new GuardedNameNode(new Configuration(configuration));
    LeaseExpiry.disableExpiry(nameNode.getNamesystem());
    excludedHosts.startWatching(nameNode, initialExclusions);
    new ScheduledBlockCleaner(nameNode.getNamesystem().getBlockManager().getDatanodeManager())
        .startCleaning();
    new CorruptReplicaRemover(nameNode, configuration).startRemoving();
    new RackMonitor(nameNode.getNamesystem(), settings.get(HdfsSettings.DATA_BLOCK_SIZE))
        .startMonitoring();
    DeclaredNodeFilter.startRemoving(nameNode);
    new CorrelatedFailureMonitor(nameNode)
        .startMonitoring(settings.get(HdfsDaemonSettings.CORRELATED_FAILURE_TIMEOUT));
    if (nameNodes.size() > 1) {
      new FailoverController(settings, configuration, nameNode).startSupervisor();
      new JournalRejoiner(nameNode, journalClients).startRejoining();
      new OutageCheckpointer(nameNode.getNamesystem(), journalClients).startMonitoring();
      journalClients.forEach(client -> new EpochMonitor(nameNode, client).startMonitoring());
    }
    return nameNode;
  }

  /** Afterwards no earlier writer acknowledges a sync before it has read the restore marker. */
  private void awaitDirectoryCheckExpiry() {
    Duration delay =
        Comparators.max(
            settings.get(HdfsDaemonSettings.OLD_DISK_DELAY),
            LogSealer.addClockMargin(WriterTimeLimit.INITIAL));
    logger.warn(
        "{}=true: waiting {} s until no running server acknowledges writes",
        HdfsDaemonSettings.ACCEPT_OLD_DISK.key(),
        delay.toSeconds());
    Uninterruptibles.sleepUninterruptibly(delay);
  }

  private void configureHighAvailability(int ownIndex) {
    checkArgument(
        journalNodes.size() >= 3,
        "%s names %s JournalNodes, expected at least 3 for several NameNodes",
        HdfsDaemonSettings.JOURNAL_ENDPOINTS.key(),
        journalNodes.size());
    String service = configuration.get("dfs.nameservices");
    String[] ids = configuration.getTrimmedStrings("dfs.ha.namenodes." + service);
    for (int index = 0; index < ids.length; index++) {
      HostAndPort address = nameNodes.get(index);
      String suffix = "." + service + "." + ids[index];
      setDefault(
          "dfs.namenode.http-address" + suffix,
          address.getHost() + ":" + (address.getPort() + RuntimeSettings.HTTP_PORT_OFFSET));
      setDefault("dfs.ha.zkfc.port" + suffix, Integer.toString(address.getPort() + 2));
    }
    setDefault("dfs.nameservice.id", service);
    setDefault("dfs.ha.namenode.id", ids[ownIndex]);
    String journalUri = "qjournal://" + Joiner.on(';').join(journalNodes) + "/" + service;
    setDefault("dfs.namenode.shared.edits.dir", journalUri);
    // Every edit would wait for the local disk, for a second copy on a JournalNode's host.
    if (journalNodes.stream()
        .anyMatch(node -> node.getHost().equals(nameNodes.get(ownIndex).getHost()))) {
      setDefault("dfs.namenode.edits.dir", configuration.get("dfs.namenode.shared.edits.dir"));
    }
    FailoverController.getDefaults(settings).forEach(this::setDefault);
  }

  /** Formats a new file system on the first NameNode, or else copies the other NameNode's image. */
  private void initializePairMember(int index, NameDirectories directories) throws IOException {
    try {
      if (index == 0 && journalClients.stream().allMatch(JournalNodeClient::isVoting)) {
        NameNode.format(new Configuration(configuration));
      }
      if (!directories.isFormatted() && nameNodes.stream().anyMatch(Ports::isListening)) {
        BootstrapStandby.run(
            new String[] {"-nonInteractive", "-skipSharedEditsCheck"},
            new Configuration(configuration));
      }
    } catch (IOException e) {
      logger.warn("Cannot initialize {} yet: {}", directories.roots(), e.toString());
    }
    // A failed download leaves a VERSION file without an image.
    directories.discardDamagedImages(/* hasJournalNodes= */ true);
    if (!directories.isFormatted()) {
      Uninterruptibles.sleepUninterruptibly(FORMAT_RETRY_DELAY);
    }
  }

  private void serveBlocks() throws IOException, InterruptedException {
    String hostName = settings.get(HdfsDaemonSettings.DATANODE_HOST_NAME);
    setDefault(
        "dfs.datanode.hostname",
        hostName.isEmpty() ? settings.get(RuntimeSettings.NODE_HOST) : hostName);
    // Unlike the NameNode, the DataNode does not decode the escapes of a URI.
    setDefault("dfs.datanode.data.dir", directory.resolve("blocks").toString());
    setDefault(
        "dfs.datanode.fsdataset.volume.choosing.policy", SmallBlockVolumePolicy.class.getName());
    setDefault("dfs.datanode.fsdataset.factory", GuardedDatasetFactory.class.getName());
    setDefault(
        GuardedDatasetFactory.SYNCED_LENGTH_DIRECTORY,
        settings.get(HdfsDaemonSettings.SYNCED_LENGTH_DIRECTORY));
    setDefault(
        GuardedDatasetFactory.TRUSTS_UNVERIFIED_REPLICAS,
        settings.get(HdfsDaemonSettings.TRUST_UNVERIFIED_REPLICAS).toString());
    setDefault(
        GuardedDatasetFactory.DELETION_PERIOD_MILLIS,
        Long.toString(settings.get(HdfsDaemonSettings.DELETION_PERIOD).toMillis()));
    // Calls that wait for a stalled disk must leave handlers for pings.
    setDefault("dfs.datanode.handler.count", "32");
    setDefault("dfs.datanode.address", formatAddress(0));
    setDefault("dfs.datanode.http.address", formatAddress(RuntimeSettings.HTTP_PORT_OFFSET));
    setDefault("dfs.datanode.ipc.address", formatAddress(2));

    Files.createDirectories(directory);
    StartupPort startupPort =
        new StartupPort(
            settings.get(RuntimeSettings.NODE_HOST),
            settings.get(RuntimeSettings.NODE_PORT) + HdfsSegmentMetadata.PORT_OFFSET);
    DefaultMetricsSystem.initialize("DataNode");
    // A DataNode that finds no NameNode sleeps for 5 s before its next attempt.
    awaitPeers("NameNodes", nameNodes, Ports::isListening, 1);
    configureAccess("datanode", configuration.get("dfs.datanode.hostname"));
    Configuration clientConfiguration = HdfsDefaults.createClientConfiguration(settings);
    DFSClient client =
        new DFSClient(FileSystem.getDefaultUri(clientConfiguration), clientConfiguration);
    DataNodeRegistry registry = new DataNodeRegistry(client);
    MountGuard mountGuard = MountGuard.createGuard(client, configuration);
    DataDirectories blockDirectories = DataDirectories.openDirectories(configuration, mountGuard);
    mountGuard.startPublishing();
    DeclaredDiskGuard declarationGuard = new DeclaredDiskGuard(registry, blockDirectories.paths());
    declarationGuard.setAsideDeclaredDisks();
    mountGuard.checkLocationsUnchanged();
    DiskRollbackGuard.protectDirectories(
        settings,
        blockDirectories.paths(),
        DataDirectories.resolveAddress(configuration),
        DataDirectories.resolveHost(configuration));
    new MetadataSyncer(blockDirectories.paths()).startSyncing();
    DataNodeVersions.stateVersions();
    mountGuard.checkLocationsUnchanged();
    DataNode dataNode = DataNode.instantiateDataNode(new String[0], configuration);
    ReplicaLossCheck lossCheck = new ReplicaLossCheck(dataNode, blockDirectories);
    boolean isGuarded =
        FsDatasetSpi.Factory.getFactory(configuration) instanceof GuardedDatasetFactory;
    if (isGuarded) {
      DataNodeExtensionService.registerService(
          dataNode,
          lossCheck,
          ClosedReplicaScanner.startScanner(dataNode, settings),
          getNodeUsers());
    }
    startupPort.close();
    dataNode.runDatanodeDaemon();
    if (isGuarded) {
      DataNodeServiceHost.startService(settings, dataNode, lossCheck);
    }
    declarationGuard.startChecks(dataNode);
    VolumeMonitor volumeMonitor = new VolumeMonitor(dataNode, mountGuard);
    volumeMonitor.startMonitoring();
    boolean isStarted = false;
    while (dataNode.isDatanodeUp()) {
      // HDFS formats in another thread, after its handshake with a NameNode.
      if (!isStarted) {
        isStarted = dataNode.isDatanodeFullyStarted();
        mountGuard.checkLocationsUnchanged();
      }
      declarationGuard.checkNotDeclared();
      volumeMonitor.checkEnoughVolumes();
      Thread.sleep(LIVENESS_INTERVAL_MILLIS);
    }
  }

  /** Returns the short user names of the HDFS daemons, and of the servers and coordinators. */
  private Set<String> getNodeUsers() throws IOException {
    Set<String> users = new HashSet<>();
    users.add(UserGroupInformation.getLoginUser().getShortUserName());
    for (String principal : HdfsAuthorization.listPrincipals(settings, configuration)) {
      users.add(new HadoopKerberosName(principal).getShortName());
    }
    return users;
  }

  private void serveJournal() throws IOException, InterruptedException {
    checkArgument(
        !journalNodes.isEmpty(),
        "%s is empty, expected the host:port of every JournalNode",
        HdfsDaemonSettings.JOURNAL_ENDPOINTS.key());
    setDefault("dfs.journalnode.edits.dir", directory.resolve("journal").toString());
    setDefault("dfs.journalnode.rpc-address", formatAddress(0));
    setDefault("dfs.journalnode.http-address", formatAddress(RuntimeSettings.HTTP_PORT_OFFSET));
    if (nameNodes.size() > 1) {
      // The other JournalNodes supply the segments that this one missed.
      setDefault(
          "dfs.namenode.shared.edits.dir",
          "qjournal://"
              + Joiner.on(';').join(journalNodes)
              + "/"
              + configuration.get("dfs.nameservices"));
    }
    Path journalDirectory = Path.of(configuration.get("dfs.journalnode.edits.dir"));
    // HDFS takes its own lock only after Froe's checks and repairs of this directory.
    DirectoryLocks.lockDirectory(journalDirectory, "journalnode");
    new MetadataSyncer(List.of(journalDirectory)).startSyncing();
    configureAccess("journalnode", settings.get(RuntimeSettings.NODE_HOST));
    String journalId = JournalIds.resolveId(configuration, journalDirectory);
    JournalServer server =
        new JournalServer(
            configuration,
            new StoredVersion(directory, "journalnode"),
            journalDirectory,
            journalId,
            Path.of(settings.get(HdfsDaemonSettings.SYNCED_LENGTH_DIRECTORY)),
            journalClients,
            settings.get(HdfsDaemonSettings.TRUST_UNVERIFIED_JOURNAL));
    server.startVoting(getNodeUsers());
    Path segmentDirectory = journalDirectory.resolve(journalId).resolve("current");
    while (!server.isStopped()) {
      StaleSegments.renameSegments(segmentDirectory.toFile());
      Thread.sleep(LIVENESS_INTERVAL_MILLIS);
    }
  }

  /**
   * Logs in to Kerberos before the start of the daemon, whose own login would miss the pass-through
   * settings.
   */
  private void configureAccess(String role, String hostName) throws IOException {
    UserGroupInformation.setConfiguration(configuration);
    SecurityUtil.login(
        configuration,
        "dfs." + role + ".keytab.file",
        "dfs." + role + ".kerberos.principal",
        hostName);
    HdfsAuthorization.restrictAccess(
        settings, configuration, "dfs." + role + ".keytab.file", this::setDefault);
    WebPageFilter.installFilter(settings, configuration);
  }

  private static <T> void awaitPeers(
      String description, List<T> peers, Predicate<T> isReady, int requiredCount)
      throws IOException {
    while (!Polling.pollUntil(
        PEER_REPORT_INTERVAL,
        () -> peers.stream().filter(isReady).limit(requiredCount).count() >= requiredCount)) {
      logger.warn("Waiting until {} of the {} {} are ready", requiredCount, description, peers);
    }
  }

  private String formatAddress(int portOffset) {
    return HostAndPort.fromParts(
            settings.get(RuntimeSettings.NODE_HOST),
            settings.get(RuntimeSettings.NODE_PORT) + portOffset)
        .toString();
  }

  /** Sets a Hadoop key, unless a pass-through setting has set it. */
  private void setDefault(String key, String value) {
    if (!settings.getExplicitValues().containsKey(HdfsSettings.PASS_THROUGH_PREFIX + key)) {
      configuration.set(key, value);
    }
  }
}
