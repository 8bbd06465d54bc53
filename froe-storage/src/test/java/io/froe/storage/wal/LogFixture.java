package io.froe.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.Setting;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.SimulatedHdfs;
import io.froe.simulation.SimulatedProcess;
import io.froe.simulation.Simulation;
import io.froe.simulation.StorageNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One simulated writer, its sealers, and the record of what was appended and acknowledged. */
final class LogFixture implements AutoCloseable {
  static final String DIRECTORY = "/log";
  static final String SEALED_DIRECTORY = "/log-sealed";

  final Simulation simulation;
  final SimulatedHdfs hdfs;
  final FileStore directStore;
  final SimulatedProcess writerProcess;
  final List<ByteBuffer> appendedRecords = new ArrayList<>();
  final List<Exception> fenceReports = new ArrayList<>();
  Settings settings = Settings.DEFAULTS.withValue(LogSettings.BATCH_SIZE, "2KB");
  LogWriter writer;
  int acknowledgedCount;

  LogFixture(long seed) {
    this(seed, 6);
  }

  LogFixture(long seed, int nodeCount) {
    simulation = new Simulation(seed);
    hdfs = new SimulatedHdfs(simulation, nodeCount, 3);
    directStore = hdfs.connectDirectly();
    writerProcess = simulation.createProcess("writer");
  }

  static String getPath(long fileNumber) {
    return LogFileNames.getPath(DIRECTORY, fileNumber);
  }

  static String getSealedPath(long fileNumber) {
    return LogFileNames.getPath(SEALED_DIRECTORY, fileNumber);
  }

  /** Returns bytes whose first half is random and whose second half is constant. */
  static byte[] createRecord(SplittableRandom random, int length) {
    byte[] randomHalf = new byte[length / 2];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, length);
  }

  static RecordConsumer collectInto(List<ByteBuffer> records) {
    return (bytes, offset, length) ->
        records.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  void setValue(Setting<?> setting, String value) {
    settings = settings.withValue(setting, value);
  }

  /** Creates the writer, and lets it open its standby file. */
  void startWriter() throws IOException {
    directStore.createDirectories(DIRECTORY);
    writer =
        LogWriter.create(
            writerProcess, hdfs.connect(writerProcess), settings, DIRECTORY, fenceReports::add);
    simulation.runFor(Duration.ofMillis(100));
  }

  long appendRecord(int length) {
    byte[] record = createRecord(simulation.getRandom(), length);
    appendedRecords.add(ByteBuffer.wrap(record));
    return writer.append(record, 0, length);
  }

  /** Appends records, and returns the future of their acknowledgment. */
  CompletableFuture<Void> submitRecords(int count, int length) {
    long position = 0;
    for (int index = 0; index < count; index++) {
      position = appendRecord(length);
    }
    int appendedCount = appendedRecords.size();
    return writer
        .awaitDurable(position)
        .thenRun(() -> acknowledgedCount = Math.max(acknowledgedCount, appendedCount));
  }

  void writeRecords(int count, int length) throws IOException {
    simulation.await(submitRecords(count, length));
  }

  /** Returns the time until one more record is acknowledged. */
  Duration measureWrite() throws IOException {
    long startNanos = simulation.getNowNanos();
    writeRecords(1, 100);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  List<StorageNode> getCurrentFileNodes() throws IOException {
    return hdfs.getReplicaNodes(getPath(writer.getCurrentFileNumber()));
  }

  /** Seals in a new process, and checks that exactly the result's extents were announced. */
  CompletableFuture<SealedLog> startSeal(long firstFileNumber) {
    SimulatedProcess process = simulation.createProcess("sealer");
    LogSealer sealer = new LogSealer(process, hdfs.connect(process), settings);
    List<LogExtent> announced = new ArrayList<>();
    return process
        .startTask(() -> sealer.seal(DIRECTORY, SEALED_DIRECTORY, firstFileNumber, announced::add))
        .thenApply(
            log -> {
              assertThat(announced).containsExactlyInAnyOrderElementsOf(log.getExtentsList());
              return log;
            });
  }

  SealedLog sealLog() throws IOException {
    return simulation.await(startSeal(1));
  }

  SealedLog crashAndSeal() throws IOException {
    writerProcess.crash();
    return sealLog();
  }

  List<ByteBuffer> readRecords(SealedLog log) throws IOException {
    List<ByteBuffer> records = new ArrayList<>();
    LogReader.readAll(directStore, log, collectInto(records));
    return records;
  }

  /** Checks that {@code log} is a prefix of the appends, with every acknowledged one. */
  void assertRecovered(SealedLog log) throws IOException {
    List<ByteBuffer> records = readRecords(log);
    assertThat(records.size()).isBetween(acknowledgedCount, appendedRecords.size());
    assertThat(records).isEqualTo(appendedRecords.subList(0, records.size()));
  }

  @Override
  public void close() {
    simulation.close();
  }
}
