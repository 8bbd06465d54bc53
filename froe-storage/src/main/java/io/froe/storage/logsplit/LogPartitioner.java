package io.froe.storage.logsplit;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.froe.log.read.LogReader;
import io.froe.log.write.AcknowledgedSync;
import io.froe.protocol.LogExtent;
import io.froe.protocol.LogSpan;
import io.froe.protocol.SplitTask;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.memory.MemoryReservation;
import io.froe.storage.cell.Bytes;
import io.froe.storage.edit.EditReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Copies each needed log record into a block of its epoch, for split tasks and for standbys.
 *
 * <p>Records are neither parsed nor sorted here. The owner sorts a range's edits once, which costs
 * less than sorting every piece and then merging them.
 *
 * <p>Memory is one open block per epoch, whatever the size of the task. The buffers are reused by
 * later tasks. Not thread-safe.
 */
public final class LogPartitioner {
  /** Receives each finished block, and must copy it. May block. */
  public interface BlockSink {
    void addBlock(long epoch, byte[] block, int length) throws IOException;
  }

  private static final int MAX_BLOCK_LENGTH = 64 << 10;
  private static final int MIN_BLOCK_LENGTH = 64;
  private static final long NO_EPOCH = -1;

  private final long bufferBudget;

  // An open-addressing table by epoch, at most a quarter full.
  private long[] epochs = {};
  private long[] flushedCounters = {};

  private byte[][] blocks = {};
  private int[] blockLengths = {};
  private int hashShift;
  private int blockCapacity;
  private Set<Long> tableEpochs = Set.of();

  /** Creates a partitioner whose open blocks take about {@code bufferBudget} bytes at most. */
  public LogPartitioner(long bufferBudget) {
    this.bufferBudget = bufferBudget;
  }

  /** Passes the blocks of {@code task} to {@code sink}. After a failure they are incomplete. */
  public void runTask(
      LogStore fileStore, SplitTask task, MemoryReservation reservation, BlockSink sink)
      throws IOException {
    prepareTable(task.getFlushedCountersMap());
    LogSpan span = task.getSpan();
    LogReader.read(
        fileStore,
        LogExtent.newBuilder()
            .setPath(span.getPath())
            .setLength(span.getFileLength())
            .setLocator(task.getLocator())
            .build(),
        span.getStart(),
        span.getEnd(),
        reservation,
        (record, offset, length) -> addRecord(record, offset, length, sink));
    finishBlocks(sink);
  }

  /**
   * Passes the records of {@code syncs} that follow {@code countersByEpoch} to {@code sink}.
   *
   * @return the highest counter of each of those epochs afterwards
   */
  public Map<Long, Long> partitionSyncs(
      List<AcknowledgedSync> syncs, Map<Long, Long> countersByEpoch, BlockSink sink)
      throws IOException {
    prepareTable(countersByEpoch);
    long[] lastCounters = flushedCounters.clone();
    for (AcknowledgedSync sync : syncs) {
      sync.readRecords(
          (record, offset, length) -> {
            addRecord(record, offset, length, sink);
            int slot = findSlot(EditReader.getEpoch(record, offset));
            lastCounters[slot] =
                Math.max(lastCounters[slot], EditReader.getCounter(record, offset));
          });
    }
    finishBlocks(sink);
    return Maps.toMap(countersByEpoch.keySet(), epoch -> lastCounters[findSlot(epoch)]);
  }

  private void finishBlocks(BlockSink sink) throws IOException {
    for (int slot = 0; slot < epochs.length; slot++) {
      finishBlock(slot, sink);
    }
  }

  private void prepareTable(Map<Long, Long> countersByEpoch) {
    if (epochs.length == 0 || !countersByEpoch.keySet().equals(tableEpochs)) {
      int epochCount = Math.max(1, countersByEpoch.size());
      int slotCount = 8 * Integer.highestOneBit(epochCount);
      hashShift = Long.numberOfLeadingZeros(slotCount - 1L);
      blockCapacity =
          (int)
              Longs.constrainToRange(bufferBudget / epochCount, MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH);
      epochs = new long[slotCount];
      flushedCounters = new long[slotCount];
      blocks = new byte[slotCount][0];
      blockLengths = new int[slotCount];
      Arrays.fill(epochs, NO_EPOCH);
      Arrays.fill(flushedCounters, Long.MAX_VALUE);
      tableEpochs = ImmutableSet.copyOf(countersByEpoch.keySet());
      tableEpochs.forEach(epoch -> epochs[findSlot(epoch)] = epoch);
    }
    countersByEpoch.forEach((epoch, counter) -> flushedCounters[findSlot(epoch)] = counter);

    Arrays.fill(blockLengths, PieceBlock.HEADER_LENGTH);
  }

  /**
   * Returns the slot of {@code epoch}, or a free slot, in which every counter counts as flushed.
   */
  private int findSlot(long epoch) {
    int slot = (int) ((epoch * 0x9E3779B97F4A7C15L) >>> hashShift);
    while (epochs[slot] != epoch && epochs[slot] != NO_EPOCH) {
      slot = (slot + 1) & (epochs.length - 1);
    }
    return slot;
  }

  private void addRecord(byte[] record, int offset, int length, BlockSink sink) throws IOException {
    if (length < EditReader.MIN_RECORD_LENGTH) {
      throw new IOException("log record has length=" + length + ", which is too short for an edit");
    }
    int slot = findSlot(EditReader.getEpoch(record, offset));
    if (EditReader.getCounter(record, offset) <= flushedCounters[slot]) {
      return;
    }

    int requiredLength = PieceBlock.MAX_RECORD_PREFIX_LENGTH + length;
    if (requiredLength > blocks[slot].length - blockLengths[slot]) {
      finishBlock(slot, sink);
      if (PieceBlock.HEADER_LENGTH + requiredLength > blockCapacity) {
        byte[] block = new byte[PieceBlock.HEADER_LENGTH + requiredLength];
        int end = copyRecord(record, offset, length, block, PieceBlock.HEADER_LENGTH);
        PieceBlock.writeHeader(block, end);
        sink.addBlock(epochs[slot], block, end);
        return;
      }
      if (blocks[slot].length == 0) {
        blocks[slot] = new byte[blockCapacity];
      }
    }
    blockLengths[slot] = copyRecord(record, offset, length, blocks[slot], blockLengths[slot]);
  }

  private static int copyRecord(byte[] record, int offset, int length, byte[] block, int position) {
    int start = Bytes.putVarint(block, position, length);
    System.arraycopy(record, offset, block, start, length);
    return start + length;
  }

  private void finishBlock(int slot, BlockSink sink) throws IOException {
    int length = blockLengths[slot];
    if (length > PieceBlock.HEADER_LENGTH) {
      blockLengths[slot] = PieceBlock.HEADER_LENGTH;
      PieceBlock.writeHeader(blocks[slot], length);
      sink.addBlock(epochs[slot], blocks[slot], length);
    }
  }
}
