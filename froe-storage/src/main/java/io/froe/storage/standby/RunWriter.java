package io.froe.storage.standby;

import static java.util.Objects.requireNonNull;

import io.froe.runtime.Settings;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.IntervalSorter;
import io.froe.storage.sstable.SsTableSettings;
import io.froe.storage.sstable.SsTableWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sorts one spool into one run for each range, all in one scratch file. Blocks; not thread-safe.
 */
final class RunWriter implements WritableFile {
  private static final int BUFFER_LENGTH = 64 << 10;

  /** Each entry repeats its row key, so long keys can expand a block several hundred times. */
  private static final int MAX_UNRESERVED_EXPANSION = 4;

  private final Settings tableSettings;
  private final SharedFile file;
  private final OutputStream output;
  private final long writeBackBytes;
  private long fileLength;
  private long writtenBackLength;

  private RunWriter(Settings tableSettings, SharedFile file) {
    this.tableSettings = tableSettings;
    this.file = file;
    writeBackBytes = tableSettings.get(SsTableSettings.SYNC_SIZE);
    output =
        new BufferedOutputStream(
            new OutputStream() {
              @Override
              public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
              }

              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                file.file.append(bytes, offset, length);
              }
            },
            BUFFER_LENGTH);
  }

  /** Returns runs in the empty {@code file}, which hold no reference to it yet. */
  static List<StandbyRun> writeRuns(
      Settings tableSettings,
      StandbyLog.SortTask task,
      SharedFile file,
      MemoryReservation reservation)
      throws IOException {
    Map<Long, IntervalSorter> sortersByEpoch = new HashMap<>();
    for (CounterInterval interval : task.intervals()) {
      sortersByEpoch.put(
          interval.epoch(), new IntervalSorter(interval.firstCounter(), interval.lastCounter()));
    }
    BlockDecoder decoder = new BlockDecoder();
    for (SpoolChunk chunk : sortersByEpoch.isEmpty() ? List.<SpoolChunk>of() : task.chunks()) {
      chunk.readBlocks(
          (block, offset, length) -> {
            if (!decoder.tryDecodeBlock(block, offset, length, MAX_UNRESERVED_EXPANSION * length)) {
              long entryBytes = BlockDecoder.estimateEntryBytes(block, offset, length);
              if (!reservation.tryAddBytes(2 * entryBytes)) {
                throw new IOException(
                    "no memory is free for a block with entryBytes=" + entryBytes);
              }
              decoder.decodeBlock(block, offset, length);
            }
            IntervalSorter sorter = sortersByEpoch.get(decoder.getEpoch());
            if (sorter != null) {
              sorter.addBlock(decoder);
            }
          });
    }
    RunWriter writer = new RunWriter(tableSettings, file);
    List<StandbyRun> runs = new ArrayList<>();
    for (CounterInterval interval : task.intervals()) {
      runs.add(writer.writeRun(interval, requireNonNull(sortersByEpoch.remove(interval.epoch()))));
    }
    writer.output.flush();
    return runs;
  }

  /**
   * A run is not the range's whole history, and a flush may cover a part of it, so it drops
   * nothing.
   */
  private StandbyRun writeRun(CounterInterval interval, IntervalSorter sorter) throws IOException {
    long offset = fileLength;
    SsTableWriter table = new SsTableWriter(tableSettings, this);
    try (CellCursor entries = sorter.sortEntries().openCursor(ReadMode.SEQUENTIAL)) {
      for (Entry entry = entries.seek(SeekKeys.beforeAll());
          entry != null;
          entry = entries.next()) {
        table.add(entry);
      }
    }
    long length = table.finish(sorter.getTokens().toByteString().toByteArray());
    return new StandbyRun(interval, sorter.getMaxServerTimestamp(), file, offset, length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    output.write(bytes, offset, length);
    fileLength += length;
    if (fileLength - writtenBackLength >= writeBackBytes) {
      // Log syncs on the same disk wait behind whatever is written back at once.
      file.file.writeBack();
      writtenBackLength = fileLength;
    }
  }

  /** Runs are soft state, and are never synced. */
  @Override
  public void sync() {}

  @Override
  public void close() {}

  @Override
  public void abort() {}

  @Override
  public Set<String> getPipelineNodes() {
    return Set.of();
  }
}
