package io.froe.storage.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.SeekKeys;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.IntervalSorter;
import io.froe.storage.logsplit.SlabAllocator;
import io.froe.storage.sstable.SsTableSettings;
import io.froe.storage.sstable.SsTableWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts one spool into one run for each range, in scratch files of about {@code sstable.sync-size}.
 * Blocks; not thread-safe.
 */
final class RunWriter implements WritableFile {
  private static final int BUFFER_LENGTH = 64 << 10;

  /** Each entry repeats its row key, so long keys can expand a block several hundred times. */
  private static final int MAX_UNRESERVED_EXPANSION = 4;

  private final Settings tableSettings;
  private final FileFactory fileFactory;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
  private @Nullable SharedFile file;
  private long fileLength;

  /** Creates empty files, which its owner releases. */
  interface FileFactory {
    SharedFile createFile() throws IOException;
  }

  RunWriter(Settings tableSettings, FileFactory fileFactory) {
    this.tableSettings = tableSettings;
    this.fileFactory = fileFactory;
  }

  /** Returns runs that hold no reference to their files yet. */
  List<StandbyRun> writeRuns(
      StandbyLog.SortTask task, SlabAllocator slabs, MemoryReservation reservation)
      throws IOException {
    Map<Long, IntervalSorter> sortersByEpoch = new HashMap<>();
    for (CounterInterval interval : task.intervals()) {
      sortersByEpoch.put(
          interval.epoch(),
          new IntervalSorter(slabs, interval.firstCounter(), interval.lastCounter()));
    }
    BlockDecoder decoder = BlockDecoder.createPackingDecoder();
    SpoolChunk.Buffers buffers = new SpoolChunk.Buffers();
    for (SpoolChunk chunk : sortersByEpoch.isEmpty() ? List.<SpoolChunk>of() : task.chunks()) {
      chunk.readBlocks(
          buffers,
          (block, offset, length) -> {
            decoder.openBlock(block, offset, length);
            IntervalSorter sorter = sortersByEpoch.get(decoder.getEpoch());
            if (sorter != null && !sorter.tryAddBlock(decoder, MAX_UNRESERVED_EXPANSION * length)) {
              long entryBytes = decoder.estimateEntryBytes();
              if (!reservation.tryAddBytes(2 * entryBytes)
                  || !sorter.tryAddBlock(decoder, Ints.saturatedCast(entryBytes))) {
                throw new IOException(
                    "no memory is free for a block with entryBytes=" + entryBytes);
              }
            }
          });
    }

    List<StandbyRun> runs = new ArrayList<>();
    for (CounterInterval interval : task.intervals()) {
      runs.add(writeRun(interval, requireNonNull(sortersByEpoch.remove(interval.epoch()))));
    }
    flushBuffer();
    return runs;
  }

  /**
   * A run is not the range's whole history, and a flush may cover a part of it, so it drops
   * nothing.
   */
  private StandbyRun writeRun(CounterInterval interval, IntervalSorter sorter) throws IOException {
    if (file == null || fileLength >= tableSettings.get(SsTableSettings.SYNC_SIZE)) {
      flushBuffer();
      file = fileFactory.createFile();
      fileLength = 0;
    }
    SharedFile runFile = file;
    long offset = fileLength;
    SsTableWriter table = new SsTableWriter(tableSettings, this, SsTableWriter.SERIES_VERSION);
    int entryCount = 0;
    try (CellCursor entries = sorter.sortEntries().openCursor(ReadMode.SEQUENTIAL)) {
      for (Entry entry = entries.seek(SeekKeys.beforeAll());
          entry != null;
          entry = entries.next()) {
        table.add(entry);
        entryCount++;
      }
    }
    if (entryCount != sorter.getEntryCount()) {
      throw new IOException(
          String.format(
              "the run of %s has entryCount=%d, expected %d",
              interval, entryCount, sorter.getEntryCount()));
    }
    long length = table.finish(sorter.getTokens().toByteString().toByteArray());
    return new StandbyRun(interval, sorter.getMaxServerTimestamp(), runFile, offset, length);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int start = offset; start < offset + length; ) {
      int partLength = Math.min(buffer.remaining(), offset + length - start);
      if (!buffer.put(bytes, start, partLength).hasRemaining()) {
        flushBuffer();
      }
      start += partLength;
    }
    fileLength += length;
  }

  private void flushBuffer() throws IOException {
    if (buffer.position() > 0) {
      requireNonNull(file).file.append(buffer.array(), 0, buffer.position());
      buffer.clear();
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
