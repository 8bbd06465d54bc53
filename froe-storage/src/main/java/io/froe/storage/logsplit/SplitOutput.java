package io.froe.storage.logsplit;

import com.google.common.primitives.Longs;
import io.froe.log.RecordConsumer;
import io.froe.protocol.SplitTask;
import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import io.froe.storage.logsplit.SlabAllocator.Slice;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The blocks of one finished attempt. Immutable; reads may block. */
public final class SplitOutput {
  private final long id;
  private final SplitTask task;
  private final List<Block> blocks;

  sealed interface Block {
    long epoch();

    int length();
  }

  record MemoryBlock(long epoch, Slice slice) implements Block {
    @Override
    public int length() {
      return slice.length();
    }
  }

  record FileBlock(long epoch, ScratchFile file, long position, int length) implements Block {}

  SplitOutput(long id, SplitTask task, List<Block> blocks) {
    this.id = id;
    this.task = task;
    this.blocks = blocks;
  }

  public long getId() {
    return id;
  }

  public SplitTask getTask() {
    return task;
  }

  /** Returns the total length of what {@link #readBlocks} passes on for {@code request}. */
  public long sumBlockBytes(SplitTask request) {
    return blocks.stream()
        .filter(block -> request.containsFlushedCounters(block.epoch()))
        .mapToLong(Block::length)
        .sum();
  }

  /**
   * Passes the blocks of the epochs of {@code request} to {@code consumer}, long ones in fragments.
   *
   * @throws IOException if this output may lack an edit that {@code request} asks for
   */
  public void readBlocks(SplitTask request, RecordConsumer consumer) throws IOException {
    checkCoversRequest(request);
    long[] epochs = Longs.toArray(request.getFlushedCountersMap().keySet());
    Arrays.sort(epochs);
    byte[] buffer = {};
    for (Block block : blocks) {
      if (Arrays.binarySearch(epochs, block.epoch()) < 0) {
        continue;
      }
      if (block instanceof FileBlock stored) {
        for (int start = 0; start < stored.length; start += PieceBlock.FRAGMENT_LENGTH) {
          int length = Math.min(PieceBlock.FRAGMENT_LENGTH, stored.length - start);
          if (buffer.length < length) {
            buffer = new byte[length + length / 16];
          }
          stored.file.readFully(stored.position + start, buffer, 0, length);
          consumer.acceptRecord(buffer, 0, length);
        }
      } else {
        Slice slice = ((MemoryBlock) block).slice;
        for (int start = 0; start < slice.length(); start += PieceBlock.FRAGMENT_LENGTH) {
          int length = Math.min(PieceBlock.FRAGMENT_LENGTH, slice.length() - start);
          consumer.acceptRecord(slice.slab(), slice.offset() + start, length);
        }
      }
    }
  }

  /** The filter came from soft state. Unchecked, a wrong one would look like an idle range. */
  private void checkCoversRequest(SplitTask request) throws IOException {
    if (!request.getSpan().equals(task.getSpan())) {
      throw new IOException(
          String.format(
              "outputId=%x is of %s, but the request is for %s",
              id, LogSpans.describeSpan(task.getSpan()), LogSpans.describeSpan(request.getSpan())));
    }
    for (Map.Entry<Long, Long> entry : request.getFlushedCountersMap().entrySet()) {
      long epoch = entry.getKey();
      if (task.getFlushedCountersOrDefault(epoch, Long.MAX_VALUE) > entry.getValue()) {
        throw new IOException(
            String.format(
                "outputId=%x omits edits of epoch=%d after counter=%d",
                id, epoch, entry.getValue()));
      }
    }
  }
}
