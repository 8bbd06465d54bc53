package io.froe.storage.logsplit;

import com.google.protobuf.UnsafeByteOperations;
import io.froe.protocol.FetchBlocksResponse;
import io.froe.protocol.SplitTask;
import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import io.froe.storage.logsplit.SlabAllocator.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The blocks of one finished attempt. Immutable; reads may block. */
public final class SplitOutput {
  private final long id;
  private final SplitTask task;
  private final List<Block> blocks;

  sealed interface Block {
    long epoch();
  }

  record MemoryBlock(long epoch, Slice slice) implements Block {}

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

  /**
   * Returns the blocks of the epochs of {@code request}, from {@code blockIndex} until they reach
   * {@code maxBytes}.
   *
   * @throws IOException if this output may lack an edit that {@code request} asks for
   */
  public FetchBlocksResponse readBlocks(SplitTask request, int blockIndex, long maxBytes)
      throws IOException {
    checkCoversRequest(request);
    FetchBlocksResponse.Builder response = FetchBlocksResponse.newBuilder();
    long byteCount = 0;
    int index = blockIndex;
    for (; index < blocks.size(); index++) {
      Block block = blocks.get(index);
      if (request.containsFlushedCounters(block.epoch())) {
        if (byteCount > 0 && byteCount >= maxBytes) {
          break;
        }
        Slice slice = readBlock(block);
        response.addBlocks(
            UnsafeByteOperations.unsafeWrap(slice.slab(), slice.offset(), slice.length()));
        byteCount += slice.length();
      }
    }
    return response.setNextBlockIndex(index).setIsLast(index >= blocks.size()).build();
  }

  private static Slice readBlock(Block block) throws IOException {
    if (block instanceof FileBlock stored) {
      byte[] bytes = new byte[stored.length];
      stored.file.readFully(stored.position, bytes, 0, bytes.length);
      return new Slice(bytes, 0, bytes.length);
    }
    return ((MemoryBlock) block).slice;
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
