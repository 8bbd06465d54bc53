package io.froe.storage.logsplit;

import io.froe.protocol.SplitTask;
import io.froe.runtime.filestore.ScratchStore;
import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.storage.logsplit.SlabAllocator.Slice;
import io.froe.storage.logsplit.SplitOutput.Block;
import io.froe.storage.logsplit.SplitOutput.FileBlock;
import io.froe.storage.logsplit.SplitOutput.MemoryBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The task outputs of one worker: in memory up to a budget, and beyond it in scratch files.
 *
 * <p>Invariants: an output is visible only once it is complete; attempts share no mutable bytes;
 * the outputs of a log are deleted together. Thread-safe.
 */
public final class OutputStore {
  private final ScratchStore scratchStore;
  private final MemoryBudget budget;
  private final Map<Long, LogOutputs> logs = new LinkedHashMap<>();
  private long memoryBytes;

  private static final class LogOutputs {
    final SlabAllocator allocator;
    final Map<Long, SplitOutput> outputsById = new LinkedHashMap<>();
    final Map<Long, SplitOutput> privateOutputsById = new LinkedHashMap<>();
    final List<ScratchFile> files = new ArrayList<>();
    boolean isDeleted;

    LogOutputs(long memoryBudget) {
      allocator = new SlabAllocator(memoryBudget);
    }
  }

  public OutputStore(ScratchStore scratchStore, MemoryBudget budget) {
    this.scratchStore = scratchStore;
    this.budget = budget;
  }

  public synchronized Writer createWriter(long outputId, SplitTask task) {
    LogOutputs log =
        logs.computeIfAbsent(
            task.getSpan().getIncarnation(), key -> new LogOutputs(budget.getMaxBytes()));
    return new Writer(log, outputId, task);
  }

  public synchronized @Nullable SplitOutput findOutput(long incarnation, long outputId) {
    LogOutputs log = logs.get(incarnation);
    return log == null
        ? null
        : log.outputsById.getOrDefault(outputId, log.privateOutputsById.get(outputId));
  }

  public synchronized List<SplitOutput> getOutputs(long incarnation) {
    LogOutputs log = logs.get(incarnation);
    return log == null ? List.of() : List.copyOf(log.outputsById.values());
  }

  /** Returns the incarnations of the logs that have outputs or running attempts. */
  public synchronized List<Long> getLogs() {
    return List.copyOf(logs.keySet());
  }

  public synchronized long getMemoryBytes() {
    return memoryBytes;
  }

  /**
   * Drops the outputs of a log, and fails its running attempts.
   *
   * @return the scratch files, which the caller deletes
   */
  public synchronized List<ScratchFile> removeLog(long incarnation) {
    LogOutputs log = logs.remove(incarnation);
    if (log == null) {
      return List.of();
    }
    log.isDeleted = true;
    memoryBytes -= log.allocator.getAllocatedBytes();
    budget.releaseBytes(log.allocator.getAllocatedBytes());
    return log.files;
  }

  /** Returns null if the slice does not fit the budget. */
  private synchronized @Nullable Slice allocateSlice(LogOutputs log, int length)
      throws IOException {
    checkNotDeleted(log);
    int growth = log.allocator.getGrowth(length);
    if (growth > 0 && !budget.tryReserveBytes(growth)) {
      return null;
    }
    memoryBytes += growth;
    return log.allocator.allocateSlice(length);
  }

  private static void checkNotDeleted(LogOutputs log) throws IOException {
    if (log.isDeleted) {
      throw new IOException("the attempt was cancelled, because no range needs its log");
    }
  }

  /** Collects the blocks of one attempt. Closing it before a commit discards them. */
  public final class Writer implements LogPartitioner.BlockSink, AutoCloseable {
    private final LogOutputs log;
    private final long outputId;
    private final SplitTask task;
    private final List<Block> blocks = new ArrayList<>();
    private @Nullable ScratchFile uncommittedFile;
    private long fileLength;

    private Writer(LogOutputs log, long outputId, SplitTask task) {
      this.log = log;
      this.outputId = outputId;
      this.task = task;
    }

    @Override
    public void addBlock(long epoch, byte[] block, int length) throws IOException {
      Slice slice = allocateSlice(log, length);
      if (slice != null) {
        System.arraycopy(block, 0, slice.slab(), slice.offset(), length);
        blocks.add(new MemoryBlock(epoch, slice));
        return;
      }
      try {
        if (uncommittedFile == null) {
          uncommittedFile = scratchStore.createFile();
        }
        uncommittedFile.append(block, 0, length);
      } catch (IOException e) {
        throw new ScratchWriteException(e);
      }
      blocks.add(new FileBlock(epoch, uncommittedFile, fileLength, length));
      fileLength += length;
    }

    public SplitOutput commitOutput() throws IOException {
      return commitOutput(/* isPrivate= */ false);
    }

    /** With {@code isPrivate}, {@link OutputStore#getOutputs} omits the output. */
    public SplitOutput commitOutput(boolean isPrivate) throws IOException {
      SplitOutput output = new SplitOutput(outputId, task, List.copyOf(blocks));
      synchronized (OutputStore.this) {
        checkNotDeleted(log);
        (isPrivate ? log.privateOutputsById : log.outputsById).put(outputId, output);
        if (uncommittedFile != null) {
          log.files.add(uncommittedFile);
          uncommittedFile = null;
        }
      }
      return output;
    }

    @Override
    public void close() {
      if (uncommittedFile != null) {
        uncommittedFile.delete();
      }
    }
  }
}
