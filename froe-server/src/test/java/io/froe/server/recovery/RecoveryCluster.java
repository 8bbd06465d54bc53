package io.froe.server.recovery;

import com.google.protobuf.ByteString;
import io.froe.coordinator.split.SplitTaskQueue;
import io.froe.log.write.LogWriter;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.FileId;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SealedLog;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedNetwork;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.SimulatedScratchStore;
import io.froe.simulation.Simulation;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.range.Range;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.RangeCatalog;
import io.froe.storage.range.state.RangeUnavailableException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowCursor;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.BlockCache;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import io.grpc.Channel;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** A simulated task queue, workers and owners. The test takes the decisions of the catalog. */
final class RecoveryCluster implements AutoCloseable {
  private static final TableSchema SCHEMA =
      new TableSchema(
          TableDescriptor.newBuilder()
              .setId(1)
              .setName("projects/p/instances/i/tables/t")
              .setSchemaVersion(1)
              .addFamilies(FamilyDescriptor.newBuilder().setId(1).setName("f"))
              .build());

  final Simulation simulation;
  final Settings settings;
  final SimulatedHdfs hdfs;
  final SimulatedNetwork network;
  final List<Server> servers = new ArrayList<>();
  SimulatedProcess coordinator;
  SplitTaskQueue queue;

  private int term;

  RecoveryCluster(long seed, int serverCount, Map<String, String> overrides) throws IOException {
    simulation = new Simulation(seed);
    settings =
        Settings.createFrom(
                Map.of(
                    "flush.reserved-memory",
                    "0",
                    "server.memory",
                    "64MB",
                    "log.file-size",
                    "16KB",
                    "log.batch-size",
                    "1KB",
                    "split.task-size",
                    "4KB",
                    "split.worker-threads",
                    "2",
                    "split.remote-fetch-threads",
                    "2",
                    "split.replay-threads",
                    "2"))
            .withValues(overrides);
    hdfs = new SimulatedHdfs(simulation);
    network = new SimulatedNetwork(simulation);
    startCoordinator();
    for (int i = 1; i <= serverCount; i++) {
      servers.add(new Server(i));
    }
  }

  /** Starts a coordinator that knows nothing, and leaves the previous one as it is. */
  void startCoordinator() throws IOException {
    coordinator = simulation.createProcess("coordinator" + ++term);
    queue = new SplitTaskQueue(coordinator, settings);
    queue.activate(servers.stream().map(server -> server.incarnation).toList());
    network.connect(coordinator).listen(getCoordinatorEndpoint(), List.of(queue.getService()));
    for (Server server : servers) {
      server.connectListeners.forEach(
          listener -> server.process.schedule(Duration.ofMillis(20), listener));
    }
  }

  void splitLog(DeadLog log) throws IOException {
    SealedLog sealedLog = log.getSealedLog();
    queue.setSealedLog(log.incarnation, sealedLog, log.flushedCounters);
  }

  Server findServer(SimulatedProcess process) {
    return servers.stream().filter(server -> server.process == process).findFirst().orElseThrow();
  }

  static SortedMap<String, String> readRows(Range range) throws IOException {
    SortedMap<String, String> rows = new TreeMap<>();
    try (RowCursor cursor =
        range.scanRows(
            ByteString.EMPTY,
            ByteString.EMPTY,
            false,
            ReadHints.ALL,
            new ReadBudget(ReadMode.BLOCKING))) {
      for (Row row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        String key = row.key().toStringUtf8();
        row.cells().forEach(cell -> rows.merge(key, cell.value().toStringUtf8(), String::concat));
      }
    } catch (RangeUnavailableException e) {
      throw new AssertionError(e);
    }
    return rows;
  }

  @Override
  public void close() {
    simulation.close();
  }

  private String getCoordinatorEndpoint() {
    return coordinator.getHost() + ":1";
  }

  final class Server implements CoordinatorLink, RangeCatalog {
    final long incarnation;
    final SimulatedProcess process;
    final SimulatedScratchStore scratchStore;
    final RangeContext rangeContext;
    final StandbyStore standbyStore;
    final RangeReplayer replayer;
    final List<CommitRequest> commits = new ArrayList<>();
    final Set<Long> openAttempts = new TreeSet<>();

    final SplitWorker worker;
    final Transport transport;

    private final List<Runnable> connectListeners = new ArrayList<>();
    private long nextFileNumber = 1;

    Server(long incarnation) throws IOException {
      this.incarnation = incarnation;
      process = simulation.createProcess("server" + incarnation);
      process.setMeterRegistry(new SimpleMeterRegistry());
      transport = network.connect(process);
      scratchStore = new SimulatedScratchStore(process);
      FileStore fileStore = hdfs.connect(process);
      String logDirectory = StorePaths.getLogDirectory(incarnation);
      fileStore.createDirectories(logDirectory);
      fileStore.createDirectories(StorePaths.getDataDirectory(incarnation));
      LogWriter log = LogWriter.create(process, fileStore, settings, logDirectory, failure -> {});
      rangeContext =
          new RangeContext(
              process, settings, fileStore, log, new BlockCache(process, settings), this);
      worker =
          new SplitWorker(
              process,
              settings,
              rangeContext.getMemoryPool(),
              fileStore,
              scratchStore,
              transport,
              this);

      standbyStore =
          new StandbyStore(process, settings, rangeContext.getMemoryPool(), scratchStore);
      replayer = new RangeReplayer(rangeContext, transport, this, worker, standbyStore);
      String endpoint = process.getHost() + ":1";

      worker.start(
          ServerAddress.newBuilder()
              .setIncarnation(incarnation)
              .setName(process.getName())
              .setEndpoint(endpoint)
              .build());
    }

    Range openRange(RangeDescriptor descriptor, Map<Long, SealedLog> sealedLogs) {
      Range range = Range.open(rangeContext, descriptor, SCHEMA);
      replayer.queueReplay(range, descriptor, sealedLogs);
      process.schedule(Duration.ZERO, replayer::startReplays);
      return range;
    }

    double getGaugeValue(String name) {
      return process.getMeterRegistry().get(name).gauge().value();
    }

    @Override
    public Channel getChannel() {
      return transport.getChannel(getCoordinatorEndpoint());
    }

    @Override
    public void addConnectListener(Runnable listener) {
      connectListeners.add(listener);
    }

    @Override
    public FileAttempt allocateFile() {
      FileId id =
          FileId.newBuilder().setIncarnation(incarnation).setNumber(nextFileNumber++).build();
      openAttempts.add(id.getNumber());
      return new FileAttempt() {
        @Override
        public FileId getFileId() {
          return id;
        }

        @Override
        public void close() {
          openAttempts.remove(id.getNumber());
        }
      };
    }

    @Override
    public boolean commit(CommitRequest request) {
      commits.add(request);
      return true;
    }

    @Override
    public void releaseFiles(List<FileId> files) {}
  }
}
