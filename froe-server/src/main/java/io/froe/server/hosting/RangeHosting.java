package io.froe.server.hosting;

import com.google.protobuf.ByteString;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Registration;
import io.froe.protocol.RoutingUpdate;
import io.froe.protocol.ServerAddress;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.row.TableSchema;
import io.grpc.ServerServiceDefinition;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the parts of this package, which all run on one event thread. */
public final class RangeHosting implements RangeHost {
  private final Environment environment;
  private final Settings settings;
  private final ServerAddress address;
  private final CoordinatorSession session;
  private final Executor eventThread;
  private final RangeContext context;
  private final Replayer replayer;
  private final Standbys standbys;
  private final HostedRanges ranges = new HostedRanges();
  private final MaintenanceScheduler scheduler;
  private final WriteThrottle throttle;
  private final HeartbeatSender heartbeats;
  private final AssignmentApplier applier;
  private final AssignmentWaiters assignmentWaiters;
  private CompletableFuture<Void> earlierMessages = CompletableFuture.completedFuture(null);
  private boolean isUpdateQueued;

  public RangeHosting(
      Environment environment,
      Settings settings,
      ServerAddress address,
      CoordinatorSession session,
      CommitClient commits,
      RangeContext context,
      Replayer replayer,
      Standbys standbys,
      MonitoredScratchStore scratchStore) {
    this.environment = environment;
    this.settings = settings;
    this.address = address;
    this.session = session;
    this.context = context;
    this.replayer = replayer;
    this.standbys = standbys;
    eventThread = session.getEventThread();
    assignmentWaiters = new AssignmentWaiters(environment);
    LogBacklog backlog =
        new LogBacklog(environment, settings, eventThread, context.getLog(), commits);
    scheduler =
        new MaintenanceScheduler(
            environment, settings, eventThread, ranges, context, backlog, standbys);
    throttle = new WriteThrottle(environment, settings, context, backlog, scheduler);
    heartbeats =
        new HeartbeatSender(
            environment,
            settings,
            session,
            ranges,
            context,
            replayer,
            standbys,
            commits,
            backlog,
            scratchStore);
    applier =
        new AssignmentApplier(
            environment,
            settings,
            eventThread,
            ranges,
            context,
            replayer,
            standbys,
            this::queueUpdate);
    Gauge.builder("froe.server.backlog.bytes", backlog::getBacklogBytes)
        .register(environment.getMeterRegistry());
    Gauge.builder("froe.server.overloaded", () -> throttle.isOverloaded() ? 1 : 0)
        .register(environment.getMeterRegistry());
  }

  public boolean hasRanges() {
    return ranges.hasOpenRanges();
  }

  /** Returns the assigned ranges of a table in key order, in whatever state they are. */
  public List<Range> listRanges(long tableId) {
    return ranges.listRanges(tableId);
  }

  public ServerServiceDefinition createMaintenanceService() {
    return new MaintenanceHandler(environment, settings, eventThread, ranges).bindService();
  }

  /**
   * Registers with the coordinator. Routes reach {@code routingListener} after their ranges open.
   */
  public void start(Consumer<RoutingUpdate> routingListener) {
    standbys.start(() -> eventThread.execute(this::queueUpdate));
    session.addConnectListener(
        () -> {
          heartbeats.resetReports();
          queueUpdate();
        });
    session.start(
        Registration.newBuilder()
            .setAddress(address)
            .setMemoryBudget(context.getMemoryPool().getPlan().getFlushBytes())
            .build(),
        () -> ranges.getRanges().stream().map(hosted -> hosted.range.getEpoch()).toList(),
        heartbeats::createHeartbeat,
        message -> applyMessage(message, routingListener));
    repeatTask(settings.get(RuntimeSettings.HEARTBEAT_INTERVAL), heartbeats::sendHeartbeat);
    repeatTask(settings.get(HostingSettings.MAINTENANCE_INTERVAL), scheduler::schedulePeriodicWork);
  }

  @Override
  public long getIncarnation() {
    return address.getIncarnation();
  }

  @Override
  public RangeContext getRangeContext() {
    return context;
  }

  @Override
  public @Nullable TableSchema findTable(String tableName) {
    return context.getSuspendedTableNames().contains(tableName)
        ? null
        : ranges.findTable(tableName);
  }

  @Override
  public @Nullable Range findRange(long tableId, ByteString key) {
    return ranges.findRange(tableId, key);
  }

  @Override
  public void notifyWaiting(Range range) {
    replayer.prioritizeReplay(range);
  }

  @Override
  public CompletableFuture<Void> awaitAssignment(long epoch, Duration timeout) {
    return assignmentWaiters.awaitEpoch(epoch, timeout);
  }

  @Override
  public boolean isOverloaded() {
    return throttle.isOverloaded();
  }

  @Override
  public boolean tryBypassThrottle(long heapBytes) {
    return throttle.tryBypass(heapBytes);
  }

  @Override
  public String describeOverload() {
    return throttle.describeOverload();
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    return throttle.awaitCapacity();
  }

  private void applyMessage(CoordinatorMessage message, Consumer<RoutingUpdate> routingListener) {
    if (message.getHasClockRegression()) {
      context.getClock().revokeConfirmation();
    } else {
      if (message.getClusterTimeMicros() != 0) {
        context
            .getClock()
            .setExpiryTime(message.getClusterTimeMicros() - message.getClockJumpMicros());
      }
      context
          .getClock()
          .setClusterTime(message.getClusterTimeMicros(), message.getRetentionTimeMicros());
      if (message.getClusterTimeMicros() != 0) {
        context.getClock().setJumpRecorded(message.getClockJumpMicros() > 0);
      }
    }
    context.setBackupStartMicros(message.getBackupStartMicrosMap());
    CompletableFuture<Void> schemaChange = applier.applyMessage(message);
    assignmentWaiters.applyMessage(message);
    if (message.hasRouting()) {
      routingListener.accept(message.getRouting());
    }
    standbys.applyMessage(message);
    if (schemaChange.isDone() && earlierMessages.isDone()) {
      completeMessage(message);
      return;
    }
    earlierMessages =
        CompletableFuture.allOf(earlierMessages, schemaChange)
            .thenRunAsync(() -> completeMessage(message), eventThread);
  }

  /** Runs once reads use the schemas of {@code message}, so that no table resumes before that. */
  private void completeMessage(CoordinatorMessage message) {
    context.setSuspension(
        message.getSuspendedTableNamesList(),
        message.hasSuspensionStart() ? message.getSuspensionStart() : null);
    heartbeats.setAppliedIndex(message.getVersion().getIndex());
    if (message.getNeedsHeartbeat()) {
      queueUpdate();
    }
  }

  /** Sends a heartbeat and schedules work, once for all changes that are already queued. */
  private void queueUpdate() {
    if (!isUpdateQueued) {
      isUpdateQueued = true;
      eventThread.execute(
          () -> {
            isUpdateQueued = false;
            heartbeats.sendHeartbeat();
            scheduler.scheduleWork();
          });
    }
  }

  /** Queues one run at a time, so that runs longer than {@code interval} do not accumulate. */
  private void repeatTask(Duration interval, Runnable task) {
    AtomicBoolean isQueued = new AtomicBoolean();
    environment.scheduleRepeatedly(
        interval,
        () -> {
          if (isQueued.compareAndSet(false, true)) {
            eventThread.execute(
                () -> {
                  isQueued.set(false);
                  task.run();
                });
          }
        });
  }
}
