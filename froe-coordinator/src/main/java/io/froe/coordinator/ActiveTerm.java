package io.froe.coordinator;

import io.froe.coordinator.admin.AdminHandlers;
import io.froe.coordinator.admin.BackupAdmin;
import io.froe.coordinator.admin.OperatorCommands;
import io.froe.coordinator.admin.RangeMaintenance;
import io.froe.coordinator.admin.ReplicationAdmin;
import io.froe.coordinator.admin.SchemaChanges;
import io.froe.coordinator.admin.StatusQueries;
import io.froe.coordinator.admin.StoreCommands;
import io.froe.coordinator.admin.TableAdmin;
import io.froe.coordinator.admin.TableSaver;
import io.froe.coordinator.assignment.Assigner;
import io.froe.coordinator.assignment.Balancer;
import io.froe.coordinator.assignment.LoadTracker;
import io.froe.coordinator.assignment.RangeOperations;
import io.froe.coordinator.assignment.RangeResizer;
import io.froe.coordinator.assignment.RecoveryAssigner;
import io.froe.coordinator.assignment.ServerPool;
import io.froe.coordinator.catalog.Catalog;
import io.froe.coordinator.catalog.WorkFailures;
import io.froe.coordinator.durability.ReplicaMonitor;
import io.froe.coordinator.gc.FileCollector;
import io.froe.coordinator.health.HealthMonitor;
import io.froe.coordinator.health.LockView;
import io.froe.coordinator.isolation.WorkIsolator;
import io.froe.coordinator.recovery.FailureTimes;
import io.froe.coordinator.recovery.RecoveryManager;
import io.froe.coordinator.recovery.RecoveryTimelines;
import io.froe.coordinator.recovery.ReplayPreparer;
import io.froe.coordinator.session.DeliveryMonitor;
import io.froe.coordinator.session.Publisher;
import io.froe.coordinator.session.ServerBarrier;
import io.froe.coordinator.session.ServerRequests;
import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.coordinator.session.SessionManager;
import io.froe.coordinator.store.CatalogLog;
import io.froe.coordinator.version.VersionFinalizer;
import io.froe.protocol.Heartbeat;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The entry points of one term. Everything behind them is built from the catalog alone. */
record ActiveTerm(ServerRequests serverRequests, AdminHandlers admin, HealthMonitor health) {
  /** Connects and starts the parts of a term. Runs on its event loop. */
  static ActiveTerm startTerm(
      ProcessResources process,
      CatalogLog log,
      Supplier<LockView> lockView,
      BooleanSupplier isElected) {
    Environment environment = process.environment();
    Settings settings = process.settings();
    Catalog catalog = log.getCatalog();

    SessionManager sessions = new SessionManager(environment, log);
    DeliveryMonitor deliveries =
        new DeliveryMonitor(log, settings.get(RuntimeSettings.HEARTBEAT_INTERVAL));
    Publisher publisher = new Publisher(environment, settings, log, sessions, deliveries);
    LoadTracker loads = new LoadTracker(environment, settings, catalog);
    ServerPool pool = new ServerPool(environment, settings, log, sessions);
    RangeOperations operations =
        new RangeOperations(environment, settings, log, sessions, publisher, loads);
    RecoveryAssigner recoveryAssigner =
        new RecoveryAssigner(environment, settings, log, pool, loads);
    Assigner assigner =
        new Assigner(
            environment,
            log,
            pool,
            rangeId ->
                operations.hasOperation(rangeId)
                    || recoveryAssigner.isWaiting(rangeId)
                    || WorkFailures.isRangeIsolated(catalog.getRange(rangeId)),
            recoveryAssigner::getWaitingRangeCount);
    WorkIsolator isolator = new WorkIsolator(environment, log, publisher::resendAssignment);
    Balancer balancer = new Balancer(environment, settings, log, pool, loads, operations);
    RangeResizer resizer =
        new RangeResizer(environment, settings, log, sessions, publisher, pool, loads, operations);
    FailureTimes failureTimes = new FailureTimes(environment, settings);
    RecoveryTimelines timelines =
        new RecoveryTimelines(environment, log, process.splitQueue(), loads, failureTimes);
    RecoveryManager recoveries =
        new RecoveryManager(
            environment,
            settings,
            log,
            process.sealer(),
            process.sealExecutor(),
            process.splitQueue(),
            new ReplayPreparer(catalog, pool, publisher, process.splitQueue()),
            recoveryAssigner,
            timelines);
    HealthMonitor health =
        new HealthMonitor(
            new HealthMonitor.Context(
                environment,
                settings,
                process.transport(),
                process.fileStore(),
                process.gcExecutor(),
                lockView,
                isElected),
            log,
            sessions,
            deliveries,
            recoveries,
            pool,
            balancer,
            loads);
    FileCollector collector =
        new FileCollector(environment, settings, process.fileStore(), log, process.gcExecutor());
    ServerBarrier barrier = new ServerBarrier(log, sessions, publisher);
    SchemaChanges schemaChanges = new SchemaChanges(environment, log, publisher, barrier);
    RangeMaintenance maintenance = new RangeMaintenance(process.transport(), log);
    TableSaver saver = new TableSaver(log, maintenance, publisher);
    TableAdmin tables = new TableAdmin(environment, settings, log, schemaChanges, publisher, saver);

    List.of(
            sessions,
            pool,
            deliveries,
            publisher,
            loads,
            operations,
            recoveryAssigner,
            timelines,
            isolator,
            recoveries,
            health,
            collector,
            barrier,
            maintenance)
        .forEach(catalog::addListener);
    List.of(deliveries, publisher, loads, failureTimes, pool, operations, barrier, health)
        .forEach(sessions::addListener);
    sessions.addListener(
        new SessionListener() {
          @Override
          public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
            isolator.recordHeartbeat(session.getIncarnation());
          }
        });
    recoveries.addLeaseExpiryListener(barrier::markLeaseExpired);
    health.addKillListener(isolator::recordKill);
    loads.addReportListener(timelines::examineRange);
    loads.addReportListener(resizer::examineRange);
    log.addBatchListener(operations::completeOperations);
    log.addBatchListener(assigner::assignRanges);
    log.addBatchListener(publisher::publishChanges);

    isolator.resumeIsolations();
    recoveries.resumeRecoveries();
    timelines.restoreTimelines();
    health.startChecks();

    publisher.startClockChecks();
    Runnable excludeStandbys = () -> publisher.setExcludedStandbys(pool.getDrainingServers());
    excludeStandbys.run();
    log.getLoop()
        .scheduleRepeatedly(settings.get(RuntimeSettings.HEARTBEAT_INTERVAL), excludeStandbys);
    log.getLoop()
        .scheduleRepeatedly(
            settings.get(RuntimeSettings.HEARTBEAT_INTERVAL),
            () -> deliveries.sendProbes(publisher));
    balancer.startRounds();
    collector.startScans();
    ReplicaMonitor replicas =
        new ReplicaMonitor(
            environment,
            process.fileStore(),
            log,
            process.durabilityExecutor(),
            process.verificationExecutor(),
            maintenance::flushServer);
    replicas.startScans();
    saver.startChecks();
    log.openBatch();

    String name = RuntimeSettings.getNodeName(settings);
    return new ActiveTerm(
        new ServerRequests(environment, settings, log, sessions, isolator),
        new AdminHandlers(
            log,
            new VersionFinalizer(
                environment,
                process.memberProber(),
                process.fileStore(),
                process.gcExecutor(),
                log,
                sessions,
                barrier),
            isolator,
            tables,
            new ReplicationAdmin(environment, settings, log, schemaChanges, publisher),
            new BackupAdmin(
                environment,
                settings,
                process.fileStore(),
                log,
                saver,
                publisher.getTime(),
                process.adminExecutor()),
            new StatusQueries(name, catalog, sessions, pool, loads, timelines, health),
            new OperatorCommands(settings, log, pool, operations, balancer, recoveries),
            maintenance,
            replicas,
            new StoreCommands(
                environment,
                process.fileStore(),
                log,
                recoveries,
                loads,
                barrier,
                process.adminExecutor())),
        health);
  }
}
