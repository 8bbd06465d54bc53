package io.froe.server;

import com.google.common.annotations.VisibleForTesting;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.routing.RoutingTable;
import io.froe.log.write.LogWriter;
import io.froe.metrics.IndexRepairer;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.AllocateIncarnationResponse;
import io.froe.protocol.CoordinatorServiceGrpc;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.ServerCondition;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.rollup.RollupHost;
import io.froe.rpc.server.ClusterTransport;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileEntry;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ScratchStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.runtime.lock.LockService;
import io.froe.runtime.memory.MemoryPool;
import io.froe.server.admin.AdminProxy;
import io.froe.server.admin.OperationsService;
import io.froe.server.admin.TableAdminService;
import io.froe.server.api.DataApi;
import io.froe.server.api.admission.RequestAdmission;
import io.froe.server.api.bigtable.UnsupportedCalls;
import io.froe.server.health.HealthReporter;
import io.froe.server.hosting.CommitClient;
import io.froe.server.hosting.CoordinatorLocator;
import io.froe.server.hosting.CoordinatorSession;
import io.froe.server.hosting.FenceWatchdog;
import io.froe.server.hosting.HostingSettings;
import io.froe.server.hosting.MonitoredScratchStore;
import io.froe.server.hosting.RangeHost;
import io.froe.server.hosting.RangeHosting;
import io.froe.server.hosting.WorkReporter;
import io.froe.server.recovery.RangeReplayer;
import io.froe.server.recovery.SplitWorker;
import io.froe.server.replication.ReplicationContext;
import io.froe.server.replication.ReplicationHost;
import io.froe.server.replication.ReplicationService;
import io.froe.server.rollup.HostedTargetRange;
import io.froe.server.routing.RelayTree;
import io.froe.server.scheduling.TrackedRequest;
import io.froe.server.standby.StandbyHosting;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.context.WorkTracker;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import io.grpc.ServerServiceDefinition;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts one incarnation of a table server, which runs until its process ends. */
public final class TableServer {
  private static final Logger logger = LoggerFactory.getLogger(TableServer.class);

  private final Environment environment;
  private final Settings settings;
  private final FileStore fileStore;
  private final MonitoredScratchStore scratchStore;
  private final LockService lockService;
  private final ClusterTransport transport;

  /** Not confined to this cluster. */
  private final Transport processTransport;

  private final CoordinatorLocator locator;
  private final CompletableFuture<DataAccess> dataAccess = new CompletableFuture<>();
  private volatile @Nullable RangeHost rangeHost;
  private volatile boolean isReady;
  private volatile boolean isStopping;
  private volatile String exitToken = "";
  private volatile BooleanSupplier isEvicted = () -> false;
  private volatile BooleanSupplier hasRanges = () -> false;
  private volatile Supplier<ServerCondition> condition = ServerCondition::getDefaultInstance;

  /** What a further API of this process needs to read and write the rows of any server. */
  public record DataAccess(
      Dispatcher dispatcher,
      MemoryPool memory,
      ClusterClock clock,
      Predicate<String> isTableSuspended,
      WorkTracker workTracker) {
    public TrackedRequest trackRequest(String detail) {
      return new TrackedRequest(workTracker, detail);
    }
  }

  private record Incarnation(long id, LogWriter log) {}

  private TableServer(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      ScratchStore scratchStore,
      LockService lockService,
      Transport transport) {
    this.environment = environment;
    this.settings = settings;
    this.fileStore = fileStore;
    this.scratchStore = new MonitoredScratchStore(environment, scratchStore);
    this.lockService = lockService;
    this.transport = new ClusterTransport(transport);
    processTransport = transport;
    locator = CoordinatorLocator.start(environment, settings, lockService, this.transport);
  }

  /** Returns at once. The server waits for a coordinator and the file store in the background. */
  public static TableServer start(
      Environment environment,
      Settings settings,
      FileStore fileStore,
      ScratchStore scratchStore,
      LockService lockService,
      Transport transport) {
    TableServer server =
        new TableServer(environment, settings, fileStore, scratchStore, lockService, transport);
    environment
        .createExecutor("startup", 1)
        .execute(
            () -> {
              try {
                server.startServices(server.createIncarnation());
              } catch (IOException e) {
                environment.halt(String.valueOf(e.getMessage()), e);
              }
            });
    return server;
  }

  /** Returns whether a coordinator has accepted the server, which then takes requests. */
  public boolean isReady() {
    return isReady;
  }

  /** Returns a future that completes when the server has an incarnation. */
  public CompletableFuture<DataAccess> getDataAccess() {
    return dataAccess;
  }

  /** Returns null until the server can host ranges. */
  @VisibleForTesting
  public @Nullable RangeHost findRangeHost() {
    return rangeHost;
  }

  /** Tells the coordinator that a closed port of this server is no partition. */
  public void markStopping() {
    isStopping = true;
  }

  /** Sets the secret with which another process may report the exit of this one. */
  public void setExitToken(String token) {
    exitToken = token;
  }

  /** Returns whether load balancers should use other servers, although this one answers. */
  public boolean isEvicted() {
    return isEvicted.getAsBoolean();
  }

  /** Returns what keeps this server from acknowledging writes, and the lag of its rollups. */
  public ServerCondition getCondition() {
    return condition.get();
  }

  /** Returns false if the server only forwards, as after a drain. */
  public boolean hasRanges() {
    return hasRanges.getAsBoolean();
  }

  /** Creates a log directory once. After any failure the next attempt has a new incarnation. */
  private Incarnation createIncarnation() throws IOException {
    while (true) {
      logger.info("Asking the coordinator for an incarnation");
      AllocateIncarnationResponse allocation =
          environment.await(
              locator.callUntilAnswered(
                  CoordinatorServiceGrpc.getAllocateIncarnationMethod(),
                  ProtocolVersion.INCARNATION_REQUEST));
      acceptClusterVersion(allocation);
      long id = allocation.getIncarnation();
      try {
        checkSharedFileStore(allocation);
        String logDirectory = StorePaths.getLogDirectory(id);
        fileStore.createDirectories(StorePaths.getDataDirectory(id));
        fileStore.createDirectories(logDirectory);
        return new Incarnation(
            id,
            LogWriter.create(
                environment,
                fileStore,
                settings,
                logDirectory,
                cause -> environment.halt("the log of incarnation=" + id + " is fenced", cause)));
      } catch (IOException e) {
        logger.warn("Cannot create the log of incarnation={}: {}", id, e.toString());
        environment.sleep(settings.get(HostingSettings.MAINTENANCE_RETRY_DELAY));
      }
    }
  }

  private void acceptClusterVersion(AllocateIncarnationResponse allocation) throws IOException {
    int version = allocation.getClusterVersion();
    Optional<String> mismatch =
        ProtocolVersion.findMismatch("this server", ProtocolVersion.SUPPORTED, version);
    if (mismatch.isPresent()) {
      throw new IOException(mismatch.get());
    }
    environment.getClusterVersion().acceptNumber(version);
  }

  /** A log that the coordinator cannot see could be neither fenced nor recovered. */
  private void checkSharedFileStore(AllocateIncarnationResponse allocation) throws IOException {
    if (fileStore.exists(allocation.getCatalogDirectory())) {
      return;
    }
    if (!fileStore.confirmExists(StorePaths.CLUSTER_ID_ROOT + "/" + transport.getClusterId())) {
      environment.halt(
          "the coordinator has clusterId=%s, but this server's file store has clusterIds=%s: store.root, store.namenodes and zookeeper.root must be the coordinator's"
              .formatted(
                  transport.getClusterId(),
                  fileStore.listIfPresent(StorePaths.CLUSTER_ID_ROOT).stream()
                      .map(FileEntry::name)
                      .toList()),
          null);
    }
    throw new FileNotFoundException(
        "the coordinator's directory=%s is missing: another coordinator takes over, or store.root is a copy of the cluster's root"
            .formatted(allocation.getCatalogDirectory()));
  }

  private void startServices(Incarnation incarnation) throws IOException {
    ServerAddress address =
        ServerAddress.newBuilder()
            .setIncarnation(incarnation.id())
            .setName(RuntimeSettings.getNodeName(settings))
            .setEndpoint(RuntimeSettings.getEndpoint(settings))
            .setRack(settings.get(RuntimeSettings.NODE_RACK))
            .build();
    CoordinatorSession session = new CoordinatorSession(environment, locator);
    CommitClient commits = new CommitClient(environment, locator, incarnation.id());
    RangeContext context =
        new RangeContext(
            environment,
            settings,
            fileStore,
            incarnation.log(),
            new BlockCache(environment, settings),
            commits);
    context.getTokenStamps().setClusterId(transport.getClusterId());
    SplitWorker worker =
        new SplitWorker(
            environment,
            settings,
            context.getMemoryPool(),
            fileStore,
            scratchStore,
            transport,
            session);

    StandbyStore standbyStore =
        new StandbyStore(environment, settings, context.getMemoryPool(), scratchStore);
    StandbyHosting standbys = new StandbyHosting(context, transport, address, standbyStore);
    RangeReplayer replayer = new RangeReplayer(context, transport, session, worker, standbyStore);
    RangeHosting hosting =
        new RangeHosting(
            environment,
            settings,
            address,
            session,
            commits,
            context,
            replayer,
            standbys,
            scratchStore);
    hasRanges = hosting::hasRanges;
    rangeHost = hosting;
    RoutingTable routingTable = new RoutingTable(environment.getClusterVersion());
    RelayTree.startLoading(environment, transport, locator, routingTable, address);
    AdminProxy adminProxy = new AdminProxy(locator);

    RequestAdmission admission = new RequestAdmission(environment, context.getMemoryPool());
    // The expiry of a large request is costly, and must not delay a heartbeat or a log sync.
    DataApi dataApi =
        DataApi.create(
            environment.withOwnTimer("request-timer"),
            settings,
            transport,
            routingTable,
            hosting,
            admission);
    List<ServerServiceDefinition> services = new ArrayList<>(dataApi.getServices());
    services.add(
        admission.guardAdminService(
            UnsupportedCalls.bindService(
                new TableAdminService(
                    adminProxy, dataApi.getRowDropper(), environment.getClusterVersion()))));
    services.add(admission.guardAdminService(adminProxy.createService()));
    services.add(admission.guardAdminService(OperationsService.createService(adminProxy)));
    ReplicationContext replication =
        new ReplicationContext(
            settings, hosting, dataApi.getReservedDispatcher(), locator, processTransport);
    ReplicationHost.start(replication, hosting::listRanges);
    services.add(
        admission.guardAdminService(
            new ReplicationService(replication, transport::getClusterId).bindService()));
    services.add(hosting.createMaintenanceService());
    services.add(HealthReporter.createPeerService(locator));
    services.add(standbys.createService());

    // The coordinator fences a registered server whose port refuses connections.
    transport.listen(address.getEndpoint(), services);
    lockService.holdServerLock(incarnation.id());
    FenceWatchdog.startChecks(environment, fileStore, incarnation.id());
    WorkReporter.startReports(
        environment, locator, session, context.getWorkTracker(), incarnation.id());
    HealthReporter health =
        new HealthReporter(
            environment,
            settings,
            transport,
            fileStore,
            address,
            locator,
            List.of(dataApi.getDispatcher(), dataApi.getReservedDispatcher()),
            incarnation.log(),
            context.getMemoryPool().getPacer(),
            dataApi::setEvicted);
    isEvicted = health::isEvicted;
    // A restarted server may still be evicted, and must not look ready until it knows.
    session.addConnectListener(() -> health.fetchVerdicts().thenRun(() -> isReady = true));
    CompletableFuture<Void> registration = new CompletableFuture<>();
    session.addConnectListener(() -> registration.complete(null));
    registration.thenRun(() -> commits.extendDirectoryCheck(settings, incarnation.log()));
    health.startReports(() -> exitToken, () -> isStopping);
    worker.start(address);
    dataAccess.complete(
        new DataAccess(
            dataApi.getReservedDispatcher(),
            context.getMemoryPool(),
            context.getClock(),
            name -> context.getSuspendedTableNames().contains(name),
            context.getWorkTracker()));
    IndexRepairer.start(
        environment,
        dataApi.getReservedDispatcher(),
        context.getMemoryPool(),
        tableId ->
            hosting.listRanges(tableId).stream()
                .anyMatch(range -> range.getDescriptor().getStartKey().isEmpty()),
        (update, timeout) ->
            locator.forwardCall(AdminServiceGrpc.getUpdateTableOptionsMethod(), update, timeout));
    RollupHost rollups =
        HostedTargetRange.startRollups(
            hosting,
            dataApi.getReservedDispatcher(),
            (request, timeout) ->
                locator.forwardCall(AdminServiceGrpc.getCreateTableMethod(), request, timeout));
    condition =
        () ->
            ServerCondition.newBuilder()
                .setLogStallMillis(incarnation.log().getStallDuration().toMillis())
                .setNameNodeSilenceMillis(incarnation.log().getNameNodeSilence().toMillis())
                .setOverload(hosting.isOverloaded() ? hosting.describeOverload() : "")
                .addAllRollups(rollups.listConditions())
                .build();
    hosting.start(routingTable::apply);
    logger.info(
        "{} listens at {} as incarnation={}",
        address.getName(),
        address.getEndpoint(),
        incarnation.id());
  }
}
