package io.froe.server.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.froe.log.seal.LogSealer;
import io.froe.log.write.LogWriter;
import io.froe.protocol.LogExtent;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.SimulatedProcess;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes and seals the log of a server, and keeps the rows that its edits should leave. */
final class DeadLog {
  private static final int ROW_COUNT = 50;

  final long incarnation;
  final Map<Long, Long> flushedCounters = new TreeMap<>();

  private final RecoveryCluster cluster;
  private final SimulatedProcess process;
  private final LogWriter writer;
  private final Random random;
  private final Map<Long, Long> countersByEpoch = new TreeMap<>();
  private final List<byte[]> records = new ArrayList<>();
  private SealedLog sealedLog;

  DeadLog(RecoveryCluster cluster, long incarnation) throws IOException {
    this.cluster = cluster;
    this.incarnation = incarnation;
    random = new Random(incarnation);
    process = cluster.simulation.createProcess("dead" + incarnation);
    FileStore fileStore = cluster.hdfs.connect(process);
    String directory = StorePaths.getLogDirectory(incarnation);
    fileStore.createDirectories(directory);
    writer = LogWriter.create(process, fileStore, cluster.settings, directory, failure -> {});
  }

  /** Logs overwrites and deletes, all at one timestamp, and applies them to {@code rows}. */
  void writeEdits(long epoch, int editCount, SortedMap<String, String> rows) throws IOException {
    flushedCounters.putIfAbsent(epoch, 0L);
    for (int i = 0; i < editCount; i++) {
      String row = "row" + random.nextInt(ROW_COUNT);
      if (random.nextInt(5) == 0) {
        rows.remove(row);
        writeEdit(epoch, row, EntryType.DELETE_ROW, "", null);
      } else {
        rows.put(row, Long.toHexString(random.nextLong()));
        writeEdit(epoch, row, EntryType.PUT, rows.get(row), null);
      }
    }
    syncLog();
  }

  void writeEdit(long epoch, String row, EntryType type, String value, WriteToken token) {
    EditEncoder encoder = new EditEncoder();
    encoder.beginEdit(ByteString.copyFromUtf8(row), token, ByteString.EMPTY);
    int familyId = type == EntryType.DELETE_ROW ? 0 : 1;
    try {
      encoder.addMutation(type, familyId, ByteString.EMPTY, 0, ByteString.copyFromUtf8(value));
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
    encoder.finishEdit(epoch, skipCounter(epoch), 0);
    int offset = encoder.getOffset();
    records.add(Arrays.copyOfRange(encoder.getBuffer(), offset, offset + encoder.getLength()));
    writer.append(encoder.getBuffer(), offset, encoder.getLength());
  }

  /**
   * Logs a drop of the rows from {@code startKey} on, without truncating the key, as 6caa28a3 does.
   */
  void writeUncheckedDrop(long epoch, String startKey) throws IOException {
    ByteString.Output mutation = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(mutation);
    output.writeRawByte(EntryType.DROP_ROW_RANGE.getCode());
    output.writeUInt32NoTag(0);
    output.writeStringNoTag(startKey);
    output.writeFixed64NoTag(0);
    output.writeStringNoTag("");
    output.flush();
    writeRawEdit(epoch, mutation.toByteString());
  }

  /** Logs an edit of the empty row key, whose encoded {@code mutations} may be invalid. */
  void writeRawEdit(long epoch, ByteString mutations) {
    EditEncoder encoder = new EditEncoder();
    encoder.beginEdit(ByteString.EMPTY, null, ByteString.EMPTY);
    encoder.finishEdit(epoch, skipCounter(epoch), 0);
    byte[] record =
        ByteString.copyFrom(encoder.getBuffer(), encoder.getOffset(), encoder.getLength())
            .concat(mutations)
            .toByteArray();
    writer.append(record, 0, record.length);
  }

  long skipCounter(long epoch) {
    return countersByEpoch.merge(epoch, 1L, Long::sum);
  }

  /** Appends the last records again to a new file, as a writer does after a failed sync. */
  void repeatInNewFile(int recordCount) throws IOException {
    process.await(writer.roll());
    for (byte[] record : records.subList(records.size() - recordCount, records.size())) {
      writer.append(record, 0, record.length);
    }
    syncLog();
  }

  /** Kills the writer at the first call. */
  SealedLog getSealedLog() throws IOException {
    if (sealedLog == null) {
      syncLog();
      process.crash();
      SimulatedProcess sealer = cluster.simulation.createProcess("sealer" + incarnation);
      sealedLog =
          new LogSealer(sealer, cluster.hdfs.connect(sealer), cluster.settings)
              .seal(
                  StorePaths.getLogDirectory(incarnation),
                  StorePaths.getSealedLogDirectory(incarnation),
                  1,
                  extent -> {});
    }
    return sealedLog;
  }

  /** Makes readers open each file by its path, as they do for a log of HDFS files. */
  void removeLocators() throws IOException {
    SealedLog.Builder log = getSealedLog().toBuilder();
    log.getExtentsBuilderList().forEach(LogExtent.Builder::clearLocator);
    sealedLog = log.build();
  }

  private void syncLog() throws IOException {
    process.await(writer.awaitDurable(writer.getAppendPosition()));
  }
}
