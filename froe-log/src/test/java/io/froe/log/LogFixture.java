package io.froe.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.read.LogReader;
import io.froe.log.seal.LogSealer;
import io.froe.log.write.LogWriter;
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
public final class LogFixture implements AutoCloseable {
  public static final String DIRECTORY = "/log";
  public static final String SEALED_DIRECTORY = "/log-sealed";

  public final Simulation simulation;
  public final SimulatedHdfs hdfs;
  public final FileStore directStore;
  public final SimulatedProcess writerProcess;
  public final List<ByteBuffer> appendedRecords = new ArrayList<>();
  public final List<Exception> fenceReports = new ArrayList<>();
  public Settings settings;
  public LogWriter writer;
  public int acknowledgedCount;

  public LogFixture(LogKind kind, long seed) {
    this(kind, seed, 6);
  }

  public LogFixture(LogKind kind, long seed, int nodeCount) {
    this(kind, seed, nodeCount, 3);
  }

  public LogFixture(LogKind kind, long seed, int nodeCount, int rackCount) {
    settings = kind.applyTo(Settings.DEFAULTS).withValue(LogSettings.BATCH_SIZE, "2KB");
    simulation = new Simulation(seed);
    hdfs = new SimulatedHdfs(simulation, nodeCount, rackCount);
    directStore = hdfs.connectDirectly();
    writerProcess = simulation.createProcess("writer");
    if (kind == LogKind.HDFS_FILES) {
      writerProcess.resetClusterVersion();
    }
  }

  public static String getPath(long fileNumber) {
    return LogFileNames.getPath(DIRECTORY, fileNumber);
  }

  public static String getSealedPath(long fileNumber) {
    return LogFileNames.getPath(SEALED_DIRECTORY, fileNumber);
  }

  /** Returns bytes whose first half is random and whose second half is constant. */
  public static byte[] createRecord(SplittableRandom random, int length) {
    byte[] randomHalf = new byte[length / 2];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, length);
  }

  public static RecordConsumer collectInto(List<ByteBuffer> records) {
    return (bytes, offset, length) ->
        records.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  public void setValue(Setting<?> setting, String value) {
    settings = settings.withValue(setting, value);
  }

  /** Creates the writer, and lets it open its standby file. */
  public void startWriter() throws IOException {
    directStore.createDirectories(DIRECTORY);
    writer =
        LogWriter.create(
            writerProcess, hdfs.connect(writerProcess), settings, DIRECTORY, fenceReports::add);
    simulation.runFor(Duration.ofMillis(100));
  }

  public long appendRecord(int length) {
    byte[] record = createRecord(simulation.getRandom(), length);
    appendedRecords.add(ByteBuffer.wrap(record));
    return writer.append(record, 0, length);
  }

  /** Appends records, and returns the future of their acknowledgment. */
  public CompletableFuture<Void> submitRecords(int count, int length) {
    long position = 0;
    for (int index = 0; index < count; index++) {
      position = appendRecord(length);
    }
    int appendedCount = appendedRecords.size();
    return writer
        .awaitDurable(position)
        .thenRun(() -> acknowledgedCount = Math.max(acknowledgedCount, appendedCount));
  }

  public void writeRecords(int count, int length) throws IOException {
    simulation.await(submitRecords(count, length));
  }

  /** Returns the time until one more record is acknowledged. */
  public Duration measureWrite() throws IOException {
    long startNanos = simulation.getNowNanos();
    writeRecords(1, 100);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  public List<StorageNode> getCurrentFileNodes() throws IOException {
    return hdfs.getReplicaNodes(getPath(writer.getCurrentFileNumber()));
  }

  /** Seals in a new process, and checks that exactly the result's extents were announced. */
  public CompletableFuture<SealedLog> startSeal(long firstFileNumber) {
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

  public SealedLog sealLog() throws IOException {
    return simulation.await(startSeal(1));
  }

  public SealedLog crashAndSeal() throws IOException {
    writerProcess.crash();
    return sealLog();
  }

  public List<ByteBuffer> readRecords(SealedLog log) throws IOException {
    List<ByteBuffer> records = new ArrayList<>();
    LogReader.readAll(directStore, log, collectInto(records));
    return records;
  }

  /** Checks that {@code log} is a prefix of the appends, with every acknowledged one. */
  public void assertRecovered(SealedLog log) throws IOException {
    List<ByteBuffer> records = readRecords(log);
    assertThat(records.size()).isBetween(acknowledgedCount, appendedRecords.size());
    assertThat(records).isEqualTo(appendedRecords.subList(0, records.size()));
  }

  @Override
  public void close() {
    simulation.close();
  }
}
