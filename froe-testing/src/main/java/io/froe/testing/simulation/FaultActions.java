package io.froe.testing.simulation;

import com.google.bigtable.admin.v2.CreateBackupRequest;
import com.google.bigtable.admin.v2.DeleteBackupRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.RestoreTableRequest;
import com.google.protobuf.ByteString;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.DrainServerRequest;
import io.froe.protocol.FenceServerRequest;
import io.froe.protocol.MoveRangeRequest;
import io.froe.protocol.RangeSelection;
import io.froe.protocol.SplitRangeRequest;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedNameNode.Costs;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import io.froe.testing.history.RowCodec;
import io.froe.testing.history.WorkloadOptions;
import io.froe.transport.ApiTimes;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * The single faults and operator actions from which random runs are composed. None blocks, and each
 * returns its repair.
 */
final class FaultActions {
  static final Runnable NO_REPAIR = () -> {};

  /** Two clocks then differ by less than the window of idempotency tokens. */
  private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofMinutes(5).toMillis();

  final StorageFaults storage;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedHdfs hdfs;
  private final WorkloadOptions options;
  private final SplittableRandom random;
  private boolean hasClockFaults = true;

  FaultActions(SimulatedCluster cluster, WorkloadOptions options) {
    this.cluster = cluster;
    this.options = options;
    simulation = cluster.getSimulation();
    hdfs = cluster.getHdfs();
    storage = new StorageFaults(cluster);
    random = simulation.getRandom().split();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  String drawServer() {
    return drawElement(cluster.getServerNames());
  }

  String drawCoordinator() {
    return cluster
        .findActiveCoordinator()
        .map(SimulatedProcess::getName)
        .orElseGet(() -> drawElement(cluster.getCoordinatorNames()));
  }

  String drawNode() {
    return random.nextInt(3) == 0 ? drawCoordinator() : drawServer();
  }

  Runnable crashNode(String name) {
    cluster.getProcess(name).crash();
    return () -> {
      if (!cluster.getProcess(name).isAlive()) {
        cluster.startNode(name);
      }
    };
  }

  Runnable pauseNode(String name) {
    SimulatedProcess process = cluster.getProcess(name);
    process.pause();
    return process::resume;
  }

  Runnable isolateNode(String name) {
    cluster.setNodeIsolated(name, true);
    return () -> cluster.setNodeIsolated(name, false);
  }

  /** Makes the node useless in one of four ways: crash, pause, isolation or power loss. */
  Runnable failNode(String name) {
    return switch (random.nextInt(5)) {
      case 0, 1 -> crashNode(name);
      case 2 -> pauseNode(name);
      case 3 -> isolateNode(name);
      default -> combineRepairs(List.of(isolateNode(name), crashNode(name)));
    };
  }

  /** Leaves a server that clients and HDFS still reach, and that nothing tells of its death. */
  Runnable cutControlPlane(String name) {
    cluster.setControlPlaneReachable(name, false);
    return () -> cluster.setControlPlaneReachable(name, true);
  }

  /** Leaves a server that only clients reach, so that only its read lease stops its reads. */
  Runnable cutAllButClients(String name) {
    return combineRepairs(List.of(cutControlPlane(name), cutFileStore(name)));
  }

  /** Fences a working server that clients still reach, and that cannot find out. */
  Runnable createZombie(String name) {
    boolean canSync = random.nextBoolean();
    Runnable repair = canSync ? cutControlPlane(name) : cutAllButClients(name);
    hdfs.setNameNodeReachable(name, false);
    fenceServer(name);
    return combineRepairs(List.of(repair, () -> hdfs.setNameNodeReachable(name, true)));
  }

  /** Leaves a server that holds its lock and serves, but commits nothing. */
  Runnable cutCoordinators(String name) {
    List<String> coordinators = cluster.getCoordinatorNames();
    coordinators.forEach(coordinator -> cluster.setLinkOpen(name, coordinator, false));
    return () -> coordinators.forEach(coordinator -> cluster.setLinkOpen(name, coordinator, true));
  }

  Runnable cutFileStore(String name) {
    hdfs.setHostReachable(name, false);
    return () -> hdfs.setHostReachable(name, true);
  }

  Runnable cutLockService(String name) {
    cluster.getLockService().setHostReachable(name, false);
    return () -> cluster.getLockService().setHostReachable(name, true);
  }

  Runnable blockLink() {
    String source = random.nextInt(4) == 0 ? cluster.getClientProcess().getHost() : drawNode();
    String destination = drawNode();
    switch (random.nextInt(3)) {
      case 0 -> cluster.getNetwork().blockLink(source, destination);
      case 1 -> cluster.getNetwork().blockLink(destination, source);
      default -> cluster.setLinkOpen(source, destination, false);
    }
    return () -> cluster.setLinkOpen(source, destination, true);
  }

  Runnable resetConnections() {
    cluster.getNetwork().resetConnections(drawNode());
    return NO_REPAIR;
  }

  Runnable stopNameNode() {
    hdfs.setNameNodeAvailable(false);
    return random.nextBoolean() ? hdfs::restartNameNode : () -> hdfs.setNameNodeAvailable(true);
  }

  /** Needs a NameNode with the typical costs. */
  Runnable slowNameNode() {
    Duration delay = Duration.ofMillis(random.nextInt(50, 1000));
    Costs costs =
        random.nextBoolean()
            ? Costs.TYPICAL.withResponseDelay(delay)
            : new Costs(/* handlerCount= */ 2, delay.dividedBy(10), delay, Duration.ZERO);
    hdfs.getNameNode().setCosts(costs);
    return () -> hdfs.getNameNode().setCosts(Costs.TYPICAL);
  }

  Runnable stopLockService() {
    cluster.getLockService().setAvailable(false);
    if (random.nextBoolean()) {
      cluster.getLockService().wipe();
    }
    return () -> cluster.getLockService().setAvailable(true);
  }

  Runnable expireSession() {
    cluster.getLockService().expireSession(cluster.getProcess(drawNode()));
    return NO_REPAIR;
  }

  Runnable delayNotifications() {
    String name = drawNode();
    cluster
        .getLockService()
        .setNotificationDelay(name, Duration.ofMillis(simulation.drawLogUniform(100, 8000)));
    return () -> cluster.getLockService().setNotificationDelay(name, Duration.ZERO);
  }

  void disableClockFaults() {
    hasClockFaults = false;
  }

  Runnable offsetClock() {
    if (!hasClockFaults) {
      return NO_REPAIR;
    }
    long millis = simulation.drawLogUniform(1, MAX_CLOCK_OFFSET_MILLIS);
    cluster.setClockOffset(drawNode(), Duration.ofMillis(random.nextBoolean() ? millis : -millis));
    return NO_REPAIR;
  }

  /** Makes the disk of the server's standby runs and split pieces full, slow or unreliable. */
  Runnable failScratchDisk(String server) {
    var scratch = cluster.getScratchStore(server);
    switch (random.nextInt(4)) {
      case 0 -> scratch.setFull(true);
      case 1 -> scratch.setDelay(Duration.ofMillis(simulation.drawLogUniform(10, 200_000)));
      default -> {
        scratch.setFull(random.nextBoolean());
        scratch.setErrorProbability(0.1);
        scratch.setCorruptionProbability(0.3);
      }
    }
    return () -> {
      scratch.setDelay(Duration.ZERO);
      scratch.setFull(false);
      scratch.setErrorProbability(0);
      scratch.setCorruptionProbability(0);
    };
  }

  /** Cuts the power of a rack's servers, coordinators and DataNodes. */
  Runnable cutRackPower(int rackIndex) {
    return cutPower(
        cluster.getNodeNames().stream()
            .filter(name -> cluster.getRackIndex(name) == rackIndex)
            .toList(),
        hdfs.getNodes().stream().filter(node -> node.getRackIndex() == rackIndex).toList());
  }

  /** Cuts a rack off. If it has the NameNode, a successor answers after the time of a failover. */
  Runnable silenceRack(int rackIndex) {
    List<Runnable> repairs = new ArrayList<>();
    for (String name : cluster.getNodeNames()) {
      if (cluster.getRackIndex(name) == rackIndex) {
        repairs.add(isolateNode(name));
      }
    }
    for (StorageNode node : hdfs.getNodes()) {
      if (node.getRackIndex() == rackIndex) {
        node.pause();
        repairs.add(node::restart);
      }
    }
    if (random.nextBoolean()) {
      hdfs.startNameNodeFailover(Duration.ofMillis(1200 + random.nextInt(2000)));
    }
    return combineRepairs(repairs);
  }

  Runnable cutAllPower() {
    return combineRepairs(
        List.of(cutPower(cluster.getNodeNames(), hdfs.getNodes()), stopNameNode()));
  }

  /** Crashes a server whose log can be fenced, but not sealed, before the repair. */
  Runnable crashWithoutProofOfLogEnd() {
    simulation.countProbe("fault.unproven-log-end");
    Runnable repair = crashNode(drawServer());
    StorageNode absentNode = storage.drawDataNode();
    hdfs.getNodes().forEach(StorageNode::cutPower);
    hdfs.getNodes().stream().filter(node -> node != absentNode).forEach(StorageNode::restart);
    return combineRepairs(List.of(repair, absentNode::restart));
  }

  /** Cuts all power. Some DataNodes stay down afterwards, and are declared lost. */
  Runnable cutAllPowerAndDeclareLoss() {
    Runnable restorePower = cutAllPower();
    return () -> {
      simulation.countProbe("fault.declared-lost");
      restorePower.run();
      storage.declareNodesLost();
    };
  }

  /** Ends every process. The machines keep their page caches and their noted lengths. */
  Runnable crashAllProcesses() {
    List<Runnable> repairs = new ArrayList<>(List.of(stopNameNode()));
    for (StorageNode node : hdfs.getNodes()) {
      node.kill();
      repairs.add(node::restart);
    }
    cluster.getNodeNames().forEach(name -> repairs.add(crashNode(name)));
    return combineRepairs(repairs);
  }

  /** Stops every process, mostly by a power loss, and destroys two disks or sometimes one. */
  Runnable stopAllAndDestroyDisks() {
    simulation.countProbe("fault.all-stopped-with-disk-loss");
    Runnable repair = random.nextInt(3) == 0 ? crashAllProcesses() : cutAllPower();
    storage.destroyDisks(random.nextInt(5) == 0 ? 1 : 2);
    return repair;
  }

  /** Moves, splits, flushes, compacts, fences or drains. The outcome of the call is ignored. */
  Runnable sendAdminCall() {
    String table = options.tableName();
    ByteString key =
        ByteString.copyFromUtf8(WorkloadOptions.formatSlotKey(random.nextInt(options.slotCount())));
    RangeSelection selection = RangeSelection.newBuilder().setTable(table).setRowKey(key).build();
    String server = drawServer();
    switch (random.nextInt(9)) {
      case 0, 1, 2 ->
          startCall(
              AdminServiceGrpc.getMoveRangeMethod(),
              MoveRangeRequest.newBuilder()
                  .setTable(table)
                  .setRowKey(key)
                  .setServer(server)
                  .build());
      case 3, 4 ->
          startCall(
              AdminServiceGrpc.getSplitRangeMethod(),
              SplitRangeRequest.newBuilder().setTable(table).setSplitKey(key).build());
      case 5 -> startCall(AdminServiceGrpc.getFlushRangesMethod(), selection);
      case 6 -> startCall(AdminServiceGrpc.getCompactRangesMethod(), selection);
      case 7 -> fenceServer(server);
      default -> {
        DrainServerRequest drain = DrainServerRequest.newBuilder().setServer(server).build();
        startCall(AdminServiceGrpc.getDrainServerMethod(), drain);
        return () ->
            startCall(
                AdminServiceGrpc.getDrainServerMethod(), drain.toBuilder().setCancel(true).build());
      }
    }
    return NO_REPAIR;
  }

  /** Changes the workload's families, or creates or deletes another table. */
  Runnable changeSchema() {
    String otherTable = options.tableName() + "-other";
    switch (random.nextInt(8)) {
      case 0 ->
          startCall(
              AdminServiceGrpc.getCreateTableMethod(),
              RowCodec.createTableRequest(otherTable, List.of("g", "p")));
      case 1 ->
          startCall(
              AdminServiceGrpc.getDeleteTableMethod(),
              DeleteTableRequest.newBuilder().setName(otherTable).build());
      case 2 ->
          startCall(
              AdminServiceGrpc.getUndeleteTableMethod(),
              DeletedTableSelection.newBuilder().setTable(otherTable).build());
      case 3, 4 -> cycleBackup();
      default ->
          startCall(
              AdminServiceGrpc.getModifyColumnFamiliesMethod(),
              RowCodec.createNeutralSchemaChange(options.tableName(), random.nextInt(12)));
    }
    return NO_REPAIR;
  }

  static Runnable combineRepairs(List<Runnable> repairs) {
    return () -> repairs.forEach(Runnable::run);
  }

  /** Backs up the workload's table, restores it, and deletes all that shares its files again. */
  private void cycleBackup() {
    String id = "copy-" + simulation.getNowNanos();
    String instance = "projects/p/instances/i";
    CreateBackupRequest.Builder creation =
        CreateBackupRequest.newBuilder().setParent(instance + "/clusters/c").setBackupId(id);
    creation
        .getBackupBuilder()
        .setSourceTable(options.tableName())
        .setExpireTime(
            ApiTimes.convertToTimestamp(simulation.getWallMicros() + TimeUnit.DAYS.toMicros(1)));
    SimulatedAdmin admin = cluster.getAdmin();
    var unused =
        admin
            .startCall(AdminServiceGrpc.getCreateBackupMethod(), creation.build())
            .thenCompose(
                backup ->
                    admin.startCall(
                        AdminServiceGrpc.getRestoreTableMethod(),
                        RestoreTableRequest.newBuilder()
                            .setParent(instance)
                            .setTableId(id)
                            .setBackup(id)
                            .build()))
            .thenCompose(
                table ->
                    admin.startCall(
                        AdminServiceGrpc.getDeleteBackupMethod(),
                        DeleteBackupRequest.newBuilder().setName(id).build()))
            .thenCompose(
                backup ->
                    admin.startCall(
                        AdminServiceGrpc.getCompactRangesMethod(),
                        RangeSelection.newBuilder().setTable(id).build()))
            .thenCompose(
                response ->
                    admin.startCall(
                        AdminServiceGrpc.getDeleteTableMethod(),
                        DeleteTableRequest.newBuilder().setName(id).build()))
            .thenCompose(
                table ->
                    admin.startCall(
                        AdminServiceGrpc.getPurgeTablesMethod(),
                        DeletedTableSelection.newBuilder().setTable(id).build()));
  }

  private void fenceServer(String name) {
    startCall(
        AdminServiceGrpc.getFenceServerMethod(),
        FenceServerRequest.newBuilder().setServer(name).build());
  }

  private <Q> void startCall(MethodDescriptor<Q, ?> method, Q request) {
    var unused = cluster.getAdmin().startCall(method, request);
  }

  private Runnable cutPower(List<String> names, List<StorageNode> dataNodes) {
    List<Runnable> isolations = names.stream().map(this::isolateNode).toList();
    List<Runnable> crashes = names.stream().map(this::crashNode).toList();
    dataNodes.forEach(StorageNode::cutPower);
    return () -> {
      dataNodes.forEach(StorageNode::restart);
      combineRepairs(isolations).run();
      combineRepairs(crashes).run();
    };
  }
}
