package io.froe.storage.logsplit;

import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.Sequence;
import io.froe.storage.logsplit.SlabAllocator.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded part of one range's replayed entries: the unit that is sorted, and that is written to
 * an SSTable when memory is short. The segments of a range overlap in keys and in sequence numbers.
 *
 * <p>Not thread-safe: {@link RunAssembler} passes it to one thread at a time.
 */
public final class Segment {
  private final SlabAllocator allocator;
  private final List<Batch> batches = new ArrayList<>();
  private int entryCount;
  private Sequence lastSequence = Sequence.MIN;
  private @Nullable SortedSegment sorted;

  /** The entries of one block. */
  private record Batch(Sequence lastSequence, Slice slice) {}

  Segment(long memoryBudget) {
    this(new SlabAllocator(memoryBudget));
  }

  Segment(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  void addEntries(EntryBatch batch) {
    EntryEncoder entries = batch.entries();
    Slice slice = allocator.allocateSlice(entries.getLength());
    System.arraycopy(entries.getBuffer(), 0, slice.slab(), slice.offset(), slice.length());
    batches.add(new Batch(batch.lastSequence(), slice));
    entryCount += batch.entryCount();
    lastSequence = Sequence.max(lastSequence, batch.lastSequence());
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** Returns the size of the slabs and of the sorted pointers. */
  public long getMemoryBytes() {
    return allocator.getAllocatedBytes() + (long) Long.BYTES * entryCount;
  }

  public Sequence getLastSequence() {
    return lastSequence;
  }

  /** Returns the entries in the storage order. The first call sorts them. */
  public CellSource sortEntries() {
    if (sorted == null) {
      IdentityHashMap<byte[], Integer> indexesBySlab = new IdentityHashMap<>();
      List<byte[]> slabList = new ArrayList<>();
      for (Batch batch : batches) {
        if (indexesBySlab.putIfAbsent(batch.slice.slab(), slabList.size()) == null) {
          slabList.add(batch.slice.slab());
        }
      }
      byte[][] slabs = slabList.toArray(byte[][]::new);
      EntrySorter sorter = new EntrySorter(slabs, entryCount);
      batches.sort(Comparator.comparing(Batch::lastSequence));
      for (Batch batch : batches) {
        Slice slice = batch.slice;
        sorter.addEntries(
            indexesBySlab.getOrDefault(slice.slab(), -1), slice.offset(), slice.length());
      }
      sorted = new SortedSegment(slabs, sorter.sortPointers());
      batches.clear();
    }
    return sorted;
  }
}
